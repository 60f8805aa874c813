package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.HistoryRecord.FrameTransmitted;
import org.vikela.history.HistoryRecord.FramesArrived;
import org.vikela.history.HistoryRecord.ModemInstalled;
import org.vikela.scenario.Micros;

/** At 10%, any hour may hold 360 s of a modem's frames. */
class DutyCycleCheckTest extends CheckFixture {
  @BeforeEach
  void installModems() {
    history.settings.put("narrowband.duty_cycle", "0.1");
    history.records.add(new ModemInstalled(CARRIER, 0, "hills", 1_760));
    history.records.add(new ModemInstalled(CARRIER, 1, "town", 1_760));
    history.records.add(new ModemInstalled(DESTINATION, 0, "hills", 1_760));
  }

  @Test
  void acceptsEvenPacingAtTheLimitOnEachModem() {
    for (int index = 0; index < 1_000; index++) {
      addFrame(0, 10 * index, 1);
      addFrame(1, 10 * index, 1);
    }
    assertNoViolation();
  }

  @Test
  void detectsTwoBurstsThatEachFitAClockHour() {
    addFrame(0, 3_000, 200);
    addFrame(0, 4_000, 200);
    assertViolation(Rule.ENERGY, "on channel 'hills' for 400 s of the last hour");
  }

  @Test
  void countsOnlyThePartOfAFrameWithinTheHour() {
    addFrame(0, 0, 300);
    addFrame(0, 3_540, 300);
    assertNoViolation();
  }

  @Test
  void detectsOneMicrosecondOfExcess() {
    addFrame(0, 0, 300);
    addFrame(0, 3_539.999999, 300);
    assertViolation(Rule.ENERGY, "for 360.000001 s of the last hour");
  }

  @Test
  void countsARepeatedRecordOnce() {
    addFrame(0, 0, 300);
    addFrame(0, 0, 300);
    assertNoViolation();
  }

  @Test
  void reportsEachLinksLoadAcrossMachines() throws IOException {
    addFrame(0, 0, 100);
    addFrame(0, 10_000, 180);
    history.records.add(new FramesArrived(DESTINATION, 1, 0, CARRIER, 1, 0, 0));
    history.records.add(new FramesArrived(DESTINATION, 2, 0, CARRIER, 0, 0, 1));
    RunOutput.writeReport(
        RunOutput.findRuns(history.reduceOutputs(directory.resolve("split"))),
        directory.resolve("whole"));

    assertThat(directory.resolve("whole/link_results.csv"))
        .content()
        .endsWith("\ncarrier-1,destination,hills,1,0,1,200,280,180\n");
    assertThat(directory.resolve("whole/report.html"))
        .content()
        .contains("carrier-1 → destination", "5.00% in its busiest hour", "50.0% collided");
  }

  private void addFrame(int modemIndex, double startSeconds, double airSeconds) {
    history.records.add(
        new FrameTransmitted(
            CARRIER,
            Micros.fromSeconds(startSeconds),
            modemIndex,
            Micros.fromSeconds(airSeconds),
            100));
  }
}
