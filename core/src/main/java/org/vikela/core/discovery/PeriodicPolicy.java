package org.vikela.core.discovery;

import org.vikela.core.discovery.schedule.FixedSchedule;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/** The {@code periodic} baseline: the best fixed asynchronous schedule for a given power. */
final class PeriodicPolicy implements ListeningPolicy {
  private static final long REVIEW_MICROS = 3 * Micros.HOUR;

  private final RadioCosts costs;
  private final EnergyController energy;
  private final double designWatts;
  private final long startMicros;

  PeriodicPolicy(Kernel kernel, RadioCosts costs, EnergyController energy) {
    this.costs = costs;
    this.energy = energy;
    double milliwatts = kernel.getPolicies().getValue(ListeningParameters.PERIODIC_POWER);
    designWatts = milliwatts > 0 ? milliwatts / 1_000 : energy.getSustainableWatts();
    startMicros = kernel.getClock().getMonotonicMicros() - kernel.getRandom().nextLong(Micros.HOUR);
  }

  @Override
  public Plan createPlan() {
    return createPlan(Math.min(designWatts, energy.getAffordableWatts()), REVIEW_MICROS);
  }

  /**
   * Returns a plan with the beacon interval of the design power that uses at most {@code watts}.
   */
  Plan createPlan(double watts, long validMicros) {
    FixedSchedule schedule = FixedSchedule.createPeriodic(costs, startMicros, designWatts, watts);
    return new Plan(
        schedule.cycles(),
        schedule.watts(),
        Math.min(validMicros, REVIEW_MICROS),
        designWatts,
        designWatts);
  }

  double getDesignWatts() {
    return designWatts;
  }
}
