package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestInbox;

class RejoinedMemberTest extends FacilityFixture {
  @Test
  void senderIsWarnedIfAFormerMemberDeletedTheOnlyCopy() {
    assertDeletionOfTheOnlyCopyWarns(false);
  }

  @Test
  void senderIsWarnedIfAFormerSoleMemberDeletedTheOnlyCopy() {
    assertDeletionOfTheOnlyCopyWarns(true);
  }

  private void assertDeletionOfTheOnlyCopyWarns(boolean soleMember) {
    if (soleMember) {
      removeMember(nightNurse, worker, dayNurse, nightNurse);
    }
    long messageId = sendNote(worker, "referral", Priority.URGENT, Micros.DAY);
    network.runSessions(worker, dayNurse);
    network.runFor(3 * Micros.DAY);
    if (soleMember) {
      addMember(nightNurse);
    }
    removeMember(dayNurse, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    addMember(dayNurse);
    authority.pushRoster(worker, nightNurse);

    network.runSessions(worker, nightNurse, dayNurse, worker, nightNurse, dayNurse, worker);
    network.runFor(4 * Micros.DAY);

    assertThat(readEntries(nightNurse)).doesNotContain("referral");
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    assertThat(worker.<Boolean>read(services -> services.messages().isLossSuspected(entry)))
        .as("loss suspected")
        .isTrue();
  }

  @Test
  void colleagueLearnsOfACorrectionThatAFormerMemberDeleted() {
    long originalId = sendNote("referral");
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[1], Priority.URGENT).withCorrectedIds(List.of(originalId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse);
    removeMember(dayNurse, dayNurse);
    new TestInbox(dayNurse).deleteEntry(2);
    addMember(dayNurse);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(TestApp.getMessage(nightNurse, originalId).missingCorrectionId())
        .isEqualTo(correctionId);
    // Each warns that the referral is replaced, and only the colleague can still get the text.
    assertThat(TestApp.getMessage(dayNurse, originalId).correctionId()).isEqualTo(correctionId);

    network.runSessions(worker, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, originalId).missingCorrectionId()).isNull();
    assertThat(TestApp.getMessage(nightNurse, originalId).correctionId()).isEqualTo(correctionId);
  }

  @Test
  void noteThatAFormerMemberDeletedStaysDeletedAndIsNoSecondCopy() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    removeMember(dayNurse, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    addMember(dayNurse);
    authority.pushRoster(worker, nightNurse);

    network.runSessions(worker, nightNurse, dayNurse, worker, nightNurse, dayNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
    assertThat(readEntries(nightNurse)).containsExactly("referral");

    addMember(newNurse);
    network.runSessions(newNurse, nightNurse, newNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }
}
