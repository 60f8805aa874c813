package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.FrameHeard;
import org.vikela.core.platform.RadioEvent.FrameTransmitted;
import org.vikela.core.platform.RadioEvent.ModemChanged;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryRecord.FramesArrived;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.ScenarioException;

class TransceiverTest {
  private static final int CLINIC = 0;
  private static final int POST = 1;
  private static final int HIDDEN_POST = 2;
  private static final int HOSPITAL = 3;
  private static final int WORKER = 4;
  private static final int DURATION_SECONDS = 10_000;

  /** A frame of {@link #FRAME_BYTES} and its preamble take one second. */
  private static final long BITS_PER_SECOND = 960;

  private static final int FRAME_BYTES = 100;

  private final ScriptedRun run = new ScriptedRun(DURATION_SECONDS);

  @Test
  void frameTakesItsAirtimeAndReachesOnlyLinkedDevices() {
    linkPosts();
    transmitFrame(10, POST, 0);
    transmitFrame(20, CLINIC, 0);
    run.runScenario();

    assertThat(run.listEvents(POST, ModemChanged.class))
        .extracting(ScriptedRun.Received::event)
        .containsExactly(new ModemChanged(0, new ModemProfile(1, 254, 960, 166_667, 0.1)));
    assertThat(run.listEvents(WORKER, ModemChanged.class)).isEmpty();
    assertThat(listTenths(POST, FrameTransmitted.class)).containsExactly(11.0);
    assertThat(run.listEventSeconds(CLINIC, FrameHeard.class)).containsExactly(11.050001);
    assertThat(listSenders(CLINIC)).containsExactly(POST);
    assertThat(listSenders(POST)).containsExactly(CLINIC);
    assertThat(listSenders(HIDDEN_POST)).containsExactly(CLINIC);
    assertThat(run.listRecords(HistoryRecord.FrameTransmitted.class))
        .containsExactly(
            new HistoryRecord.FrameTransmitted(POST, 10_000_000, 0, 1_000_001, FRAME_BYTES),
            new HistoryRecord.FrameTransmitted(CLINIC, 20_000_000, 0, 1_000_001, FRAME_BYTES));
  }

  @ParameterizedTest
  @CsvSource({"9.0, 0", "8.999999, 2", "10, 0", "11.0, 0", "11.000001, 2"})
  void framesOfHiddenSendersAreBothLostIfTheyOverlapAtAll(double seconds, int expectedCount) {
    linkPosts();
    addLink(0, DURATION_SECONDS, POST, HOSPITAL, "a", 0);
    transmitFrame(10, POST, 0);
    transmitFrame(seconds, HIDDEN_POST, 0);
    run.runScenario();

    assertThat(listSenders(CLINIC)).hasSize(expectedCount);
    assertThat(listSenders(HOSPITAL)).containsExactly(POST);
    assertThat(run.listRecords(FramesArrived.class))
        .filteredOn(record -> record.device() == CLINIC)
        .extracting(FramesArrived::heardCount, FramesArrived::collidedCount)
        .containsOnly(tuple(expectedCount / 2L, 1 - expectedCount / 2L));
  }

  @ParameterizedTest
  @CsvSource({"9.01, 0", "10.01, 0", "10.99, 0", "11.01, 1"})
  void modemHearsNothingWhileItTransmits(double seconds, int expectedCount) {
    linkPosts();
    transmitFrame(10, POST, 0);
    transmitFrame(seconds, CLINIC, 0);
    run.runScenario();

    assertThat(listSenders(CLINIC)).hasSize(expectedCount);
    assertThat(listSenders(POST)).hasSize(expectedCount);
    assertThat(listSenders(HIDDEN_POST)).containsExactly(CLINIC);
  }

  @Test
  void eachChannelHasItsOwnModem() {
    linkPosts();
    addLink(0, DURATION_SECONDS, CLINIC, HOSPITAL, "b", 0);
    transmitFrame(10, POST, 0);
    transmitFrame(10, CLINIC, 1);
    transmitFrame(20, HOSPITAL, 0);
    run.runScenario();

    assertThat(run.listEvents(CLINIC, FrameHeard.class))
        .extracting(heard -> heard.event().modemIndex())
        .containsExactly(0, 1);
    assertThat(listSenders(HOSPITAL)).containsExactly(CLINIC);
    assertThat(listSenders(HIDDEN_POST)).isEmpty();
  }

