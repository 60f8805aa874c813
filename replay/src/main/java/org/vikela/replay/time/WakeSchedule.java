package org.vikela.replay.time;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.WakeCycle;

/** A device's wake cycles on its own clock, queried in true time. Intervals are half-open. */
public final class WakeSchedule {
  private final MonotonicClock clock;
  private final CycleWindows[] cycles;

  public WakeSchedule(List<WakeCycle> wakeCycles, MonotonicClock clock, long beaconMicros) {
    this.clock = clock;
    List<CycleWindows> waking = new ArrayList<>(wakeCycles.size());
    for (WakeCycle cycle : wakeCycles) {
      CycleWindows windows = new CycleWindows(cycle, beaconMicros);
      if (windows.getAwakeMicros() > 0) {
        waking.add(windows);
      }
    }
    cycles = waking.toArray(new CycleWindows[0]);
  }

  public MonotonicClock getClock() {
    return clock;
  }

  /** Returns the gaps between windows, with lengths on the device's clock. */
  public SleepGaps measureSleep(long startMicros, long endMicros) {
    return new SleepGaps(cycles, toFirstTick(startMicros), toFirstTick(endMicros));
  }

  public long countBeacons(long startMicros, long endMicros) {
    long startTick = toFirstTick(startMicros);
    long endTick = toFirstTick(endMicros);
    long beaconCount = 0;
    for (CycleWindows cycle : cycles) {
      beaconCount += cycle.countBeacons(endTick) - cycle.countBeacons(startTick);
    }
    return beaconCount;
  }

  /** Returns the start of the first beacon at or after {@code timeMicros}, or never. */
  public long findNextBeacon(long timeMicros) {
    long tick = toFirstTick(timeMicros);
    long nextTick = EventQueue.NEVER;
    for (CycleWindows cycle : cycles) {
      nextTick = Math.min(nextTick, cycle.findNextBeacon(tick));
    }
    return clock.toTrueMicros(nextTick);
  }

  /** Returns the first time at or after {@code timeMicros} at which a cycle listens, or never. */
  public long findListenStart(long timeMicros) {
    long tick = clock.toMonotonicMicros(timeMicros);
    long startTick = EventQueue.NEVER;
    for (CycleWindows cycle : cycles) {
      startTick = Math.min(startTick, cycle.findListenStart(tick));
    }
    return startTick == tick ? timeMicros : clock.toTrueMicros(startTick);
  }

  /**
   * Returns when uninterrupted listening from {@code timeMicros} ends, at most {@code limitMicros}.
   */
  public long findListenEnd(long timeMicros, long limitMicros) {
    long limitTick = toFirstTick(limitMicros);
    long endTick = clock.toMonotonicMicros(timeMicros);
    while (endTick < limitTick) {
      long previousTick = endTick;
      for (CycleWindows cycle : cycles) {
        endTick = Math.min(limitTick, cycle.findListenEnd(endTick));
      }
      if (endTick == previousTick) {
        return Math.max(timeMicros, clock.toTrueMicros(endTick));
      }
    }
    return limitMicros;
  }

  /** Returns the lowest reading that the clock has not shown before {@code trueMicros}. */
  private long toFirstTick(long trueMicros) {
    return clock.toMonotonicMicros(trueMicros - 1) + 1;
  }
}
