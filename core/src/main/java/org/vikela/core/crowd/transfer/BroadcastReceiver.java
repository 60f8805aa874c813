package org.vikela.core.crowd.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.RoundClock;
import org.vikela.core.crowd.presence.WakePlan;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.WakeCycle;

/** Wakes the radio for the scheduled bursts that this device needs, and ignores all others. */
public final class BroadcastReceiver {
  private static final long GUARD_MICROS = 50 * Micros.MILLISECOND;

  /** A burst that is not reported as still on the air is given up this long after it was due. */
  private static final long TIMEOUT_MICROS =
      CrowdHeader.ROUND_MICROS + RoundClock.REPORT_DELAY_MICROS;

  /** Bounds the listening that one assignment can cause. */
  private static final long MAX_WAKE_MICROS = 2 * Micros.MINUTE;

  private final CrowdContext context;
  private final WakePlan wakePlan;
  private final DownloadPolicy policy;
  private final FileAdvertiser advertiser;
  private final ReceiptBroadcast receipts;
  private final Map<Assignment, WakeCycle> wakes = new LinkedHashMap<>();

  public BroadcastReceiver(
      CrowdContext context,
      WakePlan wakePlan,
      DownloadPolicy policy,
      FileAdvertiser advertiser,
      ReceiptBroadcast receipts) {
    this.context = context;
    this.wakePlan = wakePlan;
    this.policy = policy;
    this.advertiser = advertiser;
    this.receipts = receipts;
  }

  /** Handles another device's {@code assignment}, which starts at {@code startMicros}. */
  public void onAssignment(Assignment assignment, long startMicros) {
    wakes.values().removeIf(wake -> wake.endMicros() + TIMEOUT_MICROS < context.getNowMicros());
    if (assignment.kind() == Assignment.Kind.RECEIPTS && !context.budget().isLow()) {
      listenUntil(assignment, startMicros - GUARD_MICROS, startMicros);
    } else if (assignment.kind() == Assignment.Kind.SEGMENT) {
      TitleCatalog.Entry title = policy.getCatalog().findTitle(assignment.titleTag());
      if (title != null && policy.shouldReceiveSegment(title, assignment.target())) {
        long durationMicros = (long) (title.segments().getBroadcastSeconds() * Micros.SECOND);
        listenUntil(assignment, startMicros - GUARD_MICROS, startMicros + durationMicros);
      }
    }
  }

  /** Keeps listening to a sender whose burst is slowed by the sessions that share the channel. */
  public void onAttendeeHeard(Attendee attendee) {
    if (attendee.status().backlogSeconds() > 0 && !wakes.isEmpty()) {
      new LinkedHashMap<>(wakes)
          .forEach(
              (assignment, wake) -> {
                if (assignment.sender() == attendee.getIndex()
                    && wake.endMicros() < attendee.getHeardMicros() + TIMEOUT_MICROS) {
                  listenUntil(assignment, wake.startMicros(), attendee.getHeardMicros());
                }
              });
    }
  }

  /** Throws a {@code MalformedDataException} at a malformed frame, with all state consistent. */
  public void onBurst(List<byte[]> frames) {
    Assignment assignment =
        frames.isEmpty() ? null : BroadcastFrame.decode(frames.get(0)).assignment();
    WakeCycle wake = wakes.remove(assignment);
    if (assignment == null || wake == null) {
      return;
    }
    wakePlan.removeWake(wake);
    TitleCatalog.Entry title = policy.getCatalog().findTitle(assignment.titleTag());
    if (assignment.kind() == Assignment.Kind.RECEIPTS) {
      BroadcastFrame.decodeBurst(frames).forEach(frame -> receipts.acceptReceipts(frame.body()));
    } else if (title != null) {
      advertiser.markChanged(assignment.titleTag());
      new SegmentCodec(policy.getCatalog().getBlocks())
          .decodeSegment(title, assignment.target(), BroadcastFrame.decodeBurst(frames));
    }
  }

  private void listenUntil(Assignment assignment, long startMicros, long dueMicros) {
    WakeCycle wake =
        WakePlan.createListening(
            startMicros, Math.min(dueMicros + TIMEOUT_MICROS, startMicros + MAX_WAKE_MICROS));
    WakeCycle previous = wakes.put(assignment, wake);
    if (previous != null) {
      wakePlan.removeWake(previous);
    }
    wakePlan.addWake(wake);
  }
}