  @Test
  void linkLosesItsShareOfFramesWhichStillCollide() {
    addLink(0, 5_000, CLINIC, POST, "a", 0.25);
    addLink(5_000, DURATION_SECONDS, CLINIC, POST, "a", 1);
    addLink(0, DURATION_SECONDS, CLINIC, HIDDEN_POST, "a", 0);
    for (int index = 0; index < 1_000; index++) {
      transmitFrame(10 + 2 * index, POST, 0);
    }
    transmitFrame(6_000, POST, 0);
    transmitFrame(6_000, HIDDEN_POST, 0);
    run.runScenario();

    assertThat(listSenders(CLINIC)).containsOnly(POST).hasSizeBetween(700, 800);
  }

  @Test
  void frameNeedsItsLinkFromStartToEnd() {
    addLink(100, 200, CLINIC, POST, "a", 0);
    for (double seconds : List.of(99.5, 150.0, 199.5, 300.0)) {
      transmitFrame(seconds, POST, 0);
    }
    run.runScenario();

    assertThat(listTenths(POST, FrameTransmitted.class)).hasSize(4);
    assertThat(listTenths(CLINIC, FrameHeard.class)).containsExactly(151.1);
  }

  @Test
  void frameAndCollisionOutlastTheStaysOfTheirDevices() {
    linkPosts();
    run.addContact(10.2, 10.4, POST, WORKER);
    run.addContact(10.5, 11.02, CLINIC, WORKER);
    run.addContact(20.1, 20.7, CLINIC, WORKER);
    transmitFrame(10, POST, 0);
    transmitFrame(20, POST, 0);
    transmitFrame(20.9, HIDDEN_POST, 0);
    run.runScenario();

    assertThat(listTenths(CLINIC, FrameHeard.class)).containsExactly(11.1);
    assertThat(listTenths(POST, FrameTransmitted.class)).containsExactly(11.0, 21.0);
    assertThat(run.listEvents(CLINIC, ModemChanged.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE", "RADIO_OFF"})
  void stoppedDeviceFinishesItsFrameHearsNoneAndFindsItsModemAgain(FaultKind kind) {
    linkPosts();
    run.addFault(10.2, POST, kind, 0.1, 0);
    run.addFault(20.2, POST, kind, 0.1, 0);
    transmitFrame(10, POST, 0);
    transmitFrame(20, CLINIC, 0);
    transmitFrame(30, CLINIC, 0);
    run.runScenario();

    assertThat(listSenders(CLINIC)).containsExactly(POST);
    assertThat(listTenths(POST, FrameHeard.class)).containsExactly(31.1);
    assertThat(run.listEvents(POST, ModemChanged.class))
        .filteredOn(changed -> changed.event().profile() != null)
        .extracting(changed -> Math.round(changed.getSeconds()))
        .containsExactly(0L, 11L, 20L);
  }

  @Test
  void resetReportsTheModemAfterItsFrame() {
    linkPosts();
    transmitFrame(10, POST, 0);
    run.addCommand(10.5, POST, new RadioCommand.Reset());
    run.runScenario();

    assertThat(listTenths(POST, ModemChanged.class)).containsExactly(0.0, 11.0);
  }

  @Test
  void oversizedFrameFailsTheRun() {
    linkPosts();
    run.addCommand(10, POST, new RadioCommand.TransmitFrame(0, new byte[255]));

    assertThatThrownBy(run::runScenario).hasMessageContaining("a frame of 255 bytes");
  }

  @Test
  void dutyCycleThatAllowsNoTrafficIsRefused() {
    linkPosts();
    run.setValue("narrowband.duty_cycle", 0.001);

    assertThatThrownBy(run::runScenario)
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("narrowband.duty_cycle is too low for channel 'a' at 960 bit/s");
  }

  private void linkPosts() {
    addLink(0, DURATION_SECONDS, CLINIC, POST, "a", 0);
    addLink(0, DURATION_SECONDS, CLINIC, HIDDEN_POST, "a", 0);
  }

  private void addLink(
      int startSeconds, int endSeconds, int first, int second, String channel, double lossRate) {
    run.addLink(
        new NarrowbandLink(
            startSeconds * 1_000_000L,
            endSeconds * 1_000_000L,
            first,
            second,
            channel,
            BITS_PER_SECOND,
            lossRate));
  }

  private void transmitFrame(double seconds, int device, int modemIndex) {
    byte[] bytes = new byte[FRAME_BYTES];
    bytes[0] = (byte) device;
    run.addCommand(seconds, device, new RadioCommand.TransmitFrame(modemIndex, bytes));
  }

  private List<Integer> listSenders(int receiver) {
    return run.listEvents(receiver, FrameHeard.class).stream()
        .map(heard -> (int) heard.event().bytes()[0])
        .toList();
  }

  /** Returns the times of the events in seconds, rounded to one decimal. */
  private List<Double> listTenths(int device, Class<? extends RadioEvent> type) {
    return run.listEventSeconds(device, type).stream()
        .map(seconds -> Math.round(10 * seconds) / 10.0)
        .toList();
  }
}
