package org.vikela.replay.time;

import static org.vikela.replay.time.EventQueue.NEVER;
import static org.vikela.replay.time.HardwareClock.HORIZON_MICROS;

import org.vikela.core.platform.WakeCycle;

/** The windows and beacons of one {@link WakeCycle}, in monotonic time. Each query is O(1). */
final class CycleWindows {
  private final long startMicros;
  private final double intervalMicros;
  private final long listenMicros;
  private final WakeCycle.BeaconTrain train;
  private final long lastBeaconOffsetMicros;
  private final long awakeMicros;
  private final long windowCount;

  CycleWindows(WakeCycle cycle, long beaconMicros) {
    train = cycle.beacons();
    if (!(cycle.intervalMicros() >= 1)
        || cycle.listenMicros() < 0
        || train.count() < 0
        || train.offsetMicros() < 0
        || (train.count() > 1 && train.spacingMicros() < 1)) {
      throw new IllegalStateException("a device set the invalid wake cycle " + cycle);
    }
    startMicros = Math.min(cycle.startMicros(), HORIZON_MICROS);
    intervalMicros = Math.min(cycle.intervalMicros(), (double) HORIZON_MICROS);
    listenMicros = Math.min(cycle.listenMicros(), HORIZON_MICROS);
    lastBeaconOffsetMicros = train.offsetMicros() + (train.count() - 1) * train.spacingMicros();
    awakeMicros =
        Math.max(listenMicros, train.count() == 0 ? 0 : lastBeaconOffsetMicros + beaconMicros);
    windowCount = countUnlimited(Math.min(cycle.endMicros(), HORIZON_MICROS));
  }

  /** Returns how long each window keeps the radio awake. */
  long getAwakeMicros() {
    return awakeMicros;
  }

  /** Returns whether the radio never sleeps between two windows. */
  boolean isContinuous() {
    return awakeMicros >= intervalMicros;
  }

  /** Returns whether the radio sleeps between any two windows, however their times are rounded. */
  boolean isDisjoint() {
    return awakeMicros + 1 < (long) intervalMicros;
  }

  /** Returns when window {@code index} opens, or never if the cycle has ended by then. */
  long getOpeningMicros(long index) {
    return index < windowCount ? computeOpening(index) : NEVER;
  }

  /** Returns how many windows open before {@code timeMicros}. */
  long countOpenings(long timeMicros) {
    return Math.min(windowCount, countUnlimited(timeMicros));
  }

  /** Returns how many beacons start before {@code timeMicros}. */
  long countBeacons(long timeMicros) {
    if (train.count() == 0) {
      return 0;
    }
    long index = countOpenings(timeMicros - lastBeaconOffsetMicros);
    long beaconCount = index * train.count();
    for (; getOpeningMicros(index) < timeMicros; index++) {
      beaconCount += countTrainBeacons(index, timeMicros);
    }
    return beaconCount;
  }

  /** Returns the start of the first beacon at or after {@code timeMicros}, or never. */
  long findNextBeacon(long timeMicros) {
    long nextMicros = NEVER;
    if (train.count() > 0) {
      for (long index = countOpenings(timeMicros - lastBeaconOffsetMicros);
          getOpeningMicros(index) < nextMicros;
          index++) {
        long offsetMicros =
            train.offsetMicros() + countTrainBeacons(index, timeMicros) * train.spacingMicros();
        nextMicros = Math.min(nextMicros, computeOpening(index) + offsetMicros);
      }
    }
    return nextMicros;
  }

  /** Returns the first time at or after {@code timeMicros} at which the cycle listens, or never. */
  long findListenStart(long timeMicros) {
    return listenMicros == 0
        ? NEVER
        : Math.max(timeMicros, getOpeningMicros(countOpenings(timeMicros - listenMicros + 1)));
  }

  /** Returns a time until which the cycle listens from {@code timeMicros} on; that time if none. */
  long findListenEnd(long timeMicros) {
    long openedCount = listenMicros == 0 ? 0 : countOpenings(timeMicros + 1);
    if (openedCount == 0) {
      return timeMicros;
    }
    long lastIndex = (listenMicros >= intervalMicros ? windowCount : openedCount) - 1;
    return Math.max(timeMicros, computeOpening(lastIndex) + listenMicros);
  }

  /** Counts the beacons before {@code timeMicros} of a train that has not ended by then. */
  private long countTrainBeacons(long index, long timeMicros) {
    long elapsedMicros = timeMicros - computeOpening(index) - train.offsetMicros();
    return elapsedMicros <= 0 ? 0 : (elapsedMicros - 1) / train.spacingMicros() + 1;
  }

  private long computeOpening(long index) {
    return startMicros + (long) (index * intervalMicros);
  }

  private long countUnlimited(long timeMicros) {
    if (timeMicros <= startMicros) {
      return 0;
    }
    long count = (long) ((timeMicros - startMicros) / intervalMicros);
    while (computeOpening(count) < timeMicros) {
      count++;
    }
    return count;
  }
}
