package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.TITLE;
import static org.vikela.analysis.HistoryBuilder.createTokenChange;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.DropReason;
import org.vikela.history.CommitEvent.Fenced;
import org.vikela.history.CommitEvent.FileCompleted;
import org.vikela.history.CommitEvent.FileDropped;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.HistoryRecord.DeviceTotals;
import org.vikela.history.HistoryRecord.EnergyPeriod;
import org.vikela.history.HistoryRecord.NoteSubmitted;
import org.vikela.scenario.FaultKind;

class DurabilityCheckTest extends CheckFixture {
  @Test
  void acceptsADeliveredNoteWhoseRecordsAreRepeatedAndUnordered() {
    history.submitNote(1, 1);
    history.giveTokens(1, 2, 2);
    history.showNote(1, 3, 1);
    history.addCommit(CARRIER, 3.1, createTokenChange(1, 0, TokenCause.DROPPED));
    history.reportOutcome(1, 4, OutboxState.DELIVERED);
    history.records.addAll(List.copyOf(history.records));
    Collections.shuffle(history.records, new Random(1));
    assertNoViolation();
  }

  @Test
  void detectsAConfirmedNoteThatWasNeverCommitted() {
    history.records.add(new NoteSubmitted(SENDER, 0, 0, DESTINATION, true, 1, BODY_DIGEST, 1, ""));
    assertViolation(Rule.DURABILITY, "confirmed as saved, but no commit stores it");
  }

  @Test
  void detectsASenderThatDeletesAPendingNote() {
    history.saveNote(1, 200);
    history.giveTokens(1, 201, 3);
    assertViolation(Rule.DURABILITY, "the sender has no copy");
  }

  @Test
  void detectsACrashThatLosesCommits() {
    history.saveNote(1, 1);
    history.addFault(SENDER, 2, FaultKind.CRASH, 1);
    history.addCommit(SENDER, 3, new Fenced(9, false));
    assertViolation(Rule.DURABILITY, "its disk had no fault");
  }

  @Test
  void detectsAFenceThatOnlyAnEarlierDiskFaultCouldExcuse() {
    history.addFault(SENDER, 1, FaultKind.DISK_ROLLBACK, 1);
    history.saveNote(1, 3);
    history.addCommit(SENDER, 4, new Fenced(9, false));
    assertViolation(Rule.DURABILITY, "its disk had no fault");
  }

  @Test
  void detectsRowsLostToUndeclaredDamage() {
    history.addCommit(CARRIER, 3, new CommitEvent.RowsLost(2));
    assertViolation(Rule.DURABILITY, "lost 2 stored rows");
  }

  @Test
  void detectsAPublisherThatEvictsItsLiveTitle() {
    history.publishFile(1, 0);
    history.addCommit(CARRIER, 2, new FileCompleted(TITLE, TITLE));
    history.addCommit(SENDER, 3, new FileDropped(TITLE, DropReason.EVICTED, 0, 1));
    assertViolation(Rule.DURABILITY, "the publisher has no whole copy");
  }

  @Test
  void listsNotesThatARollbackErased() {
    history.saveNote(1, 200);
    history.saveNote(2, 202);
    history.addRollback(SENDER, 203, 201);
    history.addCommit(SENDER, 204, new Fenced(9, false), createTokenChange(1, 1, TokenCause.KEPT));

    assertNoViolation();
    assertThat(directory.resolve("split/machine-0/erased_notes.csv"))
        .hasContent(
            "sender,destination,incarnation,sequence,saved_s,erased_s\n"
                + "sender,destination,1,2,727200,730800");
  }

  @Test
  void acceptsASenderThatStaysDownAfterAWipe() {
    history.saveNote(1, 1);
    history.addFault(SENDER, 2, FaultKind.DISK_WIPE, 500);
    assertThat(history.checkRun(directory).digest())
        .contains("crashes: no violation, but disk faults erased 1 saved note\n", "PASSED");
  }

