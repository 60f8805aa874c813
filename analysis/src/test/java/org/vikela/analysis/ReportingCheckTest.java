package org.vikela.analysis;

import static org.vikela.analysis.HistoryBuilder.SENDER;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.scenario.FaultKind;

class ReportingCheckTest extends CheckFixture {
  @BeforeEach
  void saveNote() {
    history.saveNote(1, 1);
  }

  @Test
  void detectsASilentlyLostNote() {
    history.addFault(SENDER, 10, FaultKind.CRASH, 20);
    assertViolation(Rule.REPORTING, "has no reported outcome");
  }

  @Test
  void acceptsAReportDelayedByDowntime() {
    history.addFault(SENDER, 10, FaultKind.CRASH, 170);
    assertNoViolation();
  }

  @Test
  void acceptsALateReceipt() {
    history.showNote(1, 70, 1);
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    history.reportOutcome(1, 90, OutboxState.DELIVERED);
    assertNoViolation();
  }

  @Test
  void detectsAReceiptForANoteThatWasNotShown() {
    history.reportOutcome(1, 2, OutboxState.DELIVERED);
    assertViolation(Rule.REPORTING, "was reported delivered before it was shown");
  }

  @Test
  void detectsAnEarlyExpiryReport() {
    history.reportOutcome(1, 72, OutboxState.EXPIRED_UNCONFIRMED);
    assertViolation(Rule.REPORTING, "before its expiry");
  }

  @Test
  void detectsARepeatedReport() {
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    history.reportOutcome(1, 74, OutboxState.EXPIRED_UNCONFIRMED);
    assertViolation(Rule.REPORTING, "after it was reported EXPIRED_UNCONFIRMED");
  }

  @Test
  void detectsAShownNoteReportedUndeliverable() {
    history.showNote(1, 2, 1);
    history.reportOutcome(1, 3, OutboxState.UNDELIVERABLE);
    assertViolation(Rule.REPORTING, "its destination had not been reset");
  }

  @ParameterizedTest
  @CsvSource({"2, true", "4, false", ", false"})
  void requiresAResetBeforeAReportOfUndeliverable(@Nullable Double resetHours, boolean valid) {
    if (resetHours != null) {
      history.addFault(HistoryBuilder.DESTINATION, resetHours, FaultKind.DISK_WIPE, 0);
      history.addCommit(HistoryBuilder.DESTINATION, resetHours, new CommitEvent.Fenced(2, true));
    }
    history.reportOutcome(1, 3, OutboxState.UNDELIVERABLE);
    if (valid) {
      assertNoViolation();
    } else {
      assertViolation(Rule.REPORTING, "its destination had not been reset");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2, true", "4, 2, false", "2, 1, false"})
  void withdrawalExcusesOnlyLaterReportsAboutEarlierIncarnations(
      double hours, long nextIncarnation, boolean valid) {
    history.withdrawHandset(HistoryBuilder.DESTINATION, hours, nextIncarnation);
    history.reportOutcome(1, 3, OutboxState.UNDELIVERABLE);
    if (valid) {
      assertNoViolation();
    } else {
      assertViolation(Rule.REPORTING, "its destination had not been reset");
    }
  }

  @Test
  void detectsANoteThatTheDestinationHoldsBackForever() {
    history.holdBackNote(1, 2);
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    assertViolation(Rule.REPORTING, "destination: still holds");
  }
}
