package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

/**
 * Divides the energy that is left until the next charge. Each use may spend what exceeds its
 * reserve, and a less valuable use has a larger reserve, so uses stop in reverse order of value as
 * the battery drains. Every query takes constant time.
 */
final class EnergyController {
  /** Nothing may spend the energy of this many sessions: it covers links that peers open. */
  private static final int OVERRUN_SESSIONS = 40;

  /** Shares of a full budget. */
  private static final double MAX_OVERRUN_SHARE = 0.03;

  private static final double URGENT_SHARE = 0.002;
  private static final double ROUTINE_SHARE = 0.005;

  /** What listening leaves for requests and crowds while it could use the whole budget. */
  private static final double LISTENING_MARGIN_SHARE = 0.05;

  /** What custody leaves for requests and crowds, and what prefetching leaves for all three. */
  private static final double CUSTODY_MARGIN_SHARE = 0.02;

  private static final double PREFETCH_MARGIN_SHARE = 0.15;

  /** Shares of the budget's mean power, reserved until the next charge. */
  private static final double MIN_LISTENING_SHARE = 0.2;

  private static final double SESSION_SHARE = 0.015;

  /** A share of the sustainable power; see {@link #getProtectedWatts}. */
  private static final double PROTECTED_SHARE = 0.65;

  private final DeviceClock clock;
  private final RadioProfile radio;
  private final double budgetWatts;
  private final double overrunShare;
  private ListeningPolicy.Plan plan = new ListeningPolicy.Plan(List.of(), 0, 0, 0, 0);
  private long planEndMicros;

  EnergyController(DeviceClock clock, RadioCosts costs) {
    this.clock = clock;
    radio = costs.radio();
    budgetWatts = costs.getBudgetWatts();
    overrunShare =
        Math.min(
            MAX_OVERRUN_SHARE,
            OVERRUN_SESSIONS * costs.getSessionJoules() / radio.budget().joules());
    planEndMicros = clock.getMonotonicMicros();
  }

  /**
   * Reserves energy for {@code next}, and returns the monotonic time at which to replace it: when
   * it ends, after a charge, or before it spends what minimal listening needs.
   */
  long reservePlan(ListeningPolicy.Plan next) {
    plan = next;
    double excessWatts = next.watts() - getMinListeningWatts();
    double validMicros =
        (double) Math.min(next.validMicros(), clock.getReading().microsUntilCharge());
    if (excessWatts > 0 && getUncommittedJoules() > 0) {
      validMicros = Math.min(validMicros, getUncommittedJoules() / excessWatts * Micros.SECOND);
    }
    planEndMicros = clock.getMonotonicMicros() + (long) validMicros + Micros.MINUTE;
    return planEndMicros;
  }

  double getPlannedWatts() {
    return plan.watts();
  }

  double getSpareJoules(EnergyUse use) {
    double reserveJoules =
        switch (use) {
          case URGENT_NOTES -> computeListeningJoules(0);
          case ROUTINE_NOTES -> computeListeningJoules(0) + URGENT_SHARE * radio.budget().joules();
          case REQUESTED_FILES -> computeFileReserve(plan.protectedWatts(), 0);
          case CUSTODY -> computeFileReserve(plan.protectedWatts(), CUSTODY_MARGIN_SHARE);
          case PREFETCH -> computeFileReserve(plan.forecastWatts(), PREFETCH_MARGIN_SHARE);
        };
    return Math.max(0, getUsableJoules() - reserveJoules);
  }

  /** Returns the listening power that a full budget sustains beside sleep and notes. */
  double getSustainableWatts() {
    double share = 1 - overrunShare - URGENT_SHARE - ROUTINE_SHARE - SESSION_SHARE;
    return Math.max(0, share * budgetWatts - radio.power().sleepWatts());
  }

  /** Returns the mean listening power that leaves the notes' reserve at the next charge. */
  double getAffordableWatts() {
    return Math.max(0, getUsableJoules() - getNoteJoules()) / getSecondsUntilCharge();
  }

  /**
   * Returns the affordable power less {@code marginFactor} times the margin for a crowd. The margin
   * never reduces the protected power.
   */
  double getPlannableWatts(double marginFactor) {
    double watts = getAffordableWatts();
    return Math.max(
        watts
            - marginFactor * computeMarginJoules(LISTENING_MARGIN_SHARE) / getSecondsUntilCharge(),
        Math.min(watts, getProtectedWatts()));
  }

  /** Returns the most power for {@code durationMicros} that leaves enough for the time after. */
  double getPeakWatts(long durationMicros) {
    double share = Math.min(1, (double) durationMicros / Micros.SECOND / getSecondsUntilCharge());
    double laterWatts = Math.min(getAffordableWatts(), getProtectedWatts());
    return laterWatts + (getAffordableWatts() - laterWatts) / share;
  }

  /** Returns the listening power that neither requested files nor earlier hours may reduce. */
  double getProtectedWatts() {
    return PROTECTED_SHARE * getSustainableWatts();
  }

  private double computeFileReserve(double listeningWatts, double marginShare) {
    double seconds = getSecondsUntilCharge();
    return computeListeningJoules(listeningWatts)
        + getNoteJoules()
        + SESSION_SHARE * budgetWatts * seconds
        + computeMarginJoules(marginShare);
  }

  /** Energy does not carry over, so a margin is no larger than what could still be spent. */
  private double computeMarginJoules(double share) {
    return Math.min(
        share * radio.budget().joules(), radio.power().listenWatts() * getSecondsUntilCharge());
  }

  /** Returns the cost of the current plan, followed by {@code laterWatts} until the next charge. */
  private double computeListeningJoules(double laterWatts) {
    double watts = Math.max(laterWatts, Math.min(plan.watts(), getMinListeningWatts()));
    double planSeconds =
        (double) Math.max(0, planEndMicros - clock.getMonotonicMicros()) / Micros.SECOND;
    return watts * getSecondsUntilCharge()
        + Math.max(0, plan.watts() - watts) * Math.min(planSeconds, getSecondsUntilCharge());
  }

  private double getUncommittedJoules() {
    return getUsableJoules() - getNoteJoules() - getMinListeningWatts() * getSecondsUntilCharge();
  }

  private double getUsableJoules() {
    return clock.getReading().remainingJoules()
        - overrunShare * radio.budget().joules()
        - radio.power().sleepWatts() * getSecondsUntilCharge();
  }

  private double getNoteJoules() {
    return (URGENT_SHARE + ROUTINE_SHARE) * radio.budget().joules();
  }

  private double getMinListeningWatts() {
    return MIN_LISTENING_SHARE * budgetWatts;
  }

  private double getSecondsUntilCharge() {
    return Math.max(1, (double) clock.getReading().microsUntilCharge() / Micros.SECOND);
  }
}
