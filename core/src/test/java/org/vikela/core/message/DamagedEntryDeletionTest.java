package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestInbox;

/** A member deletes the gap that stands for her damaged copy of a note. */
class DamagedEntryDeletionTest extends FacilityFixture {
  private final TestInbox inbox = new TestInbox(dayNurse);

  @BeforeEach
  void damageNote() {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse, worker);
    loseInboxContent(dayNurse);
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
  void deletionByTheOldIndexAfterARepairAndAnAcceptanceIsRejected() {
    authority.revokeDevice(worker);
    sendNote("second referral");
    network.runSessions(worker, dayNurse, nightNurse);
    authority.pushRoster(dayNurse, nightNurse);
    inbox.runAction(notes -> notes.recordWithheldListing(2));
    loseInboxContent(dayNurse);
    network.runSessions(dayNurse, nightNurse);
    inbox.runAction(notes -> notes.acceptEntry(2));

    assertThatThrownBy(() -> inbox.deleteEntry(2))
        .isInstanceOfSatisfying(
            RequestRejectedException.class,
            rejection -> assertThat(rejection.getCode()).isEqualTo("entry_repaired"));

    network.runSessions(dayNurse, nightNurse);
    assertThat(readEntries(nightNurse)).contains("second referral");
    inbox.deleteEntry(3);
    assertThat(readEntries(dayNurse)).doesNotContain("second referral");
  }

  @Test
  void forwarderGetsTheNoteThatAColleagueKeepsAfterADeletion() {
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    assertDeletionAwaitsRepair(1);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readEntries(dayNurse)).contains("referral");
  }

  @Test
  void forwarderGetsTheNoteThatAColleagueKeepsAfterTheRetentionPeriod() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse, nightNurse);
    inbox.runAction(notes -> notes.registerForwarder("records", 1));
    inbox.markEntries(TestInbox.READ, 1);
    network.runFor(Micros.DAY);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readEntries(dayNurse)).contains("referral");
  }

  @Test
  void forwarderGetsTheNoteThatOnlyItsSenderKeepsAfterADeletion() {
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    sendNote("second referral");
    network.runSessions(worker, dayNurse);
    loseInboxContent(dayNurse);
    network.runSessions(dayNurse, nightNurse);
    assertDeletionAwaitsRepair(2);

    network.runSessions(worker, nightNurse, dayNurse);

    assertThat(readEntries(dayNurse)).contains("second referral");
  }

  @Test
  void entryIsDeletableOnceNoMemberHasOfferedACopy() {
    addMember(newNurse);
    authority.pushRoster(dayNurse, nightNurse);
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    loseInboxContent(nightNurse);
    // dayNurse knows of no second copy, so the sessions must also follow the grace period.
    network.runFor(11 * Micros.DAY);
    network.runSessions(dayNurse, nightNurse);
    assertDeletionAwaitsRepair(1);
    network.runSessions(dayNurse, newNurse);
    inbox.markEntries(TestInbox.READ, 1);
    dayNurse.boot();

    inbox.deleteEntry(1);

    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void entryOfTheOnlyMemberIsDeletableAtOnce() {
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    removeMember(nightNurse, dayNurse);

    inbox.deleteEntry(1);

    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  private void assertDeletionAwaitsRepair(long index) {
    assertThatThrownBy(() -> inbox.deleteEntry(index))
        .isInstanceOfSatisfying(
            RequestRejectedException.class,
            rejection -> assertThat(rejection.getCode()).isEqualTo("repair_pending"));
  }

  /** Returns the id of a note that only {@code dayNurse} received, and deleted after damage. */
  private long deleteUnreplicatedNote() {
    long messageId = sendNote("second referral");
    network.runSessions(worker, dayNurse);
    loseInboxContent(dayNurse);
    inbox.deleteEntry(2);
    return messageId;
  }
}
