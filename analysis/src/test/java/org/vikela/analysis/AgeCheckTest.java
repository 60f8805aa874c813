package org.vikela.analysis;

import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SENDER;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

class AgeCheckTest extends CheckFixture {
  @BeforeEach
  void saveNote() {
    history.saveNote(1, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 7, 'was shown as 7 s old'",
    "7, 60, 'was shown as 60 s old'",
    "180000, 180000, 'at least 180000 s old'"
  })
  void detectsAFalseAgeAfterTwoDaysOff(
      long minimumSeconds, long estimateSeconds, String expectedMessage) {
    showNoteAfterTwoDaysOff(new CommitEvent.StatedAge(minimumSeconds, estimateSeconds, false));
    assertViolation(history.checkRun(directory), Rule.REPORTING, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"172800, false", "8, true"})
  void acceptsAnAgeThatCountsOrAdmitsTheOutage(long estimateSeconds, boolean unmeasured) {
    showNoteAfterTwoDaysOff(new CommitEvent.StatedAge(7, estimateSeconds, unmeasured));
    assertNoViolation();
  }

  @ParameterizedTest
  @CsvSource({"80, false", "88, true", "230, true"})
  void limitsTheAgeThatShortCrashesLose(double reportHours, boolean late) {
    for (int hours = 6; hours < 240; hours += 6) {
      history.addFault(SENDER, hours, FaultKind.CRASH, 30 / 3600.0);
    }
    assertReportTime(reportHours, late);
  }

  @ParameterizedTest
  @CsvSource({"true, 74.05, false", "true, 102, true", "false, 149.5, false", "false, 192, true"})
  void expectsDailyMeetingsToProvePowerCuts(boolean meetsPeer, double reportHours, boolean late) {
    for (int hours = 0; hours < 240; hours += 24) {
      history.addFault(SENDER, hours + 12, FaultKind.CRASH, 12);
      long startMicros = HistoryBuilder.toMicros(hours + 2);
      if (meetsPeer) {
        history.records.add(
            new HistoryRecord.ContactEnded(
                SENDER, CARRIER, startMicros, startMicros + Micros.PER_HOUR, startMicros));
        history.records.add(
            new HistoryRecord.SessionEnded(
                CARRIER,
                SENDER,
                startMicros,
                startMicros + Micros.PER_SECOND,
                500,
                0,
                0,
                startMicros,
                false));
      }
    }
    assertReportTime(reportHours, late);
  }

  @ParameterizedTest
  @CsvSource({"73.16, false", "73.18, true"})
  void senderWithNoFaultReportsWithinSixMinutesAndItsDrift(double reportHours, boolean late) {
    assertReportTime(reportHours, late);
  }

  @Test
  void detectsACarrierThatDeliversLongAfterTheExpiry() {
    history.giveTokens(1, 2, 1);
    history.addFault(CARRIER, 100, FaultKind.CRASH, 0.01);
    history.reportOutcome(1, 73, CommitEvent.OutboxState.EXPIRED_UNCONFIRMED);
    history.showNote(1, 150, 1);
    history.addCommit(
        CARRIER, 150, HistoryBuilder.createTokenChange(1, 0, CommitEvent.TokenCause.DROPPED));
    assertViolation(history.checkRun(directory), Rule.REPORTING, "destination: received");
  }

  @ParameterizedTest
  @ValueSource(ints = {SENDER, CARRIER})
  void onlyAClockStepOnTheNotesPathExcusesItsEstimate(int steppedDevice) {
    history.addFault(steppedDevice, 0.5, FaultKind.CLOCK_STEP, 0);
    showNoteAfterTwoDaysOff(new CommitEvent.StatedAge(7, 60, false));
    if (steppedDevice == SENDER) {
      assertNoViolation();
    } else {
      assertViolation(history.checkRun(directory), Rule.REPORTING, "was shown as 60 s old");
    }
  }

  @ParameterizedTest
  @CsvSource({"153, true", "155, false"})
  void carrierMustFreeAnExpiredCopyWithinTwelveHours(double savedHours, boolean leaked) {
    history.reportOutcome(1, 73, CommitEvent.OutboxState.EXPIRED_UNCONFIRMED);
    history.saveNote(2, savedHours);
    history.giveTokens(2, savedHours + 1, 1);
    history.reportOutcome(2, savedHours + 72, CommitEvent.OutboxState.EXPIRED_UNCONFIRMED);
    if (leaked) {
      assertViolation(Rule.REPORTING, "still holds");
    } else {
      assertNoViolation();
    }
  }

  private void showNoteAfterTwoDaysOff(CommitEvent.StatedAge age) {
    history.addFault(SENDER, 1.001, FaultKind.CRASH, 47.99);
    history.addCommit(
        DESTINATION,
        49,
        new CommitEvent.NoteShown(1, 1, SENDER, 1, 1, HistoryBuilder.BODY_DIGEST, age));
    history.reportOutcome(1, 49, CommitEvent.OutboxState.DELIVERED);
  }

  private void assertReportTime(double reportHours, boolean late) {
    history.reportOutcome(1, reportHours, CommitEvent.OutboxState.EXPIRED_UNCONFIRMED);
    if (late) {
      assertViolation(history.checkRun(directory), Rule.REPORTING, "had no outcome yet");
    } else {
      assertNoViolation();
    }
  }
}
