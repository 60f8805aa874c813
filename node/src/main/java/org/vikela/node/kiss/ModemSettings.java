package org.vikela.node.kiss;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.vikela.core.platform.ModemProfile;
import org.vikela.runtime.lan.LanSettings;

/** One modem's address, kind and parameters. Immutable. */
public final class ModemSettings {
  private static final Pattern SERIAL_PATH = Pattern.compile("/.*|COM\\d+");

  final ModemAddress address;
  final Firmware firmware;

  private ModemSettings(ModemAddress address, Firmware firmware) {
    this.address = address;
    this.firmware = firmware;
  }

  /**
   * Parses the values of {@code --kiss}, each {@code ADDRESS[,KEY=VALUE]...}.
   *
   * @throws IllegalArgumentException that quotes the first invalid value
   */
  public static List<ModemSettings> parseOptions(List<String> texts) {
    List<ModemSettings> modems = new ArrayList<>();
    Set<String> addresses = new HashSet<>();
    for (String text : texts) {
      try {
        ModemSettings modem = parseOption(text);
        if (!addresses.add(modem.address.toString())) {
          throw new IllegalArgumentException("an earlier --kiss has the same address");
        }
        modems.add(modem);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("--kiss " + text + ": " + e.getMessage(), e);
      }
    }
    return modems;
  }

  public ModemProfile getProfile() {
    return firmware.getProfile();
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private static ModemSettings parseOption(String text) {
    List<String> parts = List.of(text.split(",", -1));
    ModemParameters parameters = new ModemParameters(parts.subList(1, parts.size()));
    boolean meshCore = parameters.readName("firmware", "plain", "meshcore").equals("meshcore");
    double dutyCycle = parameters.readNumber("duty-percent", 10.0, 0.01, 100) / 100;
    Firmware firmware =
        meshCore ? readMeshCore(parameters, dutyCycle) : readPlain(parameters, dutyCycle);
    ModemAddress address =
        SERIAL_PATH.matcher(parts.get(0)).matches()
            ? readSerialAddress(parts.get(0), parameters, meshCore ? 115_200 : 9_600)
            : parseTcpAddress(parts.get(0));
    parameters.requireAllRead();
    try {
      firmware.getProfile();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "duty-percent leaves too little airtime at this rate (" + e.getMessage() + ")", e);
    }
    return new ModemSettings(address, firmware);
  }

  private static Firmware readPlain(ModemParameters parameters, double dutyCycle) {
    return new PlainFirmware(
        parameters.readInteger("bit-rate", 1_200, 50, 1_000_000),
        parameters.readInteger("tx-delay-ms", 300, 0, 2_550),
        parameters.readInteger(
            "frame-bytes", 254, ModemProfile.MIN_CAPACITY_BYTES, KissFrame.MAX_PAYLOAD_BYTES),
        dutyCycle);
  }

  /** No frequency is legal in every country, so it has no default. 14 dBm are 25 mW. */
  private static Firmware readMeshCore(ModemParameters parameters, double dutyCycle) {
    return new MeshCoreFirmware(
        Math.round(1e6 * parameters.readNumber("frequency-mhz", null, 137, 1_020)),
        (int)
            (1e3
                * Double.parseDouble(
                    parameters.readName("bandwidth-khz", "125", "62.5", "250", "500"))),
        parameters.readInteger("spreading-factor", 9, 7, 12),
        parameters.readInteger("power-dbm", 14, 0, 22),
        dutyCycle);
  }

  private static ModemAddress readSerialAddress(
      String path, ModemParameters parameters, int defaultBaudRate) {
    if (Files.isRegularFile(Path.of(path)) || Files.isDirectory(Path.of(path))) {
      throw new IllegalArgumentException(path + " is not a serial port");
    }
    return new ModemAddress.Serial(
        path, parameters.readInteger("baud", defaultBaudRate, 300, 4_000_000));
  }

  private static ModemAddress parseTcpAddress(String text) {
    String expected = "the address must be HOST:PORT, or a serial port such as /dev/ttyUSB0";
    if (!text.matches(".+:\\d+")) {
      throw new IllegalArgumentException(expected);
    }
    InetSocketAddress address = LanSettings.parseAddress("the address", text, 0);
    if (address.getPort() == 0) {
      throw new IllegalArgumentException(expected);
    }
    return new ModemAddress.Tcp(address.getHostString(), address.getPort());
  }
}
