package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.burn.DoctoredRuns.assertViolation;
import static org.vikela.core.burn.DoctoredRuns.createBatch;
import static org.vikela.core.burn.DoctoredRuns.replaceComponent;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** Each run has a real fault, and then a doctored result that this fault does not explain. */
class PromiseMonitorTest {
  /** Gives at least four devices, spray-and-wait, and a copy limit of at least 4. */
  private static final long SEED = 3;

  private final World world = new World(SEED);
  private final TestNetwork network = world.network;
  private final NoteWorkload notes = new NoteWorkload(world);
  private final FileWorkload files = new FileWorkload(world);
  private final FileChecker fileChecker = new FileChecker(world, files.getTitles());
  private final PromiseMonitor monitor =
      new PromiseMonitor(world, notes.getSubmissions(), fileChecker);
  private final ProgressCheck progress = new ProgressCheck(world, notes, files, fileChecker);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice carrier = network.getDevice(1);
  private final TestDevice destination = network.getDevice(2);

  @BeforeEach
  void addMonitor() {
    network.addObserver(monitor);
  }

  @ParameterizedTest
  @EnumSource(UndeliverableReason.class)
  void earlierReplacementsExplainNoUndeliverableNote(UndeliverableReason reason) {
    for (TestDevice device : List.of(destination, sender)) {
      device.getCounter().write(0);
      world.restoreDisk(device, new MemoryStore());
      authority.replaceHandset(device);
    }

    assertUndeliverableIsWrong(sendNote(), reason);
  }

  @Test
  void resetBeforeTheReaddressingExplainsNoUndeliverableNote() {
    Submission note = sendNote();
    wipeDisk(destination);
    network.runSessions(sender, destination);
    assertThat(note.forms).hasSize(2);

    assertUndeliverableIsWrong(note, UndeliverableReason.DESTINATION_RESET);
  }

  @Test
  void restoreExplainsNoLostNoteFromBeforeItsSnapshot() {
    sendNote();
    world.restoreDisk(sender, world.disks.takeSnapshot(sender));
    sender.restoreDisk(new MemoryStore());

    assertViolation("a saved note is lost", sender::boot);
  }

  @Test
  void restoreAfterTheReaddressingExplainsNoSkippedNote() {
    Submission first = sendNote();
    Submission second = sendNote();
    wipeDisk(destination);
    network.runSessions(sender, destination);
    assertThat(first.forms).hasSize(2);
    world.restoreDisk(sender, world.disks.takeSnapshot(sender));
    first.shown = false;
    second.shown = false;
    List<InboxEntry> entries = TestApp.readInbox(destination).subList(1, 2);

    assertViolation(
        "a note was skipped without a gap",
        () -> new InboxChecker(world, notes.getSubmissions()).checkInbox(destination, entries));
  }

  @Test
  void restoredCounterExplainsNoRepeatAfterTheFence() {
    MemoryStore image = world.disks.takeSnapshot(destination);
    Submission note = sendNote();
    network.runSessions(sender, destination, sender);
    InboxEntry repeat =
        replaceComponent(
            InboxEntry.class, TestApp.readInbox(destination).get(0), "destinationEpoch", 0L);
    restoreWithCounter(destination, image);
    assertThat(note.mayRepeat).isTrue();
    network.runSessions(sender, destination);
    assertThat(world.disks.findStaleImage(destination)).isNull();

    assertViolation(
        "a message was shown twice",
        () -> monitor.inboxes.checkInbox(destination, List.of(repeat)));
  }

  @Test
  void restoredCounterExplainsNoTokensThatTheFenceDropped() {
    sendNote();
    MemoryStore image = world.disks.takeSnapshot(sender);
    network.runSessions(sender, carrier, sender);
    restoreWithCounter(sender, image);
    network.runSessions(sender, carrier);
    assertThat(world.disks.findStaleImage(sender)).isNull();
    sender.restoreDisk(image);

    assertViolation("the copy limit is exceeded", () -> monitor.copies.checkSwappedStore(sender));
  }

  @Test
  void fullDiskDefersAFenceOnlyUntilItHasSpace() {
    sendNote();
    sender.getStore().setFull(true, true);
    wipeDisk(sender);
    sender.getCounter().write(0);
    sender.getStore().setFull(false, false);

    assertViolation("a due fence is missing", () -> network.runFor(Micros.HOUR));
  }

  @Test
  void deviceSendsNoFrameWhileAFullDiskDefersItsFence() {
    sendNote();
    sender.getStore().setFull(true, true);
    wipeDisk(sender);
    sender.getCounter().write(0);
    sender.boot();

    assertViolation("a due fence is missing", () -> network.runSessions(sender, carrier));
  }

  @Test
  void lostDisksOfOtherDevicesExplainNoEvictionOfTheLastCopy() {
    FileWorkload.Title title = publishTitle();
    files.requestFile(carrier, title, Micros.DAY);
    network.runSessions(sender, carrier);
    wipeDisk(sender);
    wipeDisk(destination);

    assertViolation("the last copy was dropped", () -> evictTitle(carrier, title));
  }

