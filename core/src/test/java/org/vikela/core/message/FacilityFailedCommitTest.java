package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** A failed commit puts a cancelled facility note and its successor in different epochs. */
class FacilityFailedCommitTest extends FacilityFixture {
  @Test
  void colleagueGetsNoEntryForACancelledNoteOfAnEarlierEpoch() {
    sendNote("first");
    cancelNextNoteAfterFailedCommit();

    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).containsExactly("first", "later");
    assertThat(readEntries(nightNurse)).containsExactly("first", "later");
  }

  @Test
  void restatedCancellationHidesNoNeighbouringNote() {
    long wrongId = sendNote("wrong");
    sendNote("second");
    failCommit();
    sendNote("third");
    failCommit();
    sendNote("fourth");
    TestApp.cancelNote(worker, wrongId);
    worker.boot();
    sendNote("fifth");

    network.runSessions(worker, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(readEntries(member)).containsExactly("second", "third", "fourth", "fifth");
    }
  }

  private void cancelNextNoteAfterFailedCommit() {
    long wrongId = sendNote("wrong");
    failCommit();
    sendNote("later");
    TestApp.cancelNote(worker, wrongId);
  }

  private void failCommit() {
    worker.getStore().setFull(true, true);
    assertThatThrownBy(() -> sendNote("refused")).isInstanceOf(StoreFullException.class);
    worker.getStore().setFull(false, true);
  }
}
