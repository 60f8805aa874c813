package org.vikela.node.kiss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;

class KissModemTest {
  private static final int MODEM_INDEX = 1;
  private static final String PLAIN = ",bit-rate=9600,tx-delay-ms=50";
  private static final String MESH_CORE =
      ",firmware=meshcore,frequency-mhz=869.525,spreading-factor=7";

  /** The radio parameters of {@link #MESH_CORE}. */
  private static final String RADIO = "08e6d33348e801000705";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final MockChannel channel = new MockChannel(9_600, 0);
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(channel));

  @TempDir Path directory;

  /** A modem's driver and its events. */
  private final class Host {
    private final BlockingQueue<RadioEvent> events = new LinkedBlockingQueue<>();
    private final ModemSettings settings;
    private final KissModem modem;

    Host(String option) throws InterruptedException {
      settings = ModemSettings.parseOptions(List.of(option)).get(0);
      modem = new KissModem(MODEM_INDEX, settings);
      resources.add(modem);
      modem.startReporting(events::addAll);
      expectPresence(false);
    }

    RadioEvent takeEvent() throws InterruptedException {
      RadioEvent event = events.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(event).isNotNull();
      return event;
    }

    void expectPresence(boolean present) throws InterruptedException {
      assertThat(takeEvent())
          .isEqualTo(
              new RadioEvent.ModemChanged(MODEM_INDEX, present ? settings.getProfile() : null));
    }

    void startFrame() {
      modem.executeCommand(new RadioCommand.TransmitFrame(MODEM_INDEX, createFrame()));
    }

    void transmitFrame() throws InterruptedException {
      startFrame();
      assertThat(takeEvent()).isEqualTo(new RadioEvent.FrameTransmitted(MODEM_INDEX));
    }

    void expectFrame() throws InterruptedException {
      assertThat(takeEvent())
          .isInstanceOfSatisfying(
              RadioEvent.FrameHeard.class,
              heard -> {
                assertThat(heard.modemIndex()).isEqualTo(MODEM_INDEX);
                assertThat(heard.bytes()).isEqualTo(createFrame());
              });
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesCrossBetweenTcpAndASerialPortThatIsUnpluggedAndReturns(boolean meshCore)
      throws Exception {
    String parameters = meshCore ? MESH_CORE : PLAIN;
    MockModem first = channel.addModem(meshCore);
    MockModem second = channel.addModem(meshCore);
    channel.addLink(first, second);
    Path port = directory.resolve("modem-port");
    Host tcp = new Host(first.getAddress() + parameters);
    Host serial = new Host(port + parameters);
    tcp.expectPresence(true);
    waitUntilConfigured(first);

    for (int round = 0; round < 2; round++) {
      second.parametersByType.clear();
      try (PseudoTerminal ignored = new PseudoTerminal(port, "TCP:" + second.getAddress())) {
        serial.expectPresence(true);
        waitUntilConfigured(second);
        tcp.transmitFrame();
        serial.expectFrame();
        serial.transmitFrame();
        tcp.expectFrame();
      }
      serial.expectPresence(false);
    }
  }

  @Test
  void plainModemGetsTheTimingOfItsProfileAndItsFrameIsNotReportedEarly() throws Exception {
    MockModem mock = channel.addModem(false);
    Host host = new Host(mock.getAddress() + PLAIN);
    host.expectPresence(true);
    waitUntilConfigured(mock);
    mock.restartBoard();

    long startNanos = System.nanoTime();
    host.transmitFrame();

    assertThat((System.nanoTime() - startNanos) / 1_000)
        .isGreaterThan(70_000 + 1_000_000L * PlainFirmware.countAirBits(createFrame()) / 9_600);
    await().atMost(TIMEOUT).until(() -> !channel.listTransmissions().isEmpty());
    assertThat(mock.parametersByType)
        .isEqualTo(Map.of(1, "05", 2, "ff", 3, "01", 4, "02", 5, "01"));
  }

  @Test
  void profileCoversTheMostBitStuffing() {
    byte[] ones = new byte[254];
    Arrays.fill(ones, (byte) -1);
    long overheadMicros = 320_000;

    assertThat(PlainFirmware.countAirBits(new byte[254])).isEqualTo(8 * 258 + 3);
    assertThat(PlainFirmware.countAirBits(ones)).isEqualTo(8 * 258 + 8 * 256 / 5);
    assertThat(new PlainFirmware(1_200, 300, 254, 0.1).getProfile().getAirtimeMicros(254))
        .isGreaterThan(overheadMicros + 1_000_000L * PlainFirmware.countAirBits(ones) / 1_200);
  }

  @Test
  void answerThatOvertakesTheEndOfATransmissionIsReportedAfterIt() throws Exception {
    MockModem mock = channel.addModem(false);
    Host host = new Host(mock.getAddress());
    host.expectPresence(true);

    host.startFrame();
    await().atMost(TIMEOUT).until(() -> !channel.listTransmissions().isEmpty());
    mock.reportFrame(createFrame());

    assertThat(host.takeEvent()).isEqualTo(new RadioEvent.FrameTransmitted(MODEM_INDEX));
    host.expectFrame();
  }

  @Test
  void plainModemWithNoDutyCycleSensesTheCarrier() throws Exception {
    MockModem mock = channel.addModem(false);
    new Host(mock.getAddress() + ",duty-percent=100").expectPresence(true);

    await().atMost(TIMEOUT).until(() -> mock.parametersByType.containsKey(KissFrame.FULL_DUPLEX));
    assertThat(mock.parametersByType).containsEntry(KissFrame.FULL_DUPLEX, "00");
  }

  @Test
  void lostConnectionIsReportedAndRestored() throws Exception {
    MockModem mock = channel.addModem(false);
    Host host = new Host(mock.getAddress() + PLAIN);
    host.expectPresence(true);
    waitUntilConfigured(mock);

    mock.disconnectHost();

    host.expectPresence(false);
    host.expectPresence(true);
    host.transmitFrame();
  }

  @Test
  void resetReportsTheModemAgainOnlyAfterItsFrame() throws Exception {
    Host host = new Host(channel.addModem(true).getAddress() + MESH_CORE);
    host.expectPresence(true);

    host.modem.executeCommand(new RadioCommand.TransmitFrame(0, createFrame()));
    host.startFrame();
    host.modem.executeCommand(new RadioCommand.Reset());

    await()
        .atMost(TIMEOUT)
        .until(() -> host.events.stream().anyMatch(RadioEvent.ModemChanged.class::isInstance));
    assertThat(channel.listTransmissions())
        .singleElement()
        .matches(frame -> frame.endNanos() <= System.nanoTime());
  }

  @Test
  void boardThatIsStillBootingIsConfiguredAfterwards() throws Exception {
    MockModem mock = channel.addModem(true);
    mock.ignoredCount.set(5);

    new Host(mock.getAddress() + MESH_CORE).expectPresence(true);

    assertThat(mock.radio).isEqualTo(RADIO);
    assertThat(mock.power).isEqualTo("0e");
  }

  @Test
  void boardThatRestartedTransmitsNothingOnItsOwnFrequency() throws Exception {
    MockModem mock = channel.addModem(true);
    Host host = new Host(mock.getAddress() + MESH_CORE);
    host.expectPresence(true);

    mock.restartBoard();
    host.startFrame();

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                host.events.contains(
                    new RadioEvent.ModemChanged(MODEM_INDEX, host.settings.getProfile())));
    assertThat(host.events).allMatch(RadioEvent.ModemChanged.class::isInstance);
    assertThat(channel.listTransmissions()).isEmpty();
    assertThat(mock.radio).isEqualTo(RADIO);
  }

  @Test
  void missingPortIsNotTakenForTheDeviceOfTheSameName() {
    ModemAddress address = new ModemAddress.Serial(directory.resolve("null").toString(), 9_600);

    assertThatIOException()
        .isThrownBy(address::openStreams)
        .withMessage("there is no such serial port");
  }

  @Test
  void otherFirmwareIsNotTakenForMeshCore() throws Exception {
    ModemSettings settings =
        ModemSettings.parseOptions(List.of(channel.addModem(false).getAddress() + MESH_CORE))
            .get(0);

    try (KissConnection connection = new KissConnection(settings.address, bytes -> {})) {
      assertThatIOException()
          .isThrownBy(() -> settings.firmware.checkModem(connection))
          .withMessageContaining("check its firmware");
    }
  }

  private static void waitUntilConfigured(MockModem mock) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                mock.parametersByType.containsKey(
                    mock.radio.equals(RADIO) ? KissFrame.PERSISTENCE : KissFrame.FULL_DUPLEX));
  }

  /** Returns a frame with every byte value that a terminal or KISS treats specially. */
  private static byte[] createFrame() {
    byte[] bytes = new byte[254];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) index;
    }
    return bytes;
  }
}
