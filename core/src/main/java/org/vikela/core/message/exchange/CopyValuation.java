package org.vikela.core.message.exchange;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;

/**
 * What it is worth to send a copy to one peer: the value of its delivery, times the share of that
 * which this hop gains. A new urgent note for the peer itself is worth 1
 * (journal/scarce-contacts.md).
 */
record CopyValuation(TokenPolicy policy, DeviceClock clock) {
  private static final double ROUTINE_VALUE = 0.03;

  /** A predecessor whose urgent successor is elsewhere may be all that the successor lacks. */
  private static final double LAST_PREDECESSOR_VALUE = 0.25;

  /** The share of its value that is left once a note has been urgent for a day. */
  private static final double LATE_SHARE = 0.25;

  /** {@code last} is whether no later copy of the stream waits for the peer in the same class. */
  double getDeliveryValue(Copy copy, boolean last) {
    if (!copy.isUrgent()) {
      return ROUTINE_VALUE;
    } else if (copy.wasSentUrgent()) {
      return getTimelyShare(copy.getCreatedMicros());
    }
    return (last ? LAST_PREDECESSOR_VALUE : ROUTINE_VALUE)
        * getTimelyShare(copy.getPriorityStartMicros());
  }

  /** Returns a share above 0, and of at most 1. */
  double estimateHopGain(Copy copy) {
    return policy.estimateGain(copy);
  }

  private double getTimelyShare(long urgentSinceMicros) {
    return clock.getAgeMicros() - urgentSinceMicros < Micros.DAY ? 1 : LATE_SHARE;
  }
}
