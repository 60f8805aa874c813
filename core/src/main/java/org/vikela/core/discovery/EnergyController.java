package org.vikela.core.discovery;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;

/**
 * Divides the energy that is left until the next charge. Each use may spend what exceeds its
 * reserve, and a less valuable use has a larger reserve, so uses stop in reverse order of value as
 * the battery drains. Every query is constant time.
 */
final class EnergyController {
  /** Reserves, as shares of a full budget, for spending that cannot be scheduled in advance. */
  private static final double OVERRUN_SHARE = 0.002;

  private static final double URGENT_SHARE = 0.003;
  private static final double ROUTINE_SHARE = 0.01;
  private static final double REQUEST_SHARE = 0.1;
  private static final double CUSTODY_SHARE = 0.1;

  /** Reserves, as shares of the budget's mean power, for the time until the next charge. */
  private static final double MINIMUM_LISTENING_SHARE = 0.2;

  private static final double NOTE_SHARE = 0.03;

  private final DeviceClock clock;
  private final RadioProfile radio;

  EnergyController(DeviceClock clock, RadioProfile radio) {
    this.clock = clock;
    this.radio = radio;
  }

  double getSpareJoules(EnergyUse use, double listeningWatts) {
    Reading reading = clock.getReading();
    double seconds = reading.microsUntilCharge() / (double) Micros.SECOND;
    double budgetJoules = radio.budget().joules();
    double budgetWatts = budgetJoules * Micros.SECOND / radio.budget().periodMicros();
    double watts = radio.power().sleepWatts();
    double share = OVERRUN_SHARE;
    if (use.compareTo(EnergyUse.REQUESTED_FILES) < 0) {
      watts += Math.min(listeningWatts, MINIMUM_LISTENING_SHARE * budgetWatts);
      share += use == EnergyUse.ROUTINE_NOTES ? URGENT_SHARE : 0;
    } else {
      watts += listeningWatts + NOTE_SHARE * budgetWatts;
      share += URGENT_SHARE + ROUTINE_SHARE;
      share += use == EnergyUse.REQUESTED_FILES ? 0 : REQUEST_SHARE;
      share += use == EnergyUse.PREFETCH ? CUSTODY_SHARE : 0;
    }
    return Math.max(0, reading.remainingJoules() - watts * seconds - share * budgetJoules);
  }

  double getAffordableWatts() {
    Reading reading = clock.getReading();
    double joules =
        reading.remainingJoules()
            - (OVERRUN_SHARE + URGENT_SHARE + ROUTINE_SHARE) * radio.budget().joules();
    return joules * Micros.SECOND / Math.max(1, reading.microsUntilCharge())
        - radio.power().sleepWatts();
  }
}
