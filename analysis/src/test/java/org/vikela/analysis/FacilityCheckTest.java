package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.createTokenChange;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.output.Digest;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.HistoryRecord;
import org.vikela.history.RunManifest.FacilityInfo;
import org.vikela.scenario.FaultKind;

class FacilityCheckTest extends CheckFixture {
  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int FACILITY = HistoryBuilder.DEVICE_COUNT;

  @BeforeEach
  void saveTwoNotes() {
    history.facilities.add(new FacilityInfo("clinic", List.of(FIRST, SECOND), 2));
    for (int id = 1; id <= 2; id++) {
      history.addCommit(
          SENDER,
          0.1 * id,
          new CommitEvent.NoteSaved(id, FACILITY, 1, 1, id, true, toMicros(239), 4, BODY_DIGEST),
          createTokenChange(id, 4, TokenCause.CREATED));
    }
  }

  /** First reports the expiry of each note that has no outcome. */
  @Override
  void assertNoViolation() {
    Map<Long, Long> expiryMicrosById = new TreeMap<>();
    for (HistoryRecord record : history.records) {
      if (record instanceof HistoryRecord.Commit commit) {
        commit
            .decodeEvents()
            .forEach(
                event -> {
                  if (event instanceof CommitEvent.NoteSaved saved) {
                    expiryMicrosById.put(
                        saved.messageId(), commit.timeMicros() + saved.ttlMicros());
                  } else if (event instanceof CommitEvent.OutboxChanged changed) {
                    expiryMicrosById.remove(changed.messageId());
                  }
                });
      }
    }
    expiryMicrosById.forEach(
        (id, expiryMicros) ->
            history.addCommit(
                SENDER,
                (double) expiryMicros / toMicros(1),
                new CommitEvent.OutboxChanged(id, OutboxState.EXPIRED_UNCONFIRMED)));
    super.assertNoViolation();
  }

  @Test
  void acceptsElsewhereRecoveryAndBothReceipts() {
    showNote(FIRST, 2, 1, 1, false);
    history.addCommit(SENDER, 3, new CommitEvent.OutboxChanged(1, OutboxState.DELIVERED));
    skipFirstNote(SECOND, 4, true);
    showNote(SECOND, 5, 2, 2, false);
    showNote(SECOND, 6, 3, 1, true);
    showNote(FIRST, 6, 2, 2, false);
    history.addCommit(
        SENDER, 7, new CommitEvent.NoteReplicated(1), createTokenChange(1, 0, TokenCause.DROPPED));

    assertNoViolation();
  }

  @Test
  void acceptsACopyToAWipedMember() {
    showNote(FIRST, 2, 1, 1, false);
    wipeFirstMember(3);
    showNote(FIRST, 4, 1, 1, false);

    assertNoViolation();
  }

  @Test
  void detectsANoteShownTwiceByOneMember() {
    showNote(FIRST, 2, 1, 1, false);
    showNote(FIRST, 3, 2, 1, true);

    assertViolation(Rule.AT_MOST_ONCE, "was shown twice");
  }

  @Test
  void detectsARepeatOfAnEntryThatSurvivedARollback() {
    showNote(FIRST, 2, 1, 1, false);
    history.addFault(FIRST, 3, FaultKind.DISK_ROLLBACK, 0);
    history.addCommit(FIRST, 3, new CommitEvent.Fenced(9, false));
    showNote(FIRST, 4, 2, 1, false);

    assertViolation(Rule.AT_MOST_ONCE, "was shown twice");
  }

  @Test
  void detectsAFirstShowingOutOfOrderAfterAWipe() {
    wipeFirstMember(2);
    showNote(FIRST, 3, 1, 2, false);
    showNote(SECOND, 4, 1, 1, false);

    assertViolation(Rule.ORDER, "before any member had handled its predecessors");
  }

  @Test
  void detectsAMemberThatOmitsAPredecessorWithNoEntry() {
    showNote(FIRST, 2, 1, 1, false);
    showNote(SECOND, 3, 1, 2, false);

    assertViolation(Rule.ORDER, "before sequence 1, with no gap");
  }

  @Test
  void detectsAFalseElsewhere() {
    skipFirstNote(SECOND, 2, true);
    showNote(FIRST, 3, 1, 1, false);

    assertViolation(Rule.ORDER, "skipped as handled elsewhere before");
  }

