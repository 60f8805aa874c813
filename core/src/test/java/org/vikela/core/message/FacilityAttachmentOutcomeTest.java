package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** The states of a facility note's attachment that is separated from its text. */
class FacilityAttachmentOutcomeTest extends FacilityFixture {
  @Test
  void attachmentOfADeletedFacilityNoteIsNotDelivered() {
    long messageId = sendReferral();
    copyTextOnly(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);

    network.runSessions(worker, dayNurse, nightNurse, worker, nightNurse, dayNurse, worker);
    network.runFor(4 * Micros.DAY);

    assertThat(getSentState(messageId)).isEqualTo(AttachmentState.EXPIRED_UNCONFIRMED);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  /** Until its expiry, an attachment that no member has keeps the note pending. */
  @Test
  void noteThatIsConfirmedAtItsExpiryLeavesNoFragment() {
    long messageId = sendReferral();
    copyTextOnly(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);

    network.runSessions(worker, dayNurse, nightNurse, worker, nightNurse, dayNurse, worker);
    network.runFor(4 * Micros.DAY);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(TestApp.getStatistics(worker).storedBytes()).as("the sender's copies").isZero();
  }

  @Test
  void attachmentThatWasWholeAtItsDeletionIsConfirmed() {
    long messageId = sendReferral();
    network.runSessions(worker, carrier, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    dayNurse.boot();

    network.runSessions(dayNurse, nightNurse, worker);

    assertThat(getSentState(messageId)).isEqualTo(AttachmentState.DELIVERED);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void tombstoneIsTheSecondCopyOfAnAttachmentThatAColleagueHas() {
    long messageId = sendReferral();
    copyTextOnly(worker, nightNurse);
    new TestInbox(nightNurse).deleteEntry(1);

    network.runSessions(nightNurse, worker, dayNurse, nightNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
  }

  @Test
  void refusedAttachmentDoesNotDelayTheConfirmationOfARetractedNote() {
    long messageId = sendReferral();
    copyTextOnly(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    TestApp.retractNote(worker, messageId, "wrong patient");

    network.runSessions(worker, dayNurse, nightNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40, 400})
  void attachmentIsMissingAfterItsLifetimeAndStillArrivesAtAnyAge(int absenceDays) {
    sendReferral();
    network.runSessions(worker, dayNurse);
    copyTextOnly(dayNurse, nightNurse);
    nightNurse.boot();
    assertThat(getReceivedState(nightNurse)).isEqualTo(AttachmentState.PENDING);
    network.runFor(absenceDays * Micros.DAY);
    assertThat(getReceivedState(nightNurse)).isEqualTo(AttachmentState.MISSING);

    network.runSessions(dayNurse, nightNurse);

    assertThat(getReceivedState(nightNurse)).isEqualTo(AttachmentState.COMPLETE);
  }

  @Test
  void retentionCountsFromWhenAColleagueCanLastHaveGotAMissingAttachment() {
    authority.getAuthority().setSettings(new ProgramSettings(2 * Micros.DAY / Micros.SECOND));
    authority.pushRoster(nightNurse);
    sendReferral();
    network.runSessions(worker, dayNurse);
    copyTextOnly(dayNurse, nightNurse);
    nightNurse.call(
        services ->
            services
                .messages()
                .getInbox()
                .markEntry(1, new InboxMarks.Update(true, null, null, null)));

    network.runFor(7 * Micros.DAY);
    assertThat(getReceivedState(nightNurse)).isEqualTo(AttachmentState.MISSING);

    network.runFor(2 * Micros.DAY);
    assertThat(TestApp.readInbox(nightNurse).get(0).message()).isNull();
  }

  @Test
  void damagedSealedFormsAreRebuiltForTheSecondMember() {
    long messageId = sendReferral();
    network.runSessions(worker, dayNurse);
    List<byte[]> keys = new ArrayList<>();
    worker.getStore().scan(MessageTables.SEALED_NOTE, (key, row) -> keys.add(key));
    keys.forEach(key -> worker.getStore().loseRow(MessageTables.SEALED_NOTE, key));
    worker.boot();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    network.runSessions(dayNurse, worker, nightNurse);

    assertThat(getReceivedState(nightNurse)).isEqualTo(AttachmentState.COMPLETE);
    network.runSessions(nightNurse, dayNurse, worker);
    assertThat(readEntries(nightNurse)).hasSize(1).isEqualTo(readEntries(dayNurse));
    assertThat(getSentState(messageId)).isEqualTo(AttachmentState.DELIVERED);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void lateFirstReceiptOfAnAttachmentLeavesItsNoteConfirmed() {
    long messageId = sendReferral();
    network.runSessions(worker, carrier);
    copyTextOnly(worker, dayNurse);
    network.runSessions(dayNurse, nightNurse);
    copyTextOnly(worker, nightNurse);
    network.runSessions(carrier, dayNurse);
    network.runFor(4 * Micros.DAY);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);

    network.runSessions(dayNurse, worker);
    worker.boot();

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(getSentState(messageId)).isEqualTo(AttachmentState.EXPIRED_UNCONFIRMED);
    network.runSessions(dayNurse, nightNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(getSentState(messageId)).isEqualTo(AttachmentState.DELIVERED);
  }

  private long sendReferral() {
    return TestAttachments.sendReferral(
        worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 100));
  }

  /** A {@code member} that is short of flash takes the note, and refuses its fragments. */
  private void copyTextOnly(TestDevice giver, TestDevice member) {
    member.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(giver, member);
    member.getStore().setMaxFreeBytes(Long.MAX_VALUE);
  }

  private AttachmentState getSentState(long messageId) {
    return TestAttachments.listSent(worker, messageId).items().get(0).state();
  }

  private static AttachmentState getReceivedState(TestDevice member) {
    return TestAttachments.listReceived(member).get(0).state();
  }
}
