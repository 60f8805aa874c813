package org.vikela.analysis;

import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.createTokenChange;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.Fenced;
import org.vikela.history.CommitEvent.GapReleased;
import org.vikela.history.CommitEvent.NoteSaved;
import org.vikela.history.CommitEvent.NoteShown;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.CommitEvent.TokensChanged;
import org.vikela.scenario.FaultKind;

class InboxCheckTest extends CheckFixture {
  @BeforeEach
  void saveTwoNotes() {
    history.saveNote(1, 1);
    history.saveNote(2, 50);
    history.addCommit(SENDER, 60, new TokensChanged(2, 2, TokenCause.GIVEN, DESTINATION));
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    history.reportOutcome(2, 122, OutboxState.EXPIRED_UNCONFIRMED);
  }

  @Test
  void acceptsAGapAtExpiry() {
    history.addCommit(DESTINATION, 60, new TokensChanged(2, 1, TokenCause.RECEIVED, SENDER));
    history.addCommit(
        DESTINATION,
        73,
        new GapReleased(1, SENDER, 1, 1, 1),
        createTokenChange(2, 0, TokenCause.DROPPED));
    history.showNote(2, 73, 2);
    assertNoViolation();
  }

  @Test
  void detectsANoteShownAgainAfterAWipe() {
    history.showNote(1, 2, 1);
    history.addFault(DESTINATION, 3, FaultKind.DISK_WIPE, 0);
    history.addCommit(DESTINATION, 3, new Fenced(9, true));
    history.showNote(1, 4, 1);
    assertViolation(Rule.AT_MOST_ONCE, "was shown twice");
  }

  @Test
  void detectsAnAlteredBody() {
    history.addCommit(
        DESTINATION,
        2,
        new NoteShown(1, 1, SENDER, 1, 1, BODY_DIGEST + 1, CommitEvent.StatedAge.UNKNOWN));
    assertViolation(Rule.AT_MOST_ONCE, "different id or body");
  }

  @Test
  void detectsANoteShownOnAnotherDevice() {
    history.addCommit(
        CARRIER, 2, new NoteShown(1, 1, SENDER, 1, 1, BODY_DIGEST, CommitEvent.StatedAge.UNKNOWN));
    assertViolation(Rule.AT_MOST_ONCE, "never saved for this device");
  }

  @Test
  void detectsASkippedPredecessor() {
    history.showNote(2, 80, 1);
    assertViolation(Rule.ORDER, "before sequence 1, with no gap");
  }

  @Test
  void detectsAGapBeforeExpiry() {
    history.addCommit(DESTINATION, 72.999, new GapReleased(1, SENDER, 1, 1, 1));
    assertViolation(Rule.ORDER, "was released as a gap before its expiry");
  }

  @Test
  void detectsANoteShownAfterItsGap() {
    history.addCommit(DESTINATION, 74, new GapReleased(1, SENDER, 1, 1, 1));
    history.showNote(1, 75, 2);
    assertViolation(Rule.ORDER, "entered the inbox after sequence 1");
  }

  @Test
  void detectsAReusedInboxIndex() {
    history.showNote(1, 2, 1);
    history.showNote(2, 51, 1);
    assertViolation(Rule.ORDER, "has index 1, expected 2");
  }

  @Test
  void detectsAReusedSequenceNumber() {
    history.addCommit(
        SENDER,
        200,
        new NoteSaved(3, DESTINATION, 1, 1, 2, true, toMicros(72), 4, 0),
        createTokenChange(3, 3, TokenCause.CREATED));
    assertViolation(Rule.ORDER, "was saved after sequence 2");
  }
}
