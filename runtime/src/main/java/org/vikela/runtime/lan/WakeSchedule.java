package org.vikela.runtime.lan;

import java.util.List;
import org.vikela.core.platform.WakeCycle;

/** Evaluates a device's wake cycles at a time on its monotonic clock. */
record WakeSchedule(List<WakeCycle> cycles) {
  static final long NEVER = Long.MAX_VALUE;

  boolean isListening(long micros) {
    return cycles.stream()
        .anyMatch(cycle -> micros < getWindowEnd(cycle, micros, cycle.listenMicros()));
  }

  boolean isAwake(long micros) {
    return cycles.stream()
        .anyMatch(cycle -> micros < getWindowEnd(cycle, micros, getAwakeMicros(cycle)));
  }

  /** Returns the time of the first beacon after {@code micros}, or {@link #NEVER}. */
  long getNextBeaconMicros(long micros) {
    return cycles.stream().mapToLong(cycle -> getNextBeaconOf(cycle, micros)).min().orElse(NEVER);
  }

  /** Returns the first time after {@code micros} at which a window opens or closes. */
  long getNextTransitionMicros(long micros) {
    long next = NEVER;
    for (WakeCycle cycle : cycles) {
      long end = getWindowEnd(cycle, micros, getAwakeMicros(cycle));
      next =
          Math.min(next, end > micros ? end : getOpening(cycle, getWindowIndex(cycle, micros) + 1));
    }
    return next;
  }

  private static long getNextBeaconOf(WakeCycle cycle, long micros) {
    WakeCycle.BeaconTrain train = cycle.beacons();
    if (train.count() == 0) {
      return NEVER;
    }
    long windowIndex = getWindowIndex(cycle, micros - train.offsetMicros());
    if (windowIndex >= 0 && train.spacingMicros() > 0) {
      long first = getOpening(cycle, windowIndex) + train.offsetMicros();
      long beaconIndex = (micros - first) / train.spacingMicros() + 1;
      if (beaconIndex < train.count()) {
        return first + beaconIndex * train.spacingMicros();
      }
    }
    long opening = getOpening(cycle, windowIndex + 1);
    return opening == NEVER ? NEVER : opening + train.offsetMicros();
  }

  private static long getAwakeMicros(WakeCycle cycle) {
    WakeCycle.BeaconTrain train = cycle.beacons();
    long trainMicros =
        train.count() == 0 ? 0 : train.offsetMicros() + (train.count() - 1) * train.spacingMicros();
    return Math.max(cycle.listenMicros(), trainMicros);
  }

  /** Returns {@code lengthMicros} after the last opening at or before {@code micros}. */
  private static long getWindowEnd(WakeCycle cycle, long micros, long lengthMicros) {
    long windowIndex = getWindowIndex(cycle, micros);
    // The sum is a double so that an unlimited length saturates.
    return windowIndex < 0
        ? Long.MIN_VALUE
        : (long) ((double) getOpening(cycle, windowIndex) + lengthMicros);
  }

  /** Returns the last window that opened at or before {@code micros}, or -1. */
  private static long getWindowIndex(WakeCycle cycle, long micros) {
    long elapsedMicros = Math.min(micros, cycle.endMicros() - 1) - cycle.startMicros();
    if (elapsedMicros < 0) {
      return -1;
    }
    long index = (long) (elapsedMicros / cycle.intervalMicros());
    return getOpening(cycle, index + 1) <= micros ? index + 1 : index;
  }

  private static long getOpening(WakeCycle cycle, long windowIndex) {
    long opening = cycle.startMicros() + (long) (windowIndex * cycle.intervalMicros());
    return opening < cycle.endMicros() ? opening : NEVER;
  }
}
