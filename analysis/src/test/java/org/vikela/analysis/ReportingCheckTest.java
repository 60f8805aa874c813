package org.vikela.analysis;

import static org.vikela.analysis.HistoryBuilder.SENDER;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.analysis.finding.Rule;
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
    assertViolation(Rule.REPORTING, "was shown, but reported undeliverable");
  }

  @Test
  void detectsANoteThatTheDestinationHoldsBackForever() {
    history.holdBackNote(1, 2);
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    assertViolation(history.checkRun(directory), Rule.REPORTING, "destination: still holds");
  }
}
