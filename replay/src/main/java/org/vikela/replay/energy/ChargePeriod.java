package org.vikela.replay.energy;

import org.vikela.core.platform.RadioProfile;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.settings.RunSettings;

/** The interval between two charges, and the energy that the radio may spend in it. */
public record ChargePeriod(long startMicros, long endMicros, double budgetJoules) {
  private static final double MIN_FIRST_PERIOD_JOULES = 2_000;

  /**
   * Returns the period that contains {@code timeMicros}. The first one is shorter, and prorated.
   */
  public static ChargePeriod findPeriod(RunSettings settings, int device, long timeMicros) {
    if (settings.installations().hasMains(device)) {
      RadioProfile.Budget budget = RadioProfile.Budget.UNLIMITED;
      long startMicros = timeMicros - timeMicros % budget.periodMicros();
      return new ChargePeriod(startMicros, startMicros + budget.periodMicros(), budget.joules());
    }
    RadioProfile.Budget budget = settings.radio().budget();
    double firstShare = RandomStream.CHARGE_PHASE.drawUniform(settings.seed(), device, 0, 0);
    long firstChargeMicros = 1 + (long) (firstShare * budget.periodMicros());
    if (timeMicros < firstChargeMicros) {
      double joules = Math.max(MIN_FIRST_PERIOD_JOULES, firstShare * budget.joules());
      return new ChargePeriod(0, firstChargeMicros, Math.min(budget.joules(), joules));
    }
    long startMicros = timeMicros - (timeMicros - firstChargeMicros) % budget.periodMicros();
    return new ChargePeriod(startMicros, startMicros + budget.periodMicros(), budget.joules());
  }
}
