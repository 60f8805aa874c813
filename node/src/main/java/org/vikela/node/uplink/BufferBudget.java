package org.vikela.node.uplink;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/**
 * Bounds the bytes that all uplinks buffer. Back-pressure keeps each one's share small, so only
 * peers that stop reading, or stop within a large frame, reach the limit. The largest then closes,
 * strangers first.
 */
final class BufferBudget {
  private final long maxBytes;
  private final Collection<AcceptedUplink> uplinks;
  private final UplinkCounters counters;
  private long bufferedBytes;

  /** {@code uplinks} is a view of the open ones. */
  BufferBudget(long maxBytes, Collection<AcceptedUplink> uplinks, UplinkCounters counters) {
    this.maxBytes = maxBytes;
    this.uplinks = uplinks;
    this.counters = counters;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Records a change in either direction. An increase may close any uplink. */
  void addBytes(long byteCount) {
    bufferedBytes += byteCount;
    while (byteCount > 0 && bufferedBytes > maxBytes && !uplinks.isEmpty()) {
      counters.overflowCount++;
      Collections.max(
              uplinks,
              Comparator.comparing(AcceptedUplink::isSuspect)
                  .thenComparingLong(AcceptedUplink::getBufferedBytes))
          .failLink();
    }
  }
}
