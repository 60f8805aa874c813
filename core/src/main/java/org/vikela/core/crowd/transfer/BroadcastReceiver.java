package org.vikela.core.crowd.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.WakePlan;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.WakeCycle;

/** Wakes the radio for the scheduled bursts that this device needs, and ignores all others. */
public final class BroadcastReceiver {
  private static final long GUARD_MICROS = 50 * Micros.MILLISECOND;

  /** A burst shares the channel with sessions, so it may take this many times its airtime. */
  private static final double MAX_SLOWDOWN = 2.5;

  private static final long TIMEOUT_MARGIN_MICROS = 5 * Micros.SECOND;

  /** {@code title} is null for a burst of receipts. */
  private record ExpectedBurst(TitleCatalog.@Nullable Entry title, int segment, WakeCycle wake) {}

  private final CrowdContext context;
  private final WakePlan wakePlan;
  private final DownloadPolicy policy;
  private final ReceiptBroadcast receipts;
  private final Map<Integer, ExpectedBurst> burstsBySender = new HashMap<>();

  public BroadcastReceiver(
      CrowdContext context, WakePlan wakePlan, DownloadPolicy policy, ReceiptBroadcast receipts) {
    this.context = context;
    this.wakePlan = wakePlan;
    this.policy = policy;
    this.receipts = receipts;
  }

  /** Handles another device's {@code assignment}, which starts at {@code startMicros}. */
  public void onAssignment(Assignment assignment, long startMicros) {
    burstsBySender
        .values()
        .removeIf(
            burst -> burst.wake().endMicros() + CrowdHeader.ROUND_MICROS < context.getNowMicros());
    if (assignment.kind() == Assignment.Kind.RECEIPTS && !context.budget().isLow()) {
      expectBurst(
          assignment, null, startMicros, ReceiptBroadcast.getMaxSeconds(context.getRadio()));
    } else if (assignment.kind() == Assignment.Kind.SEGMENT) {
      TitleCatalog.Entry title = policy.getCatalog().findTitle(assignment.titleTag());
      if (title != null && policy.shouldReceiveSegment(title, assignment.target())) {
        expectBurst(assignment, title, startMicros, title.segments().getBroadcastSeconds());
      }
    }
  }

  /** Throws a {@code MalformedDataException} at a malformed frame, with all state consistent. */
  public void onBurst(List<byte[]> encodedFrames) {
    List<BroadcastFrame> frames = BroadcastFrame.decodeBurst(encodedFrames);
    ExpectedBurst burst = frames.isEmpty() ? null : burstsBySender.remove(frames.get(0).sender());
    if (burst == null) {
      return;
    }
    wakePlan.removeWake(burst.wake());
    TitleCatalog.Entry title = burst.title();
    if (title != null) {
      new SegmentCodec(policy.getCatalog().blocks()).decodeSegment(title, burst.segment(), frames);
    } else {
      frames.forEach(frame -> receipts.acceptReceipts(frame.body()));
    }
  }

  private void expectBurst(
      Assignment assignment, TitleCatalog.@Nullable Entry title, long startMicros, double seconds) {
    long endMicros =
        startMicros + (long) (MAX_SLOWDOWN * seconds * Micros.SECOND) + TIMEOUT_MARGIN_MICROS;
    WakeCycle wake = WakePlan.createListening(startMicros - GUARD_MICROS, endMicros);
    wakePlan.addWake(wake);
    burstsBySender.put(assignment.sender(), new ExpectedBurst(title, assignment.target(), wake));
  }
}
