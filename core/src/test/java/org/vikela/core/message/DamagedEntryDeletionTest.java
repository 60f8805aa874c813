package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestInbox;

/** A member deletes the gap that stands for her damaged copy of a note. */
class DamagedEntryDeletionTest extends FacilityFixture {
  private final TestInbox inbox = new TestInbox(dayNurse);

  @BeforeEach
  void damageNote() {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse, worker);
    loseInboxContent();
  }

  private void loseInboxContent() {
    List<byte[]> keys = new ArrayList<>();
    dayNurse.getStore().scan(MessageTables.INBOX_CONTENT, (key, row) -> keys.add(key));
    keys.forEach(key -> dayNurse.getStore().loseRow(MessageTables.INBOX_CONTENT, key));
    dayNurse.boot();
  }

  @Test
  void deletionLeavesTheNoteOfAColleague() {
    inbox.deleteEntry(1);

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void retriedDeletionLeavesTheNoteOfAColleague() {
    inbox.deleteEntry(1);
    dayNurse.boot();
    inbox.deleteEntry(1);

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void deletionAfterARepairIsRejected() {
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    network.runSessions(dayNurse, nightNurse);
    assertThat(readEntries(dayNurse)).containsExactly("DAMAGED 1-1", "referral");

    assertThatThrownBy(() -> inbox.deleteEntry(1)).hasMessageContaining("repaired as entry 2");

    assertThat(readEntries(dayNurse)).contains("referral");
    inbox.deleteEntry(2);
    inbox.deleteEntry(1);
    network.runSessions(dayNurse, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void locallyDeletedEntryDoesNotConfirmReplication() {
    long messageId = deleteUnreplicatedNote();

    network.runSessions(worker, nightNurse, dayNurse, worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral", "second referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    addMember(newNurse);
    network.runSessions(newNurse, nightNurse, newNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void sharedDeletionAfterALocalDeletionConfirmsReplication() {
    long messageId = deleteUnreplicatedNote();
    network.runSessions(worker, nightNurse, dayNurse);

    new TestInbox(nightNurse).deleteEntry(2);
    network.runSessions(nightNurse, dayNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  @ExpectedToFail(message = "DELETED 1-1")
  void deletionAfterARepairInPlaceLeavesTheNoteOfAColleague() {
    assertThat(readEntries(dayNurse)).containsExactly("DAMAGED 1-1");
    network.runSessions(dayNurse, nightNurse);

    try {
      inbox.deleteEntry(1);
    } catch (RequestRejectedException e) {
      assertThat(e).hasMessageContaining("repaired");
    }
    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  @ExpectedToFail(message = "DELETED 1-1")
  void forwarderGetsTheNoteThatAColleagueKeepsAfterADeletion() {
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    inbox.deleteEntry(1);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readEntries(dayNurse)).contains("referral");
  }

  /** Returns the id of a note that only {@code dayNurse} received, and deleted after damage. */
  private long deleteUnreplicatedNote() {
    long messageId = sendNote("second referral");
    network.runSessions(worker, dayNurse);
    loseInboxContent();
    inbox.deleteEntry(2);
    return messageId;
  }
}
