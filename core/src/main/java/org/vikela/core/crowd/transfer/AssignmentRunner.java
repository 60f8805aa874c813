package org.vikela.core.crowd.transfer;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;

/**
 * Carries out this device's own assignment, one at a time. An assignment is only advice: the device
 * checks its own energy and content before it sends anything.
 */
public final class AssignmentRunner {
  private static final int MAX_QUEUED_BURSTS = 2;

  private final CrowdContext context;
  private final Directory directory;
  private final DownloadPolicy policy;
  private final ReceiptBroadcast receipts;
  private final Timers.Timer timer;
  private @Nullable Assignment assignment;
  private long startMicros;
  private int queuedBurstCount;

  public AssignmentRunner(
      CrowdContext context, Directory directory, DownloadPolicy policy, ReceiptBroadcast receipts) {
    this.context = context;
    this.directory = directory;
    this.policy = policy;
    this.receipts = receipts;
    timer =
        context
            .kernel()
            .getTimers()
            .createTimer(() -> startTransfer(Objects.requireNonNull(assignment)));
  }

  /** Replaces the current assignment with {@code next}, in which this device takes part. */
  public void onAssignment(Assignment next, long nextStartMicros) {
    assignment = next;
    startMicros = nextStartMicros;
    timer.scheduleAt(startMicros - (isBusy() ? context.getRadio().link().setupMicros() : 0));
  }

  public void onBroadcastCompleted() {
    queuedBurstCount = Math.max(0, queuedBurstCount - 1);
  }

  /** Returns the assignment whose end has not been reported, if any. */
  public @Nullable Assignment findAssignment() {
    return assignment;
  }

  /** Returns whether the assignment is a unicast; a burst ends before another could start. */
  public boolean isBusy() {
    return assignment != null && assignment.kind() == Assignment.Kind.UNICAST;
  }

  /**
   * Returns whether this device has been assigned to download {@code key} from {@code peerIndex}.
   */
  public boolean isDownloadAssigned(int peerIndex, long key) {
    return assignment != null
        && assignment.sender() == peerIndex
        && assignment.titleTag() == TitleTags.toTag(key);
  }

  /** Returns whether this device has a unicast assignment with {@code peerIndex}. */
  public boolean isPeerAssigned(int peerIndex) {
    return assignment != null && isBusy() && getPeer(assignment) == peerIndex;
  }

  /** Drops a finished assignment, and returns the airtime that an unfinished one still needs. */
  public int updateBacklogSeconds() {
    if (assignment != null && !isUnderWay(assignment)) {
      assignment = null;
    }
    TitleCatalog.Entry title =
        assignment == null ? null : policy.getCatalog().findTitle(assignment.titleTag());
    if (assignment == null || title == null) {
      return 0;
    }
    if (assignment.kind() == Assignment.Kind.SEGMENT) {
      // A radio does not report progress, so an overdue burst is assumed to need as long again.
      double elapsedSeconds =
          Math.max(0, context.getNowMicros() - startMicros) / (double) Micros.SECOND;
      return (int) Math.ceil(Math.abs(title.segments().getBroadcastSeconds() - elapsedSeconds));
    }
    FileInterest interest = policy.getCatalog().getBlocks().findInterest(title.key());
    return interest == null
        ? 0
        : (int) (interest.missingBytes() / context.getRadio().link().bytesPerSecond());
  }

  public void close() {
    timer.cancel();
  }

  private boolean isUnderWay(Assignment current) {
    return current.kind() == Assignment.Kind.UNICAST
        ? context.getNowMicros() < startMicros + Micros.SECOND
            || timer.isScheduled()
            || context.hasSessionWith(getPeer(current))
        : queuedBurstCount > 0 || timer.isScheduled();
  }

  private void startTransfer(Assignment current) {
    if (current.kind() == Assignment.Kind.UNICAST) {
      // Both ends dial, since only one of them may have heard the other.
      Attendee peer = directory.findAttendee(getPeer(current));
      if (peer != null && !context.budget().isLow()) {
        context.sessions().connect(peer.neighbor().beacon().address());
      }
      return;
    }
    List<Frame> frames =
        current.kind() == Assignment.Kind.RECEIPTS
            ? receipts.drainReceipts(current)
            : encodeSegment(current);
    if (!frames.isEmpty() && queuedBurstCount < MAX_QUEUED_BURSTS) {
      queuedBurstCount++;
      context.kernel().submit(new RadioCommand.Broadcast(frames));
    }
  }

  private List<Frame> encodeSegment(Assignment current) {
    TitleCatalog.Entry title = policy.getCatalog().findTitle(current.titleTag());
    if (title == null
        || !title.segments().isBroadcastPossible()
        || title.segments().getBroadcastSeconds() * context.getRadio().power().transmitWatts()
            > policy.getSpareJoules(EnergyUse.REQUESTED_FILES)) {
      return Collections.emptyList();
    }
    return new SegmentCodec(policy.getCatalog().getBlocks())
        .encodeSegment(title, current, context.kernel().getRandom());
  }

  private int getPeer(Assignment current) {
    return current.sender() == context.getOwnIndex() ? current.target() : current.sender();
  }
}
