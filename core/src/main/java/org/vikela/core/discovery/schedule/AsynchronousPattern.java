package org.vikela.core.discovery.schedule;

import java.util.List;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.WakeCycle;

/** The periodic schedule with no shared window, which is best while nearly all clocks differ. */
record AsynchronousPattern(double designWatts, double limitWatts) implements WakePattern {
  @Override
  public double getToleranceSeconds() {
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public List<WakeCycle> createCycles(
      RadioCosts costs, SlotPhase phase, SlotPhase formerPhase, double stagger) {
    return createSchedule(
            costs,
            phase.monotonicMicros()
                - Math.floorMod(phase.monotonicMicros(), Micros.DAY)
                - (long) (stagger * Micros.HOUR))
        .cycles();
  }

  FixedSchedule createSchedule(RadioCosts costs, long startMicros) {
    return FixedSchedule.createPeriodic(costs, startMicros, designWatts, limitWatts);
  }
}
