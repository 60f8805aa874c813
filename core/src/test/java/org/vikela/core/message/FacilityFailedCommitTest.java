package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.FaultyStore;
import org.vikela.core.testing.TestApp;

/** A failed commit puts a cancelled facility note and its successor in different epochs. */
class FacilityFailedCommitTest extends FacilityFixture {
  @Test
  void colleagueGetsNoEntryForACancelledNoteOfAnEarlierEpoch() {
    cancelNoteAfterFailedCommit();

    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).containsExactly("first", "later");
    assertThat(readEntries(nightNurse)).containsExactly("first", "later");
  }

  /** Without its stored ranges, a member's summaries equal those of release 0.4.0 here. */
  @Test
  @ExpectedToFail(message = "entries of the colleague")
  void colleagueGetsNoEntryIfTheSummariesOmitTheCancellation() {
    cancelNoteAfterFailedCommit();
    network.runSessions(worker, dayNurse);
    FaultyStore store = dayNurse.getStore();
    Table table = MessageTables.CANCELLED_RANGES;
    store.takeSnapshot().scan(table, (key, row) -> store.loseRow(table, key));
    dayNurse.boot();

    network.runSessions(dayNurse, nightNurse, worker);

    assertThat(readEntries(nightNurse))
        .as("entries of the colleague")
        .containsExactly("first", "later");
  }

  private void cancelNoteAfterFailedCommit() {
    sendNote("first");
    long wrongId = sendNote("wrong");
    worker.getStore().setFull(true, true);
    assertThatThrownBy(() -> sendNote("refused")).isInstanceOf(StoreFullException.class);
    worker.getStore().setFull(false, true);
    sendNote("later");
    TestApp.cancelNote(worker, wrongId);
  }
}
