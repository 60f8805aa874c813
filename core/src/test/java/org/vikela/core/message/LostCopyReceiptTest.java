package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestInbox;

/** A member signs for no note or attachment that damage or a local deletion has removed. */
class LostCopyReceiptTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 20_000);

  @Test
  void soleMemberRepairsADamagedNoteBeforeSheSigns() {
    long messageId = damageNoteOfSoleMember();

    network.runSessions(worker, dayNurse, worker);

    assertThat(readEntries(dayNurse)).contains("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void memberRepairsHerOwnNoteFromItsPendingCopy() {
    sendNote(dayNurse, "handover", Priority.ROUTINE, Micros.DAY);

    loseInboxContent(dayNurse);
    network.runFor(Micros.SECOND);

    assertThat(readEntries(dayNurse)).containsExactly("handover");
  }

  @Test
  void soleMemberDoesNotSignForADeletedDamagedNote() {
    long messageId = damageNoteOfSoleMember();
    new TestInbox(dayNurse).deleteEntry(1);

    network.runSessions(worker, dayNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localDeletionIsNoSecondCopyOfAPhoto(boolean deleterHadPhoto) {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    dayNurse.getStore().setMaxFreeBytes(8 << 20);
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(worker, dayNurse, nightNurse, dayNurse);
    dayNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    nightNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    if (deleterHadPhoto) {
      network.runSessions(worker, nightNurse);
    }
    loseInboxContent(nightNurse);
    new TestInbox(nightNurse).deleteEntry(1);

    network.runSessions(worker, dayNurse, nightNurse, dayNurse, worker, nightNurse);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  private long damageNoteOfSoleMember() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    removeMember(nightNurse, worker, dayNurse);
    loseInboxContent(dayNurse);
    return messageId;
  }
}
