package org.vikela.core.discovery;

import org.vikela.core.discovery.predict.LinearGapPredictor;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;

/**
 * The {@code linear} baseline: the periodic schedule, with more listening from half to twice the
 * inter-contact time that a linear predictor expects. The remaining energy sets the power outside.
 */
final class LinearPolicy implements ListeningPolicy {
  private final DeviceClock clock;
  private final EnergyController energy;
  private final PeriodicPolicy periodic;
  private final LinearGapPredictor predictor = new LinearGapPredictor();
  private final double boost;
  private long lastContactMicros;

  LinearPolicy(Kernel kernel, RadioCosts costs, EnergyController energy) {
    this.energy = energy;
    clock = kernel.getClock();
    periodic = new PeriodicPolicy(kernel, costs, energy);
    boost = kernel.getPolicies().getValue(ListeningParameters.LINEAR_BOOST);
    lastContactMicros = clock.getMonotonicMicros();
  }

  @Override
  public void recordContact() {
    predictor.recordGap(clock.getMonotonicMicros() - lastContactMicros);
    lastContactMicros = clock.getMonotonicMicros();
  }

  @Override
  public Plan createPlan() {
    long elapsedMicros = clock.getMonotonicMicros() - lastContactMicros;
    long untilStartMicros = predictor.predictGapMicros() / 2 - elapsedMicros;
    long untilEndMicros = predictor.predictGapMicros() * 2 - elapsedMicros;
    double watts = Math.min(periodic.getDesignWatts(), energy.getAffordableWatts());
    if (untilStartMicros > 0) {
      return periodic.createPlan(watts, untilStartMicros);
    }
    return untilEndMicros > 0
        ? periodic.createPlan(watts * (1 + boost), untilEndMicros)
        : periodic.createPlan();
  }
}
