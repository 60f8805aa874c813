package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.discovery.ListeningPolicy.Plan;
import org.vikela.core.discovery.schedule.FixedSchedule;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.WakeCycle;

/**
 * Continuous listening after a boot, which hears peers at any phase. A handset is often switched on
 * just before it is needed.
 */
final class BootScan {
  private static final long MAX_SCAN_MICROS = 10 * Micros.MINUTE;
  private static final double MAX_BUDGET_SHARE = 0.015;

  /** Enough to hear each window in range once. Repeated reboots cannot drain a battery with it. */
  private static final long LOW_BATTERY_SCAN_MICROS = 20 * Micros.SECOND;

  /** Keeps devices that boot together from beaconing at the same instants. */
  private static final long MAX_JITTER_MICROS = 100 * Micros.MILLISECOND;

  private final DeviceClock clock;
  private final EnergyController energy;
  private final long endMicros;
  private final FixedSchedule schedule;

  BootScan(Kernel kernel, RadioCosts costs, EnergyController energy) {
    this.energy = energy;
    clock = kernel.getClock();
    double affordableSeconds =
        MAX_BUDGET_SHARE * costs.radio().budget().joules() / costs.radio().power().listenWatts();
    long remainingMicros =
        energy.getAffordableWatts() > energy.getProtectedWatts()
            ? Math.min(MAX_SCAN_MICROS, (long) (affordableSeconds * Micros.SECOND))
                - clock.getUptimeMicros()
            : 0;
    long startMicros = clock.getMonotonicMicros() + kernel.getRandom().nextLong(MAX_JITTER_MICROS);
    endMicros = startMicros + Math.max(LOW_BATTERY_SCAN_MICROS, remainingMicros);
    schedule = FixedSchedule.createContinuous(costs, startMicros, endMicros);
  }

  /** Returns {@code plan} with the rest of the scan, if any; the result then ends with the scan. */
  Plan extendPlan(Plan plan) {
    long remainingMicros = endMicros - clock.getMonotonicMicros();
    if (remainingMicros <= 0 || energy.getAffordableWatts() == 0) {
      return plan;
    }
    List<WakeCycle> cycles = new ArrayList<>(plan.cycles());
    cycles.addAll(schedule.cycles());
    return new Plan(
        cycles, schedule.watts(), remainingMicros, plan.forecastWatts(), plan.protectedWatts());
  }
}