  @Test
  void acceptsTheTombstoneOfASkippedNote() {
    showNote(FIRST, 2, 1, 1, false);
    skipFirstNote(SECOND, 4, true);
    showNote(SECOND, 5, 2, 2, false);
    copyFirstTombstone(SECOND, 6, 3);

    assertNoViolation();
  }

  @Test
  void detectsTheTombstoneOfANoteThatNoMemberShowed() {
    copyFirstTombstone(SECOND, 2, 1);

    assertViolation(Rule.ORDER, "skipped as handled elsewhere before");
  }

  @Test
  void detectsAGapBeforeExpiry() {
    showNote(FIRST, 2, 1, 1, false);
    skipFirstNote(SECOND, 3, false);

    assertViolation(Rule.ORDER, "before its expiry");
  }

  @Test
  void acceptsAGapThatReplacesAnElsewhereEntry() {
    skipFirstNote(FIRST, 239.5, false);
    skipFirstNote(SECOND, 239.6, true);
    skipFirstNote(SECOND, 239.7, 2, false);

    assertNoViolation();
  }

  @Test
  void detectsAnEarlyGapThatReplacesAnElsewhereEntry() {
    showNote(FIRST, 2, 1, 1, false);
    skipFirstNote(SECOND, 3, true);
    skipFirstNote(SECOND, 4, 2, false);

    assertViolation(Rule.ORDER, "before its expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAGapAfterTheSameMembersNoteOrGap(boolean shown) {
    if (shown) {
      showNote(FIRST, 2, 1, 1, false);
    } else {
      skipFirstNote(FIRST, 239.5, false);
    }
    skipFirstNote(FIRST, 239.6, 2, false);

    assertViolation(Rule.ORDER, "entered the inbox after sequence 1");
  }

  @Test
  void detectsARecoveryOfANoteThatWasNotSkipped() {
    showNote(FIRST, 2, 1, 1, true);

    assertViolation(Rule.ORDER, "had not been skipped");
  }

  @Test
  void detectsAShowingByANonMember() {
    showNote(3, 2, 1, 1, false);

    assertViolation(Rule.AT_MOST_ONCE, "not a member");
  }

  @Test
  void detectsASecondReceiptFromOneMember() {
    showNote(FIRST, 2, 1, 1, false);
    wipeFirstMember(3);
    showNote(FIRST, 4, 1, 1, false);
    history.addCommit(SENDER, 5, new CommitEvent.NoteReplicated(1));

    assertViolation(Rule.REPORTING, "before two members had shown it");
  }

  @ParameterizedTest
  @CsvSource({"false, 4, true", "false, 6, false", "true, 4, false"})
  void secondReceiptMayStandForAnotherMembersEarlierTombstone(
      boolean sameMember, double tombstoneHours, boolean valid) {
    showNote(FIRST, 2, 1, 1, false);
    wipeFirstMember(3);
    copyFirstTombstone(sameMember ? FIRST : SECOND, tombstoneHours, 1);
    history.addCommit(
        SENDER,
        5,
        new CommitEvent.OutboxChanged(1, OutboxState.DELIVERED),
        new CommitEvent.NoteReplicated(1),
        createTokenChange(1, 0, TokenCause.DROPPED));

    if (valid) {
      assertNoViolation();
    } else {
      assertViolation(Rule.REPORTING, "before two members had shown it");
    }
  }

  @Test
  void detectsASenderThatDropsItsCopyAtTheFirstReceipt() {
    showNote(FIRST, 2, 1, 1, false);
    history.reportOutcome(1, 3, OutboxState.DELIVERED);

    assertViolation(Rule.DURABILITY, "has no second receipt");
  }

  @Test
  void detectsUndeliverableBecauseOfAWipedMember() {
    wipeFirstMember(2);
    history.addCommit(SENDER, 3, new CommitEvent.OutboxChanged(1, OutboxState.UNDELIVERABLE));

    assertViolation(Rule.REPORTING, "had not been reset");
  }

  @Test
  void detectsASeparateCopyLimitForAnotherMember() {
    history.addCommit(
        SENDER,
        2,
        new CommitEvent.NoteResealed(1, 11, 1, 1),
        createTokenChange(11, 4, TokenCause.CREATED));

    assertViolation(Rule.COPIES, "has 8 tokens; the limit is 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void summaryHasTheWindowAndCountsANoteOfOneWipedMemberAsLost(boolean wiped) throws IOException {
    for (int id = 1; id <= 2; id++) {
      history.records.add(
          new HistoryRecord.NoteSubmitted(
              SENDER,
              toMicros(0.1 * id),
              id - 1,
              FACILITY,
              true,
              toMicros(239),
              BODY_DIGEST,
              id,
              ""));
      showNote(FIRST, 2, id, id, false);
    }
    showNote(SECOND, 2.025, 1, 1, false);
    if (wiped) {
      wipeFirstMember(3);
    }

    Path reduced =
        history
            .reduceOutputs(
                directory, 1, history.createScenario(List.of(), List.of(), List.of(), List.of()))
            .get(0);

    JsonNode summary = new ObjectMapper().readTree(reduced.resolveSibling("summary.json").toFile());
    assertThat(summary.get("facility_urgent_window_p50_s").asInt()).isEqualTo(90);
    assertThat(summary.get("facility_urgent_single_member_count").asInt()).isOne();
    assertThat(summary.get("facility_urgent_lost_count").asInt()).isEqualTo(wiped ? 1 : 0);
    assertThat(Digest.formatRun(summary)).contains("after p50/p99 90 / - s");
  }

  @Test
  void detectsANoteOmittedAfterTheFirstGapOfAWipedMember() {
    completeThreeNotesOnSecondMember();
    wipeFirstMember(3);
    skipFirstNote(FIRST, 239.4, false);
    showNote(FIRST, 239.5, 2, 3, false);

    assertViolation(Rule.ORDER, "before sequence 2, with no gap");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsALateGapOfAWipedMember(boolean elsewhereErased) {
    completeThreeNotesOnSecondMember();
    if (elsewhereErased) {
      skipFirstNote(FIRST, 239.4, true);
    }
    wipeFirstMember(239.5);
    showNote(FIRST, 239.6, 1, 2, false);
    skipFirstNote(FIRST, 239.7, 2, false);

    assertViolation(Rule.ORDER, "entered the inbox after sequence 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateGapAfterARollbackNeedsAnElsewhereEntryInTheSnapshot(boolean inSnapshot) {
    completeThreeNotesOnSecondMember();
    skipFirstNote(FIRST, 239.4, true);
    rollBackFirstMember(239.6, inSnapshot ? 239.5 : 239.35);
    showNote(FIRST, 239.7, 2, 2, false);
    skipFirstNote(FIRST, 239.8, 3, false);

    if (inSnapshot) {
      assertNoViolation();
    } else {
      assertViolation(Rule.ORDER, "entered the inbox after sequence 2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteAfterARollbackAndALateGapNeedsItsPredecessor(boolean predecessorShown) {
    completeThreeNotesOnSecondMember();
    skipFirstNote(FIRST, 239.4, true);
    if (predecessorShown) {
      showNote(FIRST, 239.45, 2, 2, false);
    }
    rollBackFirstMember(239.6, 239.5);
    skipFirstNote(FIRST, 239.7, 3, false);
    showNote(FIRST, 239.8, 4, 3, false);

    if (predecessorShown) {
      assertNoViolation();
    } else {
      assertViolation(Rule.ORDER, "before sequence 2, with no gap");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsASecondEntryForALateGapAfterARollback(boolean elsewhere, @TempDir Path runDirectory) {
    completeThreeNotesOnSecondMember();
    skipFirstNote(FIRST, 239.4, true);
    rollBackFirstMember(239.6, 239.5);
    skipFirstNote(FIRST, 239.7, 2, false);
    skipFirstNote(FIRST, 239.8, 3, elsewhere);

    assertThat(history.checkRun(runDirectory).digest())
        .contains("entered the inbox after sequence 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAnOmissionBeforeATombstoneAfterARollback(boolean lateGap) {
    restoreElsewhereEntry(lateGap);
    history.addCommit(
        FIRST,
        239.8,
        new CommitEvent.FacilityTombstoneCopied(
            FACILITY, new CommitEvent.GapReleased(3, SENDER, 1, 3, 3)));

    assertViolation(Rule.ORDER, "before sequence 2, with no gap");
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "false, 3", "true, 2", "true, 3"})
  void detectsARecoveryWithNoSkipAfterARollback(boolean lateGap, long sequence) {
    restoreElsewhereEntry(lateGap);
    showNote(FIRST, 239.8, 3, sequence, true);

    assertViolation(Rule.ORDER, "had not been skipped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsTheOmissionOfAnEntryThatARollbackErased(boolean lateGap) {
    completeThreeNotesOnSecondMember();
    skipFirstNote(FIRST, 239.4, true);
    showNote(FIRST, 239.55, 2, 2, false);
    rollBackFirstMember(239.6, 239.5);
    if (lateGap) {
      skipFirstNote(FIRST, 239.7, 2, false);
    }
    showNote(FIRST, 239.8, 3, 3, false);

    assertViolation(Rule.ORDER, "before sequence 2, with no gap");
  }

  @Test
  void detectsAnOmissionInTheFirstEntryOfAWipedMember() {
    showNote(FIRST, 2, 1, 1, false);
    wipeFirstMember(3);
    showNote(FIRST, 4, 1, 2, false);

    assertViolation(Rule.ORDER, "before sequence 1, with no gap");
  }

  @Test
  void acceptsTheSuccessorOfAnEntryInASnapshotFromBeforeAWipe() {
    showNote(FIRST, 2, 1, 1, false);
    wipeFirstMember(4);
    history.addRollback(FIRST, 5, 3);
    history.addCommit(FIRST, 5, new CommitEvent.Fenced(10, false));
    showNote(FIRST, 6, 2, 2, false);

    assertNoViolation();
  }

  private void restoreElsewhereEntry(boolean lateGap) {
    completeThreeNotesOnSecondMember();
    skipFirstNote(FIRST, 239.4, true);
    rollBackFirstMember(239.6, 239.5);
    if (lateGap) {
      skipFirstNote(FIRST, 239.7, 2, false);
    }
  }

  private void completeThreeNotesOnSecondMember() {
    history.addCommit(
        SENDER,
        0.3,
        new CommitEvent.NoteSaved(3, FACILITY, 1, 1, 3, true, toMicros(239), 4, BODY_DIGEST),
        createTokenChange(3, 4, TokenCause.CREATED));
    skipFirstNote(SECOND, 239.1, false);
    showNote(SECOND, 239.2, 2, 2, false);
    showNote(SECOND, 239.3, 3, 3, false);
  }

  private void rollBackFirstMember(double hours, double snapshotHours) {
    history.addRollback(FIRST, hours, snapshotHours);
    history.addCommit(FIRST, hours, new CommitEvent.Fenced(9, false));
  }

  private void showNote(int member, double hours, long inboxIndex, long id, boolean recovered) {
    CommitEvent.NoteShown shown =
        new CommitEvent.NoteShown(
            inboxIndex, id, SENDER, 1, id, BODY_DIGEST, CommitEvent.StatedAge.UNKNOWN);
    history.addCommit(member, hours, new CommitEvent.FacilityNoteShown(FACILITY, shown, recovered));
  }

  private void skipFirstNote(int member, double hours, boolean elsewhere) {
    skipFirstNote(member, hours, 1, elsewhere);
  }

  private void skipFirstNote(int member, double hours, long inboxIndex, boolean elsewhere) {
    history.addCommit(
        member,
        hours,
        new CommitEvent.FacilityRangeSkipped(
            FACILITY, new CommitEvent.GapReleased(inboxIndex, SENDER, 1, 1, 1), elsewhere));
  }

  private void copyFirstTombstone(int member, double hours, long inboxIndex) {
    history.addCommit(
        member,
        hours,
        new CommitEvent.FacilityTombstoneCopied(
            FACILITY, new CommitEvent.GapReleased(inboxIndex, SENDER, 1, 1, 1)));
  }

  private void wipeFirstMember(double hours) {
    history.addFault(FIRST, hours, FaultKind.DISK_WIPE, 0);
    history.addCommit(FIRST, hours, new CommitEvent.Fenced(9, true));
  }
}
