package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

class KnownSendingIssuesTest extends FacilityFixture {
  @Test
  @ExpectedToFail(message = "the earlier state of an attachment that arrived")
  void attachmentOfAColleagueWhoReturnsAfterThirtyDaysWasNeverExpired() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 100));
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(nightNurse, worker, dayNurse);
    nightNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runFor(34 * Micros.DAY);
    AttachmentState earlierState = TestAttachments.listReceived(nightNurse).get(0).state();

    network.runSessions(dayNurse, nightNurse);

    assertThat(TestAttachments.listReceived(nightNurse).get(0).state())
        .isEqualTo(AttachmentState.COMPLETE);
    assertThat(earlierState)
        .as("the earlier state of an attachment that arrived")
        .isNotEqualTo(AttachmentState.EXPIRED);
  }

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
