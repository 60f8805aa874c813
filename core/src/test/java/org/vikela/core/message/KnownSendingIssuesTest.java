package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;

class KnownSendingIssuesTest extends FacilityFixture {
  @Test
  void restoreWithoutTheCounterSendsACancelledNoteAndShowsItAsSent() {
    long messageId = sendNote("wrong");
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    TestApp.cancelNote(worker, messageId);
    worker.getCounter().write(CommitCounter.LOST);
    worker.getCounter().writeRecords(new byte[0]);
    NoteFixture.restoreAndBoot(worker, snapshot);

    assertThat(TestApp.getOutboxEntry(worker, messageId).state()).isEqualTo(OutboxState.SAVED);
    network.runSessions(worker, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("wrong");
    assertThat(TestApp.getOutboxEntry(worker, messageId).state()).isEqualTo(OutboxState.DELIVERED);
  }
}
