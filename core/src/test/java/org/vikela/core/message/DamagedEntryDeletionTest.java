package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestInbox;

/** A member deletes the gap that stands for her damaged copy of a note. */
class DamagedEntryDeletionTest extends FacilityFixture {
  private final TestInbox inbox = new TestInbox(dayNurse);

  @BeforeEach
  void damageNote() {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse, worker);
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
}
