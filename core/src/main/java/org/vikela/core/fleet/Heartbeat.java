package org.vikela.core.fleet;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Reading;

/**
 * The last recorded time at which the app ran, on a host that asks to be woken at least every
 * {@link #INTERVAL_MICROS}. A much longer gap is an {@link Outage}. Only the monotonic clock
 * counts, so neither a changed date nor the time during which the host was off causes one.
 *
 * @param bootId as in {@link Reading}
 * @param monotonicMicros the time since the boot, including suspend
 * @param outage the latest outage; null if there was none in the last week of uptime
 */
public record Heartbeat(long bootId, long monotonicMicros, @Nullable Outage outage) {
  public static final long INTERVAL_MICROS = 15 * Micros.MINUTE;

  /** Allows for an unrecorded interval, the next alarm, and a delay of two intervals. */
  private static final long MIN_OUTAGE_MICROS = 4 * INTERVAL_MICROS;

  private static final long RETENTION_MICROS = 7 * Micros.DAY;

  /**
   * A period in which the host was on and the app did not run.
   *
   * @param sinceBoot whether it began with a boot, as when nobody unlocks the screen
   * @param ageMicros the uptime from its end to the heartbeat
   */
  public record Outage(boolean sinceBoot, long durationMicros, long ageMicros) {}

  /** Returns the next heartbeat, or this one if no new one is due. */
  public Heartbeat advanceTo(long nowBootId, long nowMicros) {
    boolean rebooted = nowBootId != bootId || nowMicros < monotonicMicros;
    long gapMicros = rebooted ? nowMicros : nowMicros - monotonicMicros;
    if (!rebooted && gapMicros < INTERVAL_MICROS) {
      return this;
    }
    Outage latest = null;
    if (gapMicros > MIN_OUTAGE_MICROS) {
      latest = new Outage(rebooted, gapMicros, 0);
    } else if (outage != null && outage.ageMicros() + gapMicros < RETENTION_MICROS) {
      latest =
          new Outage(outage.sinceBoot(), outage.durationMicros(), outage.ageMicros() + gapMicros);
    }
    return new Heartbeat(nowBootId, nowMicros, latest);
  }

  /** Returns whether an outage ended with this heartbeat. */
  public boolean endsOutage() {
    return outage != null && outage.ageMicros() == 0;
  }
}
