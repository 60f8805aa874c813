package org.vikela.core.narrowband;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.ModemProfile;

/**
 * A token bucket that keeps a modem within its duty cycle. It starts empty, and a full bucket plus
 * an hour's refill is within the limit. So no sequence of crashes and restores can exceed that
 * limit in any hour, and nothing is stored.
 */
final class AirtimeBucket {
  /** A larger bucket lowers the sustained rate by as much; a smaller one shortens the bursts. */
  private static final double CAPACITY_SHARE = 0.05;

  /**
   * A station answers each burst of each village from its own airtime, so at a low duty cycle the
   * bucket grows toward this many frames, up to {@link #MAX_CAPACITY_SHARE}.
   */
  private static final int BURST_FRAME_COUNT = 10;

  private static final double MAX_CAPACITY_SHARE = 0.12;

  /** Covers a clock that runs fast. */
  private static final double CLOCK_MARGIN = 0.998;

  private final DeviceClock clock;
  private final long capacityMicros;
  private final double refillRate;
  private double balanceMicros;
  private long updatedMicros;

  AirtimeBucket(DeviceClock clock, ModemProfile profile) {
    this.clock = clock;
    long frameMicros = profile.getAirtimeMicros(profile.maxFrameBytes());
    double limitMicros = profile.dutyCycle() * Micros.HOUR;
    double burstMicros =
        Math.min((double) BURST_FRAME_COUNT * frameMicros, MAX_CAPACITY_SHARE * limitMicros);
    // The longest frame must fit beside its request.
    capacityMicros =
        Math.max(2 * frameMicros, (long) Math.max(CAPACITY_SHARE * limitMicros, burstMicros));
    // One more frame may leave a modem after the process that queued it has ended.
    refillRate = CLOCK_MARGIN * (limitMicros - capacityMicros - frameMicros) / Micros.HOUR;
    updatedMicros = clock.getMonotonicMicros();
  }

  long getCapacityMicros() {
    return capacityMicros;
  }

  long getBalanceMicros() {
    long nowMicros = clock.getMonotonicMicros();
    balanceMicros =
        Math.min((double) capacityMicros, balanceMicros + refillRate * (nowMicros - updatedMicros));
    updatedMicros = nowMicros;
    return (long) Math.floor(balanceMicros);
  }

  /** Returns the time until the balance reaches {@code airtimeMicros}, or the capacity. */
  long computeWaitMicros(long airtimeMicros) {
    long missingMicros = Math.min(airtimeMicros, capacityMicros) - getBalanceMicros();
    return missingMicros <= 0 ? 0 : (long) Math.ceil(missingMicros / refillRate) + 1;
  }

  /** Charges a frame once it has left, so a modem that delays it gains no airtime. */
  void chargeFrame(long airtimeMicros) {
    getBalanceMicros();
    balanceMicros -= airtimeMicros;
  }
}
