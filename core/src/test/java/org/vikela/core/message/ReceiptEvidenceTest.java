package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/** What a receipt, or its absence, proves to each end. */
class ReceiptEvidenceTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 3_000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredNoteHasAGapAfterTheLossOfTheMemberWhoListedIt(boolean expiresAfterSuccessor) {
    sendNote(worker, "expires", Priority.URGENT, Micros.HOUR);
    if (expiresAfterSuccessor) {
      sendNote("second");
    }
    network.runFor(2 * Micros.HOUR);
    sendNote("later");
    network.runSessions(worker, dayNurse);
    wipeDevice(dayNurse);

    network.runSessions(nightNurse, worker, nightNurse, dayNurse, worker);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(readEntries(member)).containsOnlyOnce("GAP 1-1");
    }
  }

  @Test
  void lateReceiptKeepsItsNoteFromBecomingAGap() {
    long lateId = sendNote(worker, "shown in time", Priority.URGENT, Micros.HOUR);
    network.runSessions(worker, carrier, dayNurse);
    network.runFor(3 * Micros.HOUR);
    assertThat(TestApp.getState(worker, lateId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
    network.runSessions(carrier, worker);
    sendNote("later");

    network.runSessions(worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 1-1", "later");
  }

  @Test
  void unseenNoteIsOverdueIfItsSecondReceiptOvertakesTheFirst() {
    long messageId =
        worker
            .call(
                services ->
                    services.messages().send(NoteRequest.of(CLINIC, new byte[1], Priority.URGENT)))
            .messageId();
    network.runSessions(worker, carrier, dayNurse, nightNurse);

    network.runSessions(nightNurse, secondCarrier, worker);
    network.runFor(25 * Micros.HOUR);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(TestApp.getOutboxEntry(worker, messageId).overdue()).isTrue();
  }

  @Test
  void replacedHandsetCallsOnlyANoteThatNeverLeftUndeliverable() {
    long carriedId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, carrier, dayNurse);
    long keptId = sendNote("never left");

    authority.enrollReplacement(worker);
    authority.pushRoster(worker);

    assertThat(TestApp.getState(worker, carriedId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
    assertThat(TestAttachments.listSent(worker, carriedId).items())
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.EXPIRED_UNCONFIRMED);
    assertThat(TestApp.getState(worker, keptId)).isEqualTo(OutboxState.UNDELIVERABLE);
    for (long id : List.of(carriedId, keptId)) {
      assertThat(TestApp.getOutboxEntry(worker, id).reason())
          .isEqualTo(UndeliverableReason.SENDER_REVOKED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceWhoseOnlyWitnessIsWipedFencesOnTheNextNote(boolean senderRestarts) {
    Runnable restorer = NoteFixture.backUpWithCounter(newNurse);
    long lostId = TestApp.sendNote(worker, newNurse, "lost in the restore");
    network.runSessions(worker, carrier, newNurse, carrier, worker);
    assertThat(TestApp.getState(worker, lostId)).isEqualTo(OutboxState.DELIVERED);
    restorer.run();
    wipeDevice(carrier);
    if (senderRestarts) {
      worker.boot();
    }
    long nextId = TestApp.sendNote(worker, newNurse, "next");

    network.runSessions(
        worker, secondCarrier, newNurse, secondCarrier, newNurse, secondCarrier, worker);

    assertThat(TestApp.getOutboxEntry(worker, nextId).reason())
        .isEqualTo(UndeliverableReason.DESTINATION_RESET);
    OutboxEntry lost = TestApp.getOutboxEntry(worker, lostId);
    assertThat(worker.<Boolean>read(services -> services.messages().isLossSuspected(lost)))
        .isTrue();
  }
}
