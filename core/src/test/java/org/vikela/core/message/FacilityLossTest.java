package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.getStatistics;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

/** What survives the loss of a member, and what its senders are told. */
class FacilityLossTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 20_000);

  @Test
  void carrierReplacesAnAttachmentOfANoteThatTwoMembersHave() {
    long messageId = deliverPhotoToOneMember();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    wipeDevice(dayNurse);

    network.runSessions(carrier, nightNurse);
    assertPhotoReceived(nightNurse);
    network.runSessions(nightNurse, dayNurse, carrier, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(getStatistics(carrier).storedBytes()).isZero();
    assertThat(getStatistics(worker).storedBytes()).isZero();
  }

  @Test
  void attachmentOnOneMemberLeavesItsNoteUnconfirmed() {
    long messageId = deliverPhotoToOneMember();
    network.runFor(4 * Micros.DAY);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);

    network.runSessions(dayNurse, nightNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void lateSecondReceiptBecomesAWarningAfterAnotherLifetime() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    network.runFor(5 * Micros.DAY);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
    assertThat(listWarnedIds()).isEmpty();

    network.runFor(Micros.DAY + Micros.HOUR);
    assertThat(listWarnedIds()).containsExactly(messageId);
  }

  @Test
  void noteThatOnlyARevokedMemberHadWarnsUntilAColleagueHasIt() {
    addMember(newNurse);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, carrier, dayNurse, carrier, worker);
    removeMember(newNurse, worker);
    assertThat(listWarnedIds()).isEmpty();

    authority.revokeDevice(dayNurse, worker);
    assertThat(listWarnedIds()).containsExactly(messageId);

    network.runSessions(worker, nightNurse);
    assertThat(listWarnedIds()).isEmpty();
  }

  @Test
  void wipeThatAnotherVillagerHearsOfWarnsBeforeAndAfterExpiry() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    wipeDevice(dayNurse);
    TestAttachments.sendReferral(carrier, CLINIC);
    network.runSessions(carrier, dayNurse, carrier, worker);
    assertThat(listWarnedIds()).containsExactly(messageId);

    network.runFor(3 * Micros.DAY + Micros.HOUR);
    worker.boot();
    assertThat(listWarnedIds()).containsExactly(messageId);
  }

  @Test
  void replacementOfAMembersHandsetWarnsAtExpiry() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    authority.replaceHandset(dayNurse);
    authority.pushRoster(worker, nightNurse);
    network.runFor(3 * Micros.DAY - Micros.HOUR);
    worker.boot();
    network.runFor(2 * Micros.HOUR);

    assertThat(listWarnedIds()).containsExactly(messageId);
  }

  @Test
  void removedMembersReceiptLeavesCopiesForTheLastMember() {
    long messageId = sendNote("referral");
    network.runSessions(worker, carrier, dayNurse);
    removeMember(dayNurse, worker, carrier, nightNurse);
    network.runSessions(carrier, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    network.runSessions(worker, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void deletingASentNoteLeavesTheFacilitysAttachment() {
    long messageId = TestAttachments.sendReferral(dayNurse, CLINIC, PHOTO);
    deleteSentNote(dayNurse, messageId);
    network.runSessions(dayNurse, nightNurse);
    assertPhotoReceived(dayNurse);
    assertPhotoReceived(nightNurse);
    assertThat(getStatistics(dayNurse).storedBytes()).isZero();
  }

  @Test
  void senderThatDeletedItsNoteGetsTheAttachmentOnJoining() {
    long messageId = TestAttachments.sendReferral(newNurse, CLINIC, PHOTO);
    network.runSessions(newNurse, dayNurse);
    assertThatThrownBy(() -> deleteSentNote(newNurse, messageId))
        .hasMessageContaining("second member");
    network.runSessions(dayNurse, nightNurse, newNurse);
    deleteSentNote(newNurse, messageId);
    assertThat(MessageInspector.listCopies(newNurse.getStore())).isEmpty();
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse);
    assertPhotoReceived(newNurse);
  }

  @Test
  void memberCopiesOnlyAnAttachmentThatItsSenderSigned() {
    long messageId = deliverPhotoToOneMember();
    Fragment forged =
        Fragment.of(messageId, 3_600, 1, TestAttachments.createPhoto("other.jpg", 100), 0);
    byte[] key =
        new ByteWriter()
            .writeInt(worker.getIndex())
            .writeLong(messageId)
            .writeByte(0)
            .writeByte(0)
            .toByteArray();
    Fragment genuine =
        Fragment.decode(
            new FieldReader(
                Objects.requireNonNull(
                    dayNurse.getStore().get(MessageTables.ATTACHMENT_FRAGMENT, key))));
    MemoryStore edited = dayNurse.getStore().takeSnapshot();
    byte[] row = forged.withSignature(genuine.signature()).encode().toByteArray();
    edited.commit(
        new WriteBatch(
            List.of(new WriteBatch.Write(MessageTables.ATTACHMENT_FRAGMENT, key, row)), List.of()));
    NoteFixture.restoreAndBoot(dayNurse, edited);

    network.runSessions(dayNurse, nightNurse);
    assertThat(TestAttachments.listReceived(nightNurse))
        .map(item -> item.descriptor().name())
        .containsExactly("wound.jpg");
  }

  /** Two members have the text before the photo is added, which only the day nurse gets. */
  private long deliverPhotoToOneMember() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse, nightNurse, worker);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(PHOTO));
          return messageId;
        });
    network.runSessions(worker, carrier, dayNurse, worker);
    return messageId;
  }

  private List<Long> listWarnedIds() {
    return worker.read(services -> services.messages().listOverdue(0, Integer.MAX_VALUE)).stream()
        .map(OutboxEntry::messageId)
        .toList();
  }

  private static void assertPhotoReceived(TestDevice member) {
    assertThat(
            TestAttachments.readContent(member, TestAttachments.listReceived(member).get(0).id()))
        .isEqualTo(PHOTO.getContent());
  }

  private static void deleteSentNote(TestDevice sender, long messageId) {
    sender.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return messageId;
        });
  }
}
