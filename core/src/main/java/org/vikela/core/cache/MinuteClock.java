package org.vikela.core.cache;

import java.util.Arrays;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;

/** The age clock in minutes, for compact tables, and ages in hours, for summaries. */
final class MinuteClock {
  /** A time before every other, from which differences do not overflow. */
  static final int NEVER = Integer.MIN_VALUE / 2;

  static final int HOUR = 60;
  static final int DAY = 24 * HOUR;

  /** The largest age in a summary; it stands for any greater age too. */
  static final int MAX_AGE_HOURS = 255;

  /** News of another device's copy counts for 7 days, less a margin for the slow age clock. */
  static final int VALID_HOURS = 167;

  /** A device asks for newer news of a copy once its own is this old. */
  static final int FRESH_HOURS = 96;

  private final DeviceClock clock;

  MinuteClock(DeviceClock clock) {
    this.clock = clock;
  }

  long getAgeMicros() {
    return clock.getAgeMicros();
  }

  int getMinute() {
    return (int) (clock.getAgeMicros() / Micros.MINUTE);
  }

  /** Returns at least 1. Ages round up, so that relaying never makes news look fresher. */
  int toAgeHours(int minute) {
    return Math.min(MAX_AGE_HOURS, (getMinute() - minute) / HOUR + 1);
  }

  int toMinute(int ageHours) {
    return ageHours >= MAX_AGE_HOURS ? NEVER : getMinute() - ageHours * HOUR;
  }

  /** Returns a copy of {@code minutes} that is padded to {@code capacity} with {@link #NEVER}. */
  static int[] growTimes(int[] minutes, int capacity) {
    int[] grown = Arrays.copyOf(minutes, capacity);
    Arrays.fill(grown, minutes.length, capacity, NEVER);
    return grown;
  }
}
