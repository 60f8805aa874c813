package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member is restored from a backup with a held-back note. */
class RestoredMemberTest extends FacilityFixture {
  @Test
  void heldBackNoteOfAWipedSenderSurvivesTheMembersRestore() {
    MemoryStore backup = backUpWithHeldBackNote();
    wipeDevice(worker);
    network.runFor(10 * Micros.DAY);

    NoteFixture.restoreAndBoot(dayNurse, backup);
    network.runSessions(worker, dayNurse, nightNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(readEntries(dayNurse)).as("the last copy of the note").contains("second");
    assertThat(listKinds(dayNurse))
        .containsExactly(InboxEntry.Kind.GAP, InboxEntry.Kind.QUARANTINED);
    dayNurse.call(services -> services.messages().getInbox().acceptEntry(2));
    network.runSessions(dayNurse, nightNurse);
    assertThat(listKinds(nightNurse)).containsExactly(InboxEntry.Kind.GAP, InboxEntry.Kind.MESSAGE);
  }

  @Test
  void restoreQuarantinesAHeldBackNoteThatWasRetractedSince() {
    MemoryStore backup = backUpWithHeldBackNote();
    long messageId = Inbox.readHeldBackIds(backup).get(0);
    TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, dayNurse);
    assertThat(readEntries(dayNurse)).containsExactly("first", "second", "wrong patient");
    wipeDevice(worker);
    network.runFor(10 * Micros.DAY);

    NoteFixture.restoreAndBoot(dayNurse, backup);
    network.runSessions(worker, dayNurse, nightNurse);
    network.runFor(10 * Micros.DAY);
    network.runSessions(dayNurse, nightNurse);

    assertThat(listKinds(dayNurse))
        .containsExactly(InboxEntry.Kind.GAP, InboxEntry.Kind.QUARANTINED);
    assertThat(listKinds(nightNurse))
        .containsExactly(InboxEntry.Kind.GAP, InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void copyFromTheSenderReplacesTheRestoredNote() {
    restoreWithHeldBackNote();

    network.runSessions(worker, dayNurse);
    dayNurse.boot();
    network.runFor(10 * Micros.DAY);

    assertThat(readEntries(dayNurse)).containsExactly("first", "second");
    assertThat(listKinds(dayNurse)).containsOnly(InboxEntry.Kind.MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryOfAColleagueReplacesTheRestoredNote(boolean deleted) {
    restoreWithHeldBackNote();
    network.runSessions(worker, nightNurse);
    if (deleted) {
      nightNurse.call(services -> services.messages().getInbox().deleteEntry(2));
    }

    network.runSessions(nightNurse, dayNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(listKinds(dayNurse))
        .containsExactly(
            InboxEntry.Kind.MESSAGE, deleted ? InboxEntry.Kind.DELETED : InboxEntry.Kind.MESSAGE);
    assertThat(countContents(dayNurse)).isEqualTo(deleted ? 1 : 2);
  }

  @Test
  void expiredNoteOfAnOldBackupWaitsForAColleague() {
    MemoryStore backup = backUpWithHeldBackNote();
    network.runSessions(worker, dayNurse, nightNurse);
    network.runFor(10 * Micros.DAY);
    dayNurse.restoreDisk(backup);
    dayNurse.restartProcess();
    network.runFor(Micros.DAY);

    network.runSessions(nightNurse, dayNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(listKinds(dayNurse))
        .containsExactly(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.MESSAGE);
  }

  @Test
  void validCopyOfAColleagueEndsTheQuarantineOfARestoredNote() {
    restoreWithHeldBackNote();
    network.runSessions(worker, nightNurse);
    network.runFor(10 * Micros.DAY);
    dayNurse.boot();
    assertThat(listKinds(dayNurse)).endsWith(InboxEntry.Kind.QUARANTINED);

    network.runSessions(nightNurse, dayNurse);
    dayNurse.boot();
    network.runSessions(nightNurse, dayNurse);

    assertThat(TestApp.readInbox(dayNurse))
        .filteredOn(entry -> entry.sequence() == 2)
        .extracting(InboxEntry::kind)
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
    assertThat(listKinds(nightNurse))
        .containsExactly(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.MESSAGE);
  }

  @Test
  void restoredNoteOfARevokedSenderStaysQuarantined() {
    restoreWithHeldBackNote();
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    network.runSessions(worker, nightNurse);
    network.runFor(10 * Micros.DAY);
    authority.pushRoster(dayNurse);

    network.runSessions(nightNurse, dayNurse);

    assertThat(listKinds(nightNurse)).endsWith(InboxEntry.Kind.QUARANTINED);
    assertThat(TestApp.readInbox(dayNurse))
        .filteredOn(entry -> entry.sequence() == 2)
        .extracting(InboxEntry::kind)
        .containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredCorrectionIsDisputedUntilAPersonDecides(boolean accepted) {
    long originalId = sendNote("original");
    network.runSessions(worker, dayNurse);
    sendNote("missing");
    discardSpareTokens(copy -> copy.getSequence() == 2);
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, 3 * Micros.DAY, "", null)
            .withCorrectedIds(List.of(originalId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, carrier, dayNurse);
    fenceDevice(dayNurse);
    network.runFor(10 * Micros.DAY);
    assertThat(listKinds(dayNurse)).endsWith(InboxEntry.Kind.QUARANTINED);
    assertThat(TestApp.getMessage(dayNurse, originalId).correctionId()).isNull();
    assertThat(TestApp.getMessage(dayNurse, originalId).disputedCorrectionId())
        .isEqualTo(correctionId);

    new TestInbox(dayNurse)
        .runAction(accepted ? inbox -> inbox.acceptEntry(3) : inbox -> inbox.rejectEntry(3));

    InboxEntry.Message original = TestApp.getMessage(dayNurse, originalId);
    assertThat(original.correctionId()).isEqualTo(accepted ? correctionId : null);
    assertThat(original.disputedCorrectionId()).isNull();
  }

  @Test
  void secondRestoreRestartsTheGracePeriod() {
    dayNurse.restoreDisk(backUpWithHeldBackNote());
    fenceDevice(dayNurse);
    MemoryStore secondBackup = dayNurse.getStore().takeSnapshot();
    network.runSessions(worker, nightNurse, dayNurse);
    network.runFor(10 * Micros.DAY);
    dayNurse.restoreDisk(secondBackup);
    dayNurse.restartProcess();
    network.runFor(Micros.DAY);

    network.runSessions(nightNurse, dayNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(listKinds(dayNurse))
        .containsExactly(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.MESSAGE);
  }

  @Test
  void restoredNoteSurvivesARestartAndASecondRestore() {
    restoreWithHeldBackNote();
    dayNurse.boot();
    fenceDevice(dayNurse);

    network.runFor(6 * Micros.DAY);
    assertThat(listKinds(dayNurse)).isEmpty();
    network.runFor(2 * Micros.DAY);

    assertThat(listKinds(dayNurse))
        .containsExactly(InboxEntry.Kind.GAP, InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void restoredNoteReplacesTheGapThatItsSuccessorReleased() {
    sendNote(worker, "first", Priority.ROUTINE, Micros.DAY);
    discardSpareTokens(copy -> true);
    sendNote(worker, "second", Priority.ROUTINE, Micros.DAY);
    network.runSessions(worker, carrier, dayNurse);
    network.runFor(Micros.HOUR);
    fenceDevice(dayNurse);
    discardSpareTokens(copy -> copy.getSequence() == 2);
    sendNote("third");
    network.runSessions(worker, secondCarrier, dayNurse);

    network.runFor(3 * Micros.DAY);

    assertThat(readEntries(dayNurse)).containsExactly("GAP 1-1", "GAP 2-2", "third", "second+");
    assertThat(listKinds(dayNurse)).endsWith(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void photoOfARestoredNoteOutlivesALongWaitForItsPredecessor() {
    sendNote(worker, "first", Priority.ROUTINE, 35 * Micros.DAY);
    discardSpareTokens(copy -> true);
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, Micros.DAY, "", null)
            .withAttachments(List.of(TestAttachments.createPhoto("wound.jpg", 20_000)));
    worker.call(services -> services.messages().send(request));
    network.runSessions(worker, carrier, dayNurse);
    fenceDevice(dayNurse);

    network.runFor(36 * Micros.DAY);

    InboxEntry accepted = dayNurse.call(services -> services.messages().getInbox().acceptEntry(2));
    AttachmentList attachments =
        dayNurse.read(services -> services.messages().getAttachments().listReceived(accepted));
    assertThat(attachments.items())
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.COMPLETE);
  }

  @Test
  void removedMemberErasesTheRestoredNote() {
    restoreWithHeldBackNote();
    assertThat(countContents(dayNurse)).isEqualTo(1);

    removeMember(dayNurse, dayNurse);
    network.runFor(Micros.MINUTE);

    assertThat(countContents(dayNurse)).isZero();
    network.runFor(10 * Micros.DAY);
    assertThat(listKinds(dayNurse)).isEmpty();
  }

  @Test
  void fenceKeepsAHeldBackPersonalNote() {
    holdBackPersonalNote();

    fenceDevice(dayNurse);

    assertThat(countContents(dayNurse)).as("held-back notes after the fence").isOne();
    assertThat(listKinds(dayNurse)).containsExactly(InboxEntry.Kind.QUARANTINED);
    assertThat(dayNurse.call(services -> services.messages().getInbox().acceptEntry(1)).kind())
        .isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  private void holdBackPersonalNote() {
    TestApp.sendNote(worker, dayNurse, "first");
    discardSpareTokens(copy -> true);
    TestApp.sendNote(worker, dayNurse, "second");
    network.runSessions(worker, carrier, dayNurse);
  }

  private static List<InboxEntry.Kind> listKinds(TestDevice member) {
    return TestApp.readInbox(member).stream().map(InboxEntry::kind).toList();
  }

  private static int countContents(TestDevice member) {
    List<byte[]> keys = new ArrayList<>();
    member.getStore().scan(MessageTables.INBOX_CONTENT, (key, row) -> keys.add(key));
    return keys.size();
  }

  private static void fenceDevice(TestDevice device) {
    device.getCounter().write(CommitCounter.LOST);
    device.boot();
  }

  private void restoreWithHeldBackNote() {
    backUpWithHeldBackNote();
    fenceDevice(dayNurse);
    assertThat(Inbox.readHeldBackIds(dayNurse.getStore())).isEmpty();
  }

  private MemoryStore backUpWithHeldBackNote() {
    sendNote("first");
    discardSpareTokens(copy -> true);
    sendNote(worker, "second", Priority.URGENT, 3 * Micros.DAY);
    network.runSessions(worker, carrier, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    assertThat(Inbox.readHeldBackIds(backup)).hasSize(1);
    return backup;
  }
}
