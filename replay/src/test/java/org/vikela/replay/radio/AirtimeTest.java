package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.Micros;

class AirtimeTest {
  private static final double SEND_SECONDS = 10;

  private final ScriptedRun run = new ScriptedRun(200);

  @BeforeEach
  void removeFrameOverhead() {
    run.setValue("radio.frame_overhead_s", 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1,1",
    "10,.9",
    "20,.82",
    "35,.755",
    "50,.69",
    "100,.56",
    "200,.39",
    "400,.18",
    "1000,.072"
  })
  void curvePassesThroughItsPoints(int senderCount, double expected) {
    assertThat(ContentionCurve.getEfficiency(senderCount)).isCloseTo(expected, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"10,.9", "20,.82", "50,.69"})
  void backloggedSendersShareTheReducedGoodput(int senderCount, double efficiency) {
    run.addAttendees(0, 200, 0, senderCount);
    for (int device = 0; device < senderCount; device++) {
      sendOneSecondOfData(device, device ^ 1, 1, SEND_SECONDS);
    }

    run.runScenario();

    IntStream.range(0, senderCount)
        .forEach(device -> assertSendDuration(device, senderCount / efficiency));
    long payloadAirMicros =
        run.listRecords(HistoryRecord.GatheringEnded.class).get(0).payloadAirMicros();
    assertThat(Micros.toSeconds(payloadAirMicros))
        .isCloseTo(senderCount / efficiency, within(1e-3));
  }

  @Test
  void sendersOutOfRangeOfEachOtherShareTheirCommonNeighbor() {
    run.addContact(0, 100, 0, 2);
    run.addContact(0, 100, 1, 2);
    sendOneSecondOfData(0, 2, 1, SEND_SECONDS);
    sendOneSecondOfData(1, 2, 1, SEND_SECONDS);

    run.runScenario();

    assertSendDuration(0, 2 / ContentionCurve.getEfficiency(2));
  }

  @Test
  void sendersWithNoCommonNeighborDoNotContend() {
    IntStream.range(0, 3).forEach(device -> run.addContact(0, 100, device, device + 1));
    sendOneSecondOfData(0, 1, 1, SEND_SECONDS);
    sendOneSecondOfData(3, 2, 1, SEND_SECONDS);

    run.runScenario();

    assertSendDuration(0, 1);
    assertSendDuration(3, 1);
  }

  @Test
  void senderOutsideAGatheringContendsThroughItsContact() {
    run.addAttendees(0, 100, 0, 3);
    run.addContact(0, 100, 2, 3);
    sendOneSecondOfData(0, 1, 1, SEND_SECONDS);
    sendOneSecondOfData(3, 2, 1, SEND_SECONDS);

    run.runScenario();

    assertSendDuration(0, 2 / ContentionCurve.getEfficiency(2));
    assertSendDuration(3, 2 / ContentionCurve.getEfficiency(2));
  }

  @Test
  void laterSenderSlowsAFrameInProgress() {
    run.addContact(0, 100, 0, 1);
    sendOneSecondOfData(0, 1, 1, SEND_SECONDS);
    sendOneSecondOfData(1, 0, 1, SEND_SECONDS + 0.5);

    run.runScenario();

    assertSendDuration(0, 0.5 + 1 / ContentionCurve.getEfficiency(2));
    assertSendDuration(1, 1 + 1 / ContentionCurve.getEfficiency(2));
  }

  @Test
  void oneSenderDividesItsShareAmongItsLinks() {
    run.addAttendees(0, 100, 0, 3);
    sendOneSecondOfData(0, 1, 1, SEND_SECONDS);
    sendOneSecondOfData(0, 2, 2, SEND_SECONDS);

    run.runScenario();

    assertThat(run.listEventSeconds(0, RadioEvent.SendCompleted.class)).containsExactly(12.0, 12.0);
  }

  @ParameterizedTest
  @CsvSource({"3", "20"})
  void beaconsTakeAirtimeFromFrames(int attendeeCount) {
    run.setValue("radio.beacon_s", 0.01);
    run.addAttendees(0, 20, 0, attendeeCount);
    run.addCycle(0, 2, 0.05, 0, 1);
    sendOneSecondOfData(0, 1, 1, SEND_SECONDS);

    run.runScenario();

    assertSendDuration(0, 1 / 0.8);
  }

  private void sendOneSecondOfData(int sender, int receiver, long linkId, double seconds) {
    run.addListening(0, receiver);
    run.addCommand(1, sender, new RadioCommand.Connect(receiver));
    run.addCommand(
        seconds, sender, new RadioCommand.Send(linkId, createFrames(1, 2_000_000), true));
  }

  private void assertSendDuration(int device, double expectedSeconds) {
    assertThat(run.listEventSeconds(device, RadioEvent.SendCompleted.class).get(0) - SEND_SECONDS)
        .isCloseTo(expectedSeconds, within(1e-4));
  }
}
