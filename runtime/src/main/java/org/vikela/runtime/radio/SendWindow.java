package org.vikela.runtime.radio;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when a send is complete. A socket and the routers behind it accept minutes of a slow
 * link's traffic at once, so a write says nothing. A send is complete when the peer has
 * acknowledged all but what the link moves in one round trip: the link stays busy, and its queue
 * stays short. Thread-safe.
 */
public final class SendWindow {
  /** The byte offsets of a send, and the time and acknowledged offset when it was queued. */
  private record Send(
      long startOffset, long endOffset, long queuedMicros, long acknowledgedAtStart) {}

  private final Deque<Send> pendingSends = new ArrayDeque<>();
  private long queuedBytes;
  private long acknowledgedBytes;
  private long minRoundTripMicros = Long.MAX_VALUE;

  public synchronized void addSend(long byteCount, boolean reportCompletion, long nowMicros) {
    if (reportCompletion) {
      pendingSends.add(
          new Send(queuedBytes, queuedBytes + byteCount, nowMicros, acknowledgedBytes));
    }
    queuedBytes += byteCount;
  }

  /** Returns how many of the queued bytes the peer has acknowledged. */
  synchronized long getAcknowledgedBytes() {
    return Math.min(acknowledgedBytes, queuedBytes);
  }

  /** Records that the peer has {@code totalBytes}, and returns how many sends that completes. */
  public synchronized int acknowledgeBytes(long totalBytes, long nowMicros) {
    acknowledgedBytes = totalBytes;
    int completedCount = 0;
    for (Send send = pendingSends.peek(); send != null; send = pendingSends.peek()) {
      double roundTripBytes = 0;
      if (totalBytes > send.startOffset()) {
        long elapsedMicros = Math.max(1, nowMicros - send.queuedMicros());
        minRoundTripMicros = Math.min(minRoundTripMicros, elapsedMicros);
        roundTripBytes =
            (double) (totalBytes - send.acknowledgedAtStart()) * minRoundTripMicros / elapsedMicros;
      }
      if (send.endOffset() - totalBytes > roundTripBytes) {
        break;
      }
      pendingSends.remove();
      completedCount++;
    }
    return completedCount;
  }
}
