package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** The fragments of one attachment reach different members of a facility. */
class SplitAttachmentTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveredAttachmentHasBeenWholeAtTheFacility(boolean wiped) {
    long messageId = sendPartOfPhoto();
    if (wiped) {
      wipeDevice(dayNurse);
    }

    network.runSessions(worker, carrier, nightNurse, carrier, worker);
    worker.boot();

    assertPhotoIncomplete(nightNurse);
    assertThat(getSentPhoto(messageId).state())
        .as("a photo that the facility has never had whole")
        .isEqualTo(AttachmentState.SAVED);
  }

  @Test
  void splitAttachmentIsDeliveredOnceItsMembersHaveMet() {
    long messageId = sendPartOfPhoto();

    network.runSessions(worker, carrier, nightNurse, dayNurse, carrier, worker);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.DELIVERED);
  }

  @Test
  void splitAttachmentOfARevokedSenderIsUnconfirmed() {
    long messageId = sendPartOfPhoto();
    network.runSessions(worker, carrier, nightNurse, carrier, worker);
    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.SAVED);

    authority.revokeDevice(worker, worker);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.EXPIRED_UNCONFIRMED);
  }

  @Test
  void splitAttachmentOfADeletedNoteExpires() {
    long messageId = sendPartOfPhoto();
    network.runSessions(worker, carrier, nightNurse, carrier, worker);
    new TestInbox(dayNurse).deleteEntry(1);

    network.runSessions(dayNurse, nightNurse, worker, dayNurse);
    network.runFor(4 * Micros.DAY);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.EXPIRED_UNCONFIRMED);
  }

  @Test
  void attachmentThatIsSplitBetweenTwoDisksOfTheOnlyMemberIsNotDelivered() {
    removeMember(nightNurse, worker, dayNurse);
    long messageId = sendPartOfPhoto();
    wipeDevice(dayNurse);

    network.runSessions(worker, dayNurse, worker);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.SAVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carrierReturnsTheCompletionReceiptOfOneMember(boolean onlyMember) {
    if (onlyMember) {
      removeMember(nightNurse, worker, carrier, dayNurse);
    }
    long messageId = sendPhoto();

    network.runSessions(worker, carrier, dayNurse);
    network.runSessions(carrier, worker);
    worker.boot();

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.DELIVERED);
    assertThat(getSentPhoto(messageId).transferredBytes()).isEqualTo(900_000);
  }

  @Test
  void completionReceiptSurvivesItsMembersRestart() {
    long messageId = sendPhoto();
    network.runSessions(worker, carrier, dayNurse);
    dayNurse.boot();

    network.runSessions(worker, dayNurse);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.DELIVERED);
  }

  @Test
  void restoredSenderGetsTheCompletionReceiptAgain() {
    long messageId = sendPhoto();
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    network.runSessions(worker, dayNurse, worker);
    NoteFixture.restoreAndBoot(worker, snapshot);

    network.runSessions(worker, dayNurse);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.DELIVERED);
  }

  /** A store of release 0.4.0 has no completion receipt, and no checkpoint of its own member. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachmentFromBeforeAnUpgradeIsDelivered(boolean onlyMember) {
    if (onlyMember) {
      removeMember(nightNurse, worker, carrier, dayNurse);
    }
    long messageId = sendPhoto();
    network.runSessions(worker, carrier, dayNurse);
    dayNurse.call(
        services -> {
          Transaction transaction = Internals.getKernel(services).getTransaction();
          for (Table table :
              List.of(new Table(52, "completion_receipt"), MessageTables.SYNC_CHECKPOINT)) {
            transaction.getCommitted().scan(table, (key, row) -> transaction.delete(table, key));
          }
          return services;
        });
    dayNurse.boot();
    dayNurse.boot();

    network.runSessions(worker, dayNurse);

    assertThat(getSentPhoto(messageId).state()).isEqualTo(AttachmentState.DELIVERED);
  }

  private long sendPhoto() {
    return TestAttachments.sendReferral(
        worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 900_000));
  }

  private long sendPartOfPhoto() {
    long messageId = sendPhoto();
    network.getRadio().openLink(worker, dayNurse);
    network.runUntil(() -> getSentPhoto(messageId).transferredBytes() > 0, Micros.HOUR);
    network.getRadio().endContact(worker, dayNurse);
    network.runUntilLinksClose();
    assertPhotoIncomplete(dayNurse);
    return messageId;
  }

  private AttachmentList.Item getSentPhoto(long messageId) {
    return TestAttachments.listSent(worker, messageId).items().get(0);
  }

  private static void assertPhotoIncomplete(TestDevice member) {
    assertThat(TestAttachments.listReceived(member))
        .noneMatch(photo -> photo.state() == AttachmentState.COMPLETE);
  }
}
