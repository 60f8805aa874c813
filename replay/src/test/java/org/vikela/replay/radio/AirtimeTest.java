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
import org.vikela.replay.testing.ScriptedRun;

/** Every transfer starts at 50 s, and takes 10 s alone. */
class AirtimeTest {
  private final ScriptedRun run = new ScriptedRun(300);

  @BeforeEach
  void removeFrameOverhead() {
    run.setValue("radio.frame_overhead_s", 0);
  }

  @Test
  void deviceDividesItsBleRateAmongLinksAndDirections() {
    run.addAttendees(0, 300, 0, 3);
    run.addDial(3, 1, 0);
    run.addDial(4, 2, 0);
    addTransfer(0, 1, 50_000);
    addTransfer(2, 1, 25_000);

    run.runScenario();

    assertDuration(2, 10);
    assertDuration(0, 15);
  }

  @ParameterizedTest
  @CsvSource({"8, 10", "20, 25"})
  void devicesInMutualRangeShareEightTimesTheBleRate(int pairCount, double expectedSeconds) {
    run.addAttendees(0, 300, 0, 2 * pairCount);
    for (int device = 0; device < 2 * pairCount; device += 2) {
      run.addDial(3, device, device + 1);
      addTransfer(device, 1, 50_000);
    }

    run.runScenario();

    assertDuration(0, expectedSeconds);
  }

  /** Ten senders on one channel get 0.9 of its rate. */
  @ParameterizedTest
  @CsvSource({"3, 3, 10", "10, 1, 111.111", "30, 3, 111.111"})
  void groupsShareOnlyTheirOwnChannel(int groupCount, int channelCount, double expectedSeconds) {
    run.addAttendees(0, 300, 0, 2 * groupCount);
    for (int index = 0; index < groupCount; index++) {
      addWifiTransfer(2 * index, index % channelCount);
    }

    run.runScenario();

    assertDuration(0, expectedSeconds);
  }

  /** The senders are 70 m apart. Two senders get 1 - 0.1 / 9 of the rate. */
  @ParameterizedTest
  @CsvSource({"35, 20.225", "200, 10"})
  void sendersShareAChannelOnlyIfSomeRadioHearsBoth(
      double bystanderMeters, double expectedSeconds) {
    IntStream.range(0, 4).forEach(device -> run.addAttendeeAt(0, 300, device, device < 2 ? 0 : 70));
    run.addAttendeeAt(0, 300, 4, bystanderMeters);
    addWifiTransfer(0, 0);
    addWifiTransfer(2, 0);

    run.runScenario();

    assertDuration(0, expectedSeconds);
  }

  @Test
  void framesBetweenClientsTakeTheAirtimeTwice() {
    run.addAttendees(0, 300, 0, 3);
    run.addGroup(0, 0, 1, 2);
    run.addDial(30, 1, 2);
    addTransfer(1, 2, 2_000_000);

    run.runScenario();

    assertDuration(1, 20);
  }

  private void addWifiTransfer(int owner, int channel) {
    run.addGroup(owner, channel, owner + 1);
    addTransfer(owner, 1, 2_000_000);
  }

  private void addTransfer(int device, long linkId, int frameBytes) {
    run.addCommand(50, device, new RadioCommand.Send(linkId, createFrames(10, frameBytes), true));
  }

  private void assertDuration(int device, double expectedSeconds) {
    assertThat(run.listEventSeconds(device, RadioEvent.SendCompleted.class).get(0) - 50)
        .isCloseTo(expectedSeconds, within(0.001));
  }
}
