package org.vikela.core.crowd;

import org.vikela.core.kernel.Micros;

/**
 * Turns dial probabilities into dials at even intervals. After a burst it allows one a minute,
 * however idle the channel is: more sessions in one crowd cost energy and deliver no more.
 */
final class DialGate {
  private static final int BURST_COUNT = 12;
  private static final long MIN_INTERVAL_MICROS = Micros.MINUTE;

  private double credit;
  private long nextDialMicros = Long.MIN_VALUE;

  /** {@code phase}, from 0 to 1, keeps devices that arrive together from dialing together. */
  DialGate(double phase) {
    credit = phase;
  }

  /** Returns whether to dial after a scan window that has given {@code probability}. */
  boolean admitDial(double probability, long nowMicros) {
    if (nowMicros < nextDialMicros) {
      return false;
    }
    credit += Math.max(0, Math.min(1, probability));
    if (credit < 1) {
      return false;
    }
    credit--;
    nextDialMicros =
        Math.max(nextDialMicros, nowMicros - BURST_COUNT * MIN_INTERVAL_MICROS)
            + MIN_INTERVAL_MICROS;
    return true;
  }
}
