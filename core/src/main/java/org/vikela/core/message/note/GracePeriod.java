package org.vikela.core.message.note;

import org.vikela.core.kernel.Micros;

/** The time after its expiry in which a facility's delivered note may reach a second member. */
public final class GracePeriod {
  public static final long MAX_MICROS = 3 * Micros.DAY;

  private GracePeriod() {}

  public static long computeMicros(long lifetimeMicros) {
    return Math.min(lifetimeMicros, MAX_MICROS);
  }
}