  @Test
  void loadOfARestoredDiskMustKeepTheLastCopy() {
    FileWorkload.Title title = publishTitle();
    files.requestFile(carrier, title, Micros.DAY);
    network.runSessions(sender, carrier);
    world.restoreDisk(sender, world.disks.takeSnapshot(sender));
    evictTitle(carrier, title);
    sender.restoreDisk(new MemoryStore());

    assertViolation("dropped the last copy", () -> fileChecker.onDiskSwapped(sender));
  }

  /** In this seed a restored custodian has yet to start when the only other copy is evicted. */
  @Test
  void copyOnARestoredDiskCountsBeforeItsDeviceStarts() {
    BurnRun run = new BurnRun(5_323);
    run.enableCancellations();
    run.runActions(BurnTest.ACTION_COUNT, true);
    run.verifyProgress();

    assertThat(run.getWorld().eventCounts).containsKey("file evicted");
  }

  @Test
  void restoreExplainsNoEvictionOfAPublicationFromBeforeItsSnapshot() {
    FileWorkload.Title title = publishTitle();
    world.restoreDisk(sender, world.disks.takeSnapshot(sender));
    sender.boot();

    assertViolation("the publisher dropped a saved file", () -> evictTitle(sender, title));
  }

  @Test
  void carrierThatOnlyARebootWouldResumeFailsTheProgressCheck() {
    sendNote();
    network.runSessions(sender, carrier);
    carrier.setPaused(true);

    assertViolation("a carrier did not deliver a live note", progress::verifyProgressWithoutReboot);
    progress.verifyProgress();
  }

  @Test
  void requestThatOnlyALargerCacheWouldCompleteFailsTheProgressCheck() {
    publishTitle();
    destination.setSettings(
        TestSettings.create(TestSettings.SPRAY_AND_WAIT, world.settings.urgentCopyLimit(), 1));
    destination.boot();

    assertViolation("a request is stuck", progress::verifyProgressWithoutReboot);
    progress.verifyProgress();
  }

  @Test
  void fleetCheckPushesNoRosterUnlessHeadquartersIsWithdrawn() {
    authority.revokeDevice(destination, destination);
    world.revoked.add(destination);
    int version = sender.read(services -> services.membership().getVersion());

    FleetCheck.verifyReportsArrive(world, authority);

    int laterVersion = sender.read(services -> services.membership().getVersion());
    assertThat(laterVersion).isEqualTo(version);
    carrier.setPaused(true);
    network.runFor(Micros.DAY);
    assertViolation(
        "headquarters has no new report", () -> FleetCheck.verifyReportsArrive(world, authority));
  }

  @Test
  void wipeExplainsNoDeliveredAttachmentThatNeverArrived() {
    Submission note = sendNoteWithAttachment();
    wipeDisk(destination);
    AttachmentList.Item saved =
        TestAttachments.listSent(sender, note.forms.get(0).sealedId()).items().get(0);
    AttachmentList.Item item =
        replaceComponent(AttachmentList.Item.class, saved, "state", AttachmentState.DELIVERED);

    assertViolation(
        "a delivered attachment is not on its destination's flash",
        () -> new AttachmentChecker(world, notes.getSubmissions()).checkSent(note, item));
  }

  @Test
  void shownNoteNeedsItsLiveAttachment() {
    Submission note = sendNoteWithAttachment();
    destination.getStore().setMaxFreeBytes(CopyBuffer.FRAGMENT_RESERVE_BYTES - 1);
    network.runSessions(sender, destination);

    assertViolation(
        "a live attachment has not arrived",
        () -> new AttachmentChecker(world, notes.getSubmissions()).verifyArrival(note));
  }

  /** The second note of a run has attachments. */
  private Submission sendNoteWithAttachment() {
    sendNote();
    return sendNote();
  }

  private Submission sendNote() {
    return notes.sendNote(sender, destination, Micros.DAY);
  }

  private FileWorkload.Title publishTitle() {
    files.publishFile(sender, null);
    return files.getTitles().get(0);
  }

  private void evictTitle(TestDevice device, FileWorkload.Title title) {
    device.restoreDisk(new MemoryStore());
    fileChecker.checkCommit(
        device, createBatch(new FileEvent.CopyLost(title.id, FileEvent.LossReason.EVICTED, 0, 1)));
  }

  private void wipeDisk(TestDevice device) {
    device.getCounter().write(CommitCounter.LOST);
    world.restoreDisk(device, new MemoryStore());
    device.boot();
  }

  private void restoreWithCounter(TestDevice device, MemoryStore image) {
    device.getCounter().write(Kernel.readCommitNumber(image));
    world.rewoundCounters.add(device);
    world.restoreDisk(device, image);
    device.boot();
  }

  private void assertUndeliverableIsWrong(Submission note, UndeliverableReason reason) {
    OutboxEntry failed =
        replaceComponent(
            OutboxEntry.class,
            Objects.requireNonNull(note.entry),
            "state",
            OutboxState.UNDELIVERABLE);
    OutboxEntry entry = replaceComponent(OutboxEntry.class, failed, "reason", reason);
    note.entry = null;
    assertViolation("the outbox state is wrong", () -> monitor.outboxes.checkEntry(note, entry));
  }
}
