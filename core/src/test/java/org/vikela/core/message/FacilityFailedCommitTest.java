package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;

/** A failed commit puts a cancelled facility note and its successor in different epochs. */
class FacilityFailedCommitTest extends FacilityFixture {
  @Test
  void colleagueGetsNoEntryForACancelledNoteOfAnEarlierEpoch() {
    sendNote("first");
    long wrongId = sendNote("wrong");
    worker.getStore().setFull(true, true);
    assertThatThrownBy(() -> sendNote("refused")).isInstanceOf(StoreFullException.class);
    worker.getStore().setFull(false, true);
    sendNote("later");
    TestApp.cancelNote(worker, wrongId);

    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).containsExactly("first", "later");
    assertThat(readEntries(nightNurse)).containsExactly("first", "later");
  }
}
