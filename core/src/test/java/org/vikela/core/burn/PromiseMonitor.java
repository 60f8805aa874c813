package org.vikela.core.burn;

import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.vikela.core.Internals;
import org.vikela.core.identity.Hashes;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;

/** Runs the checkers after every commit, and hashes all commits and frames. */
final class PromiseMonitor implements NetworkObserver {
  final CopyChecker copies;
  final OutboxChecker outboxes;
  final InboxChecker inboxes;
  private final World world;
  private final AttachmentChecker attachments;
  private final FileChecker files;
  private final Set<TestDevice> changed = new HashSet<>();
  private final MessageDigest traceDigest = Hashes.createSha256();

  PromiseMonitor(World world, List<Submission> submissions, FileChecker files) {
    this.world = world;
    this.files = files;
    copies = new CopyChecker(world);
    outboxes = new OutboxChecker(world, submissions, copies);
    inboxes = new InboxChecker(world, submissions);
    attachments = new AttachmentChecker(world, submissions);
  }

  byte[] finishTraceDigest() {
    return traceDigest.digest();
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    copies.checkCommit(device, batch, markLoaded(device));
    outboxes.recordCommit(device, batch);
    inboxes.recordCommit(device, batch);
    attachments.recordCommit(device);
    files.checkCommit(device, batch);
    changed.add(device);
    world.countEvent("commit");
    for (WriteBatch.Write write : batch.writes()) {
      traceDigest.update(write.key());
      traceDigest.update(Objects.requireNonNullElse(write.value(), new byte[0]));
    }
  }

  @Override
  public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
    traceDigest.update(frame.bytes());
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (!world.disks.canLoad(device)) {
      return;
    }
    if (markLoaded(device)) {
      copies.checkSwappedStore(device);
      changed.add(device);
    }
    if (changed.remove(device)) {
      device.read(
          services -> {
            inboxes.checkInbox(device, services.messages().readInbox(0, Integer.MAX_VALUE));
            outboxes.checkOutbox(device, services.messages());
            attachments.checkDevice(device, services.messages());
            if (Internals.getKernel(services).getClock().getProvenOutageSeconds(0) > 0) {
              world.countEvent("commit after a proven outage");
            }
            files.checkContent(device, services.files());
            if (Internals.getSessions(services).getOpenSessions().stream()
                .anyMatch(session -> session.getPlan().crowded())) {
              world.countEvent("commit in a crowd");
            }
            return services;
          });
    }
  }

  /** Returns whether this is the first commit or step of {@code device} on a swapped disk. */
  private boolean markLoaded(TestDevice device) {
    boolean swapped = world.unloaded.remove(device);
    if (swapped) {
      world.countEvent("disk swapped");
      inboxes.onDiskSwapped(device);
      files.onDiskSwapped(device);
    }
    return swapped;
  }
}
