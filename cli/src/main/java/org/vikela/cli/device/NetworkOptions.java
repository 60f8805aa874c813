package org.vikela.cli.device;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.node.NetworkSettings;
import org.vikela.node.kiss.ModemSettings;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.server.ApiServer;
import picocli.CommandLine.Option;

/** The addresses of a node. */
final class NetworkOptions {
  private static final Pattern HOST = Pattern.compile("[\\w.-]+|\\[[\\p{XDigit}:.]+\\]");

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description =
          "Also send adverts here, where broadcasts do not reach. Repeatable; one side is enough.")
  private List<String> peers = new ArrayList<>();

  @Option(
      names = "--uplink",
      paramLabel = "HOST:PORT",
      description =
          "Stay connected to the node of another site, over a slow or metered link. Repeatable; give it on the side behind NAT. The programme's hubs need no option.")
  private List<String> uplinks = new ArrayList<>();

  @Option(
      names = "--billed-network",
      description = "Keep uplinks within the monthly byte budget, as a phone does on mobile data.")
  private boolean billed;

  @Option(
      names = "--network-file",
      paramLabel = "FILE",
      description =
          "Dial uplinks only while FILE exists, and at once when it appears, as /sys/class/net/ppp0 does with a modem's connection.")
  private @Nullable Path presenceFile;

  @Option(
      names = "--kiss",
      paramLabel = "ADDRESS[,KEY=VALUE...]",
      description = {
        "Send urgent notes through the narrowband modem at HOST:PORT or on a serial port. Repeat it for each channel. Check your country's radio rules first. Keys, with their defaults:",
        "  duty-percent=10, baud=9600 (MeshCore: 115200), and",
        "  firmware=plain: bit-rate=1200, tx-delay-ms=300, frame-bytes=254; or",
        "  firmware=meshcore: frequency-mhz, bandwidth-khz=125, spreading-factor=9, power-dbm=14."
      })
  private List<String> modems = new ArrayList<>();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The UDP and TCP port for peers; 0 selects one. Default: ${DEFAULT-VALUE}.")
  private int port = LanSettings.DEFAULT_PORT;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "The address for peers. Any but the default, ${DEFAULT-VALUE}, turns broadcast off.")
  private String bindHost = "0.0.0.0";

  @Option(
      names = "--api-port",
      paramLabel = "PORT",
      description = "The port of the app and API; 0 selects one. Default: ${DEFAULT-VALUE}.")
  private int apiPort = ApiServer.DEFAULT_PORT;

  @Option(
      names = "--api-bind",
      paramLabel = "ADDRESS",
      description =
          "The address of the app and API, which are not encrypted. Default: ${DEFAULT-VALUE}.")
  private String apiHost = "127.0.0.1";

  LanSettings createLanSettings() {
    return new LanSettings(
        resolveAddress("--bind and --port", bindHost, port),
        peers.stream()
            .map(text -> LanSettings.parseAddress("--peer", text, LanSettings.DEFAULT_PORT))
            .toList());
  }

  List<String> listUplinkEndpoints() {
    return uplinks.stream().map(text -> parseEndpoint("--uplink", text)).distinct().toList();
  }

  NetworkSettings createNetworkSettings() {
    return new NetworkSettings(billed, presenceFile, ModemSettings.parseOptions(modems));
  }

  /** Returns {@code text} as {@code HOST:PORT}. An error names {@code subject}. */
  static String parseEndpoint(String subject, String text) {
    InetSocketAddress address = LanSettings.parseAddress(subject, text, LanSettings.DEFAULT_PORT);
    if (!HOST.matcher(address.getHostString()).matches() || address.getPort() == 0) {
      throw new IllegalArgumentException(
          subject + " must be a host name or IP address with a port above 0, got '" + text + "'");
    }
    return address.getHostString().toLowerCase(Locale.ROOT) + ":" + address.getPort();
  }

  InetSocketAddress getApiAddress() {
    return resolveAddress("--api-bind and --api-port", apiHost, apiPort);
  }

  static InetSocketAddress resolveAddress(String optionNames, String host, int portNumber) {
    LanSettings.requireValidPort(optionNames, portNumber);
    InetSocketAddress address = new InetSocketAddress(host, portNumber);
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(optionNames + ": unknown host '" + host + "'");
    }
    return address;
  }
}
