package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.createTokenChange;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.HistoryRecord;
import org.vikela.history.RunManifest.FacilityInfo;

/** Who may still hold a facility's expired note when the run ends, after 240 hours. */
class GracePeriodCheckTest extends CheckFixture {
  private static final int MEMBER = 1;
  private static final int FACILITY = HistoryBuilder.DEVICE_COUNT;
  private static final long MESSAGE_ID = 3;

  @ParameterizedTest
  @CsvSource({
    "0, false, 55.5, 100, true", "0, false, 54.5, 100, false",
    "3, true, 55.5, 100, true", "3, true, 54.5, 100, false",
    "3, true, 207.4, 10, true", "3, true, 206.4, 10, false",
    "3, false, 127.5, 100, true", "3, false, 126.5, 100, false"
  })
  void onlyTheSenderOrACarrierOfAShownNoteHasAGracePeriod(
      int holder, boolean shown, double savedHours, double ttlHours, boolean valid) {
    saveNote(savedHours, ttlHours);
    if (shown) {
      showNote(MEMBER, savedHours + 1);
    }
    if (holder == SENDER) {
      history.addCommit(SENDER, savedHours + ttlHours, createExpiry());
    } else {
      giveCopy(holder, savedHours, ttlHours);
    }

    assertVerdict(valid);
  }

  @ParameterizedTest
  @CsvSource({"55.5, INCOMPLETE: 0 violations", "54.5, FAILED: 1 violations"})
  void carrierHasAGracePeriodIfAShowingMayBeInLostHistory(double savedHours, String verdict) {
    saveNote(savedHours, 100);
    giveCopy(3, savedHours, 100);
    history.records.removeIf(
        record -> record instanceof HistoryRecord.Commit commit && commit.device() == MEMBER);
    history.records.add(
        HistoryRecord.Commit.of(
            MEMBER, HistoryBuilder.toMicros(150), 1, List.of(new CommitEvent.Fenced(9, true))));

    assertThat(history.checkRun(directory).digest()).contains(verdict);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void senderWithASecondReceiptHasNoGracePeriod(boolean dropped) {
    saveNote(125.5, 100);
    showNote(MEMBER, 126);
    showNote(2, 127);
    history.addCommit(
        SENDER, 128, new CommitEvent.OutboxChanged(MESSAGE_ID, OutboxState.DELIVERED));
    CommitEvent receipt = new CommitEvent.NoteReplicated(MESSAGE_ID);
    if (dropped) {
      history.addCommit(SENDER, 129, receipt, createTokenChange(MESSAGE_ID, 0, TokenCause.DROPPED));
    } else {
      history.addCommit(SENDER, 129, receipt);
    }

    assertVerdict(dropped);
  }

  private void saveNote(double savedHours, double ttlHours) {
    history.facilities.add(new FacilityInfo("clinic", List.of(MEMBER, 2), 2));
    history.addCommit(
        SENDER,
        savedHours,
        new CommitEvent.NoteSaved(
            MESSAGE_ID, FACILITY, 1, 1, 1, true, toMicros(ttlHours), 4, BODY_DIGEST),
        createTokenChange(MESSAGE_ID, 4, TokenCause.CREATED));
  }

  private static CommitEvent createExpiry() {
    return new CommitEvent.OutboxChanged(MESSAGE_ID, OutboxState.EXPIRED_UNCONFIRMED);
  }

  private void giveCopy(int holder, double savedHours, double ttlHours) {
    history.addCommit(
        SENDER,
        savedHours + 1,
        new CommitEvent.TokensChanged(MESSAGE_ID, 3, TokenCause.GIVEN, holder));
    history.addCommit(
        holder,
        savedHours + 1.1,
        new CommitEvent.TokensChanged(MESSAGE_ID, 1, TokenCause.RECEIVED, SENDER));
    history.addCommit(
        SENDER,
        savedHours + ttlHours,
        createExpiry(),
        createTokenChange(MESSAGE_ID, 0, TokenCause.DROPPED));
  }

  private void showNote(int member, double hours) {
    CommitEvent.NoteShown entry =
        new CommitEvent.NoteShown(
            1, MESSAGE_ID, SENDER, 1, 1, BODY_DIGEST, CommitEvent.StatedAge.UNKNOWN);
    history.addCommit(member, hours, new CommitEvent.FacilityNoteShown(FACILITY, entry, false));
  }

  private void assertVerdict(boolean valid) {
    if (valid) {
      assertNoViolation();
    } else {
      assertViolation(history.checkRun(directory), Rule.REPORTING, "still holds");
    }
  }
}
