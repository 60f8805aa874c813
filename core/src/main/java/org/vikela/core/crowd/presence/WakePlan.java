package org.vikela.core.crowd.presence;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.WakeCycle;

/** The radio schedule in a crowd: the shared window, and single wakes for everything else. */
public final class WakePlan {
  /** No beacon is sent this near to an edge of the window, which covers clock error. */
  private static final long GUARD_MICROS = 40 * Micros.MILLISECOND;

  public static final long REPEAT_FILTER_MICROS = CrowdHeader.ROUND_MICROS / 2;

  /** Lets link events share a step and a commit; see journal/market-exchange.md. */
  private static final long COALESCING_MICROS = Micros.SECOND;

  private static final long SHORT_COALESCING_MICROS = 250 * Micros.MILLISECOND;

  private final CrowdContext context;
  private final RoundClock clock;
  private final List<WakeCycle> singleWakes = new ArrayList<>();
  private boolean lowLatency = true;

  public WakePlan(CrowdContext context, RoundClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Returns a cycle that listens once, from {@code startMicros} until {@code endMicros}. */
  public static WakeCycle createListening(long startMicros, long endMicros) {
    long durationMicros = endMicros - startMicros;
    return new WakeCycle(
        startMicros, endMicros, 2.0 * durationMicros, durationMicros, WakeCycle.BeaconTrain.NONE);
  }

  /** Returns the schedule that runs {@code cycles} among many neighbors. */
  public static RadioCommand.SetSchedule createSchedule(
      List<WakeCycle> cycles, boolean lowLatency) {
    return new RadioCommand.SetSchedule(
        cycles, REPEAT_FILTER_MICROS, lowLatency ? SHORT_COALESCING_MICROS : COALESCING_MICROS);
  }

  /** Selects the short coalescing interval, from the next schedule on. */
  public void setLowLatency(boolean enabled) {
    lowLatency = enabled;
  }

  public void addWake(WakeCycle wake) {
    singleWakes.add(wake);
    applySchedule();
  }

  public void removeWake(WakeCycle wake) {
    singleWakes.remove(wake);
    applySchedule();
  }

  /**
   * Sends {@code count} beacons at a random phase of the window that opens at {@code windowMicros}.
   */
  public void addBeacons(long windowMicros, int count) {
    long spacingMicros = (RoundClock.WINDOW_MICROS - 2 * GUARD_MICROS) / count;
    long offsetMicros = GUARD_MICROS + context.kernel().getRandom().nextLong(spacingMicros);
    addWake(
        new WakeCycle(
            windowMicros,
            windowMicros + RoundClock.WINDOW_MICROS,
            (double) CrowdHeader.ROUND_MICROS,
            0,
            new WakeCycle.BeaconTrain(count, offsetMicros, spacingMicros)));
  }

  /** Overrides the listening policy's schedule. */
  public void applySchedule() {
    singleWakes.removeIf(wake -> wake.endMicros() <= context.getNowMicros());
    List<WakeCycle> cycles = new ArrayList<>(singleWakes);
    cycles.add(clock.createListeningCycle());
    context.sessions().getRadioPlan().setOverride(createSchedule(cycles, lowLatency));
  }
}
