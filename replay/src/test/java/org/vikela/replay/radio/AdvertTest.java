package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand.SetAdvert;
import org.vikela.core.platform.RadioEvent.AdvertHeard;
import org.vikela.core.platform.ScanMode;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.ScriptedRun;

class AdvertTest {
  private final ScriptedRun run = new ScriptedRun(30_000);

  /** A window of 512 ms holds 512/1005 adverts at 1,000 ms, and at least two at 250 ms. */
  @ParameterizedTest
  @CsvSource({
    "MILLIS_1000, 0.2, 0.408",
    "MILLIS_1000, 0.3, 0.357",
    "MILLIS_250, 0.2, 0.96",
    "MILLIS_250, 0.3, 0.91"
  })
  void lowPowerWindowHearsANeighborWithTheComputedProbability(
      AdvertInterval interval, double loss, double expected) {
    run.setValue("radio.advert_loss", loss);
    run.addContact(0, 30_000, 0, 1);
    run.addAdvert(0, 0, interval);
    run.addScan(0, 1, ScanMode.LOW_POWER);

    run.runScenario();

    assertThat(run.listEvents(1, AdvertHeard.class).size() / (30_000 / 10.24))
        .isCloseTo(expected, within(0.02));
  }

  /** 59 devices send 562 adverts a second, so exp(-0.45) survive; a window holds 4.88 of each. */
  @Test
  void advertsCollideInAGathering() {
    run.addAttendees(0, 10_240, 0, 60);
    IntStream.range(1, 60).forEach(device -> run.addAdvert(0, device, AdvertInterval.MILLIS_100));
    run.addScan(0, 0, ScanMode.LOW_POWER);

    run.runScenario();

    double loss = 1 - Math.exp(-0.0008 * 59 / 0.105);
    double expectedMissedShare = 0.124 * Math.pow(loss, 4) + 0.876 * Math.pow(loss, 5);
    assertThat(1 - run.listEvents(0, AdvertHeard.class).size() / 59_000.0)
        .isCloseTo(expectedMissedShare, withinPercentage(15));
  }

  @Test
  void repeatIsFilteredButANewPayloadIsReported() {
    run.addContact(0, 15, 0, 1);
    run.addAdvert(0, 0, AdvertInterval.MILLIS_100);
    run.addCommand(12.5, 0, new SetAdvert(new byte[] {7}, AdvertInterval.MILLIS_100));
    run.addScan(0, 1, ScanMode.CONTINUOUS);

    run.runScenario();

    assertThat(run.listEventSeconds(1, AdvertHeard.class)).containsExactly(1.02, 10.02, 13.02);
    assertThat(run.listEvents(1, AdvertHeard.class).get(2).event().payload()).containsExactly(7);
    assertThat(run.listRecords(HistoryRecord.ContactEnded.class).get(0).heardMicros())
        .isEqualTo(1_020_000);
  }

  @Test
  void sixthStartWithinThirtySecondsLeavesTheScanOff() {
    IntStream.range(0, 6).forEach(index -> run.addScan(5 * index, 0, ScanMode.LOW_POWER));
    run.addScan(30, 0, ScanMode.LOW_POWER);

    run.runScenario();

    assertThat(run.getTotals(0).notScanningMicros()).isEqualTo(5_000_000);
  }

  @Test
  void eachStartRedrawsThePhase() {
    run.addContact(0, 1_024, 0, 1);
    run.addAdvert(0, 0, AdvertInterval.MILLIS_100);
    run.addScan(0, 1, ScanMode.LOW_POWER);
    run.addScan(512, 1, ScanMode.LOW_POWER);

    run.runScenario();

    assertThat(
            run.listEvents(1, AdvertHeard.class).stream()
                .map(heard -> heard.timeMicros() % 10_240_000)
                .distinct())
        .hasSize(2);
  }

  @Test
  void idealProfileScansContinuouslyInEveryMode() {
    run.setValue("radio.profile", "ideal");
    run.addContact(2_000, 2_002, 0, 1);
    run.addAdvert(0, 0, AdvertInterval.MILLIS_250);
    run.addScan(0, 1, ScanMode.LOW_POWER);

    run.runScenario();

    assertThat(run.listEventSeconds(1, AdvertHeard.class)).containsExactly(2_001.02);
  }

  @Test
  void positionsLimitTheRangeWithinAGathering() {
    run.addAttendeeAt(0, 100, 0, 0);
    run.addAttendeeAt(0, 100, 1, 40);
    run.addAttendeeAt(0, 100, 2, 41);
    run.addAttendees(0, 100, 3, 1);
    IntStream.range(1, 4).forEach(device -> run.addAdvert(0, device, AdvertInterval.MILLIS_100));
    run.addScan(0, 0, ScanMode.LOW_POWER);

    run.runScenario();

    assertThat(run.listEvents(0, AdvertHeard.class))
        .extracting(heard -> heard.event().address())
        .containsOnly(1, 3);
  }

  @Test
  void advertOverTwentyFourBytesIsRejected() {
    assertThatThrownBy(() -> new SetAdvert(new byte[25], AdvertInterval.MILLIS_100))
        .hasMessage("payload has 25 bytes; the limit is 24");
  }
}
