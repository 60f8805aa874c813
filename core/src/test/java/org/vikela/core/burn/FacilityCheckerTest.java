package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.burn.DoctoredRuns.assertViolation;
import static org.vikela.core.burn.DoctoredRuns.createBatch;
import static org.vikela.core.burn.DoctoredRuns.replaceComponent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Each run has a real fault, and then a doctored result that this fault does not explain. */
class FacilityCheckerTest {
  /** Gives at least four devices, of which the first two are members. */
  private static final long SEED = 3;

  private final FacilityRun run = new FacilityRun(SEED);
  private final World world = run.world;
  private final TestNetwork network = world.network;
  private final TestDevice member = network.getDevice(0);
  private final TestDevice colleague = network.getDevice(1);
  private final TestDevice sender = network.getDevice(3);

  @Test
  void twoHoldersAtDifferentTimesConfirmNoNote() {
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member);
    world.restoreDisk(member, new MemoryStore());
    network.runSessions(sender, colleague);
    assertThat(note.holders).hasSize(2);

    assertReplicationIsWrong(note, Replication.CONFIRMED);
  }

  @Test
  void rosterFromBeforeTheReceiptExplainsNoSingleMember() {
    TestAuthority authority = run.faults.getAuthority();
    authority.getAuthority().removeFacilityMembers("clinic", List.of(colleague.getDeviceId()));
    authority.pushRoster(sender, member);
    assertThat(run.listMembers()).containsExactly(member);
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    authority.getAuthority().addFacilityMembers("clinic", List.of(colleague.getDeviceId()));
    authority.pushRoster(sender, member);
    network.runSessions(sender, member);

    assertReplicationIsWrong(note, Replication.SINGLE_MEMBER);
  }

  @Test
  void restoreExplainsNoLostNoteFromBeforeItsSnapshot() {
    run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member);
    world.restoreDisk(member, world.disks.takeSnapshot(member));
    member.restoreDisk(new MemoryStore());

    assertViolation("a member lost a note that no fault erased", member::boot);
  }

  @Test
  void outOfOrderMarkExplainsNoSkippedNote() {
    run.sendNote(sender, Micros.DAY);
    run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member);
    InboxEntry second =
        replaceComponent(InboxEntry.class, TestApp.readInbox(member).get(1), "outOfOrder", true);

    assertViolation(
        "a note was skipped without an entry",
        () ->
            runCheck(
                member,
                services -> run.checker.checkInbox(member, List.of(second), services.messages())));
  }

  @Test
  void gapOfAnotherNoteExplainsNoElsewhereEntry() {
    FacilityNote first = run.sendNote(sender, Micros.MINUTE);
    FacilityNote second = run.sendNote(sender, Micros.MINUTE);
    network.runFor(Micros.HOUR);
    appendRange(first, FacilityEvent.RangeAppended.Kind.GAP);
    appendRange(first, FacilityEvent.RangeAppended.Kind.ELSEWHERE);

    assertViolation(
        "an expired one with no gap",
        () -> appendRange(second, FacilityEvent.RangeAppended.Kind.ELSEWHERE));
  }

  /** No sender awaits a second receipt for it, but the members must still show it. */
  @Test
  void lossOfAHeldBackNoteFailsTheProgressCheck() {
    holdBackNote();
    for (TestDevice device : List.of(sender, network.getDevice(2))) {
      world.restoreDisk(device, new MemoryStore());
      device.boot();
    }
    network
        .getQueue()
        .scheduleAfter(
            0,
            () -> {
              member.restoreDisk(new MemoryStore());
              member.boot();
            });

    assertViolation("a member lacks a confirmed or deliverable note", run::verifyProgress);
  }

  @Test
  void fenceExplainsNoSecondEntryOfANoteThatWasNotHeldBack() {
    fenceDevice(member);
    run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member, colleague);
    network.runFor(2 * Micros.DAY);
    InboxEntry shown = TestApp.readInbox(member).get(0);
    InboxEntry quarantined =
        replaceComponent(InboxEntry.class, shown, "kind", InboxEntry.Kind.QUARANTINED);

    assertNoteIsShownTwice(
        member,
        List.of(
            replaceComponent(InboxEntry.class, quarantined, "successorIndex", 2L),
            createSuccessor(shown, 2)));
  }

  @Test
  void restoredNoteExplainsNoSecondEntryOnAColleague() {
    List<InboxEntry> entries = releaseRestoredNote();

    assertNoteIsShownTwice(colleague, entries);
  }

  @Test
  void restoredNoteExplainsNoThirdEntry() {
    List<InboxEntry> entries = new ArrayList<>(releaseRestoredNote());
    InboxEntry release =
        entries.stream().filter(entry -> entry.acceptedFromIndex() != 0).findAny().orElseThrow();
    long thirdIndex = entries.size() + 1;
    entries.set(
        entries.indexOf(release),
        replaceComponent(InboxEntry.class, release, "successorIndex", thirdIndex));
    entries.add(createSuccessor(release, thirdIndex));

    assertNoteIsShownTwice(member, entries);
  }

  @Test
  void attachmentNeedsOneHolderForDeliveryAndTwoAtOnceForConfirmation() {
    run.sendNote(sender, Micros.DAY);
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    AttachmentList.Item saved = TestAttachments.listSent(sender, note.messageId).items().get(0);
    AttachmentList.Item item =
        replaceComponent(AttachmentList.Item.class, saved, "state", AttachmentState.DELIVERED);
    FacilityAttachmentChecker checker = run.checker.attachments;
    assertViolation("no member has had all of", () -> checker.checkSentItem(note, false, item));

    network.runSessions(sender, member);
    world.restoreDisk(member, new MemoryStore());
    network.runSessions(sender, colleague);

    assertThat(TestAttachments.readContent(colleague, item.id())).isNotNull();
    assertViolation(
        "two members never had its attachment", () -> checker.checkSentItem(note, true, item));
  }

  @Test
  void deletionExplainsNoMissingReceiptForAnAttachmentThatAMemberHad() {
    run.sendNote(sender, Micros.DAY);
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member);
    member.call(services -> services.messages().getInbox().deleteEntry(2));
    network.runSessions(member, colleague, sender, member);

    assertThat(run.checker.awaitsDeletedAttachment(note, List.of(colleague))).isTrue();
    assertThat(run.checker.awaitsDeletedAttachment(note, List.of(member, colleague))).isFalse();
  }

  @Test
  void deletedNoteGetsASecondReceiptWithoutItsAttachment() {
    run.sendNote(sender, Micros.DAY);
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    // This is enough space for a text, but not for a fragment.
    member.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(sender, member);
    member.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    member.call(services -> services.messages().getInbox().deleteEntry(2));
    note.deletedByMember = true;

    run.verifyProgress();

    assertThat(world.eventCounts).containsEntry("note awaits a deleted attachment", 1L);
  }

  @Test
  void gracePeriodExplainsNoCopyOfAnUnshownNoteAndNoneAfterItsEnd() {
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    StoredCopy copy = new StoredCopy(note.messageId, 1);
    assertThat(run.checker.isInGracePeriod(sender, copy, 0)).isFalse();
    network.runSessions(sender, member);

    assertThat(run.checker.isInGracePeriod(sender, copy, 59 * Micros.HOUR)).isTrue();
    assertThat(run.checker.isInGracePeriod(sender, copy, 60 * Micros.HOUR)).isFalse();
  }

  @Test
  void senderOfAConfirmedNoteHasNoGracePeriod() {
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, member);
    assertThat(run.checker.hasGracePeriod(sender, note)).isTrue();

    network.runSessions(member, colleague, sender, member);

    assertThat(run.checker.hasGracePeriod(sender, note)).isFalse();
  }

  /** Returns the member's inbox, in which a colleague's copy has ended a fence's quarantine. */
  private List<InboxEntry> releaseRestoredNote() {
    holdBackNote();
    fenceDevice(member);
    network.runSessions(sender, colleague);
    network.runFor(10 * Micros.DAY);
    network.runSessions(colleague, member);
    assertThat(world.eventCounts).containsKey("restored note released");
    return TestApp.readInbox(member);
  }

  private void holdBackNote() {
    run.sendNote(sender, Micros.DAY);
    fenceDevice(sender);
    FacilityNote second = run.sendNote(sender, Micros.DAY);
    network.runSessions(sender, network.getDevice(2), member);
    assertThat(Inbox.readHeldBackIds(member.getStore())).contains(second.messageId);
  }

  private void fenceDevice(TestDevice device) {
    device.getCounter().write(CommitCounter.LOST);
    world.restoreDisk(device, world.disks.takeSnapshot(device));
    device.boot();
  }

  private static InboxEntry createSuccessor(InboxEntry entry, long index) {
    return replaceComponent(
        InboxEntry.class,
        replaceComponent(InboxEntry.class, entry, "index", index),
        "acceptedFromIndex",
        entry.index());
  }

  private void assertNoteIsShownTwice(TestDevice device, List<InboxEntry> entries) {
    assertViolation(
        "a member showed a note twice",
        () ->
            runCheck(
                device, services -> run.checker.checkInbox(device, entries, services.messages())));
  }

  private void appendRange(FacilityNote note, FacilityEvent.RangeAppended.Kind kind) {
    NoteEvent.GapAppended entry =
        new NoteEvent.GapAppended(
            1, sender.getIndex(), note.incarnation, note.sequence, note.sequence);
    run.checker.onCommit(member, createBatch(new FacilityEvent.RangeAppended(0, entry, kind)));
  }

  private void assertReplicationIsWrong(FacilityNote note, Replication replication) {
    OutboxEntry entry = TestApp.getOutboxEntry(sender, note.messageId);
    assertViolation(
        "the outbox state is wrong",
        () ->
            runCheck(
                sender, services -> run.checker.checkOutboxEntry(entry, replication, services)));
  }

  private static void runCheck(TestDevice device, Consumer<Services> check) {
    device.read(
        services -> {
          check.accept(services);
          return services;
        });
  }
}