  @Test
  void detectsAnOverspentEnergyBudget() {
    history.records.add(new EnergyPeriod(CARRIER, 0, toMicros(72), 6000, 6000));
    history.records.add(new EnergyPeriod(SENDER, 0, toMicros(10), 2000, 2001));
    assertViolation(Rule.ENERGY, "budget: 1 violation; 2 of ");
  }

  @ParameterizedTest
  @CsvSource({"3500, 10, false", "3500, 60, true", "500, 10, true"})
  void radioAtItsReserveIsFlatUnlessItKeptScanningAndSpentMostOnTransfers(
      double transferJoules, int notScanningPercent, boolean expected) {
    history.records.add(new EnergyPeriod(CARRIER, 0, toMicros(72), 6000, 5800));
    history.records.add(
        new DeviceTotals(
            CARRIER,
            toMicros(10_000),
            0,
            toMicros(100 * notScanningPercent),
            5800 - transferJoules,
            transferJoules,
            0,
            0));

    assertThat(history.checkRun(directory).digest().contains("before their next charge"))
        .isEqualTo(expected);
  }

  @Test
  void deadRadioFailsTheCheckWithoutViolatingAPromise() {
    history.records.add(new DeviceTotals(CARRIER, toMicros(10_000), 1, 1, 0, 0, 0, 0));

    RunVerdict verdict = history.checkRun(directory);

    assertThat(verdict.digest())
        .contains(
            "energy budget: 1 of " + HistoryBuilder.DEVICE_COUNT + " radios were dead or silent")
        .endsWith("EXHAUSTED: 0 violations");
    assertThat(verdict.exitCode()).isOne();
  }

  @Test
  void acceptsAWipeThatAnOutageDeferredBehindANote() {
    deferNoteAndWipe();
    history.addCommit(SENDER, 18, new Fenced(9, true));

    assertNoViolation();
  }

  @Test
  void acceptsADeferredWipeInAStepWhoseReplyWasLost() {
    history.addFault(SENDER, 3, FaultKind.CRASH, 20);
    history.addFault(SENDER, 11, FaultKind.DISK_WIPE, 0.1);
    history.saveNote(1, 18);
    history.addCommit(SENDER, 18, new Fenced(9, true));

    assertNoViolation();
  }

  @Test
  void detectsASecondFenceAfterOneDeferredWipe() {
    deferNoteAndWipe();
    history.addCommit(SENDER, 18, new Fenced(9, true));
    history.addCommit(SENDER, 18, new Fenced(10, true));

    assertViolation(Rule.DURABILITY, "its disk had no fault");
  }

  @Test
  void detectsAFenceAfterTheStepThatEndedTheOutage() {
    deferNoteAndWipe();
    history.addCommit(SENDER, 19, new Fenced(9, true));

    assertViolation(Rule.DURABILITY, "its disk had no fault");
  }

  @Test
  void detectsALostNoteFromBeforeTheSnapshot() {
    history.saveNote(1, 200);
    history.addRollback(SENDER, 203, 201);
    history.addCommit(SENDER, 204, new Fenced(9, false));

    assertViolation(Rule.DURABILITY, "which is on its restored disk");
  }

  @Test
  void detectsALostPublicationFromBeforeTheSnapshot() {
    history.publishFile(200, 0);
    history.addRollback(SENDER, 203, 201);
    history.addCommit(SENDER, 204, new Fenced(9, false));

    assertViolation(Rule.DURABILITY, "which is on its restored disk");
    assertViolation(Rule.COPIES, "deleted the last whole copy");
  }

  @Test
  void detectsAFenceBehindACommitWithoutAnOutage() {
    history.addFault(SENDER, 11, FaultKind.DISK_WIPE, 0.1);
    history.saveNote(1, 18);
    history.addCommit(SENDER, 18, new Fenced(9, true));

    assertViolation(Rule.DURABILITY, "its disk had no fault");
  }

  private void deferNoteAndWipe() {
    history.addFault(SENDER, 3, FaultKind.CRASH, 15);
    history.addFault(SENDER, 11, FaultKind.DISK_WIPE, 0.1);
    history.saveNote(1, 18);
  }
}
