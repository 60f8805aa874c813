package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

/**
 * Divides the energy that is left until the next charge. It lowers the listening mode until the
 * forecast fits, sessions included. Every other use may spend what exceeds its reserve, and a less
 * valuable use has a larger reserve, so uses stop in reverse order of value as the battery drains.
 */
final class EnergyGovernor {
  /** Shares of a full budget. Nothing may spend the first: it covers the links that peers open. */
  private static final double OVERRUN_SHARE = 0.03;

  private static final double URGENT_SHARE = 0.002;
  private static final double ROUTINE_SHARE = 0.005;

  /** What each use leaves for optional sessions and for the more valuable uses. */
  private static final double REQUEST_MARGIN_SHARE = 0.01;

  private static final double CUSTODY_MARGIN_SHARE = 0.03;
  private static final double PREFETCH_MARGIN_SHARE = 0.15;

  /**
   * The share of the sustainable power below which files and optional sessions never push
   * listening.
   */
  private static final double PROTECTED_SHARE = 0.8;

  /** Files leave this multiple of the listening forecast, which omits bursts of contacts. */
  private static final double FORECAST_MARGIN_FACTOR = 1.15;

  private static final double MAX_PRICE = 1 << 14;
  private static final long SESSION_MEMORY_MICROS = 2 * Micros.DAY;
  private static final long SESSION_PRIOR_MICROS = 4 * Micros.HOUR;

  private final DeviceClock clock;
  private final RadioProfile radio;
  private final ModeModel model;
  private final double minimumWatts;
  private double plannedWatts;
  private long planEndMicros;

  /** The mean listening power until the next charge if energy were plentiful. */
  private double desiredWatts;

  /** The power of the policy's cheapest mode, without which the device may not be found. */
  private double floorWatts;

  /** The energy of recent sessions and the time that they span, both decayed. */
  private double sessionJoules;

  private double sessionSpanMicros = SESSION_PRIOR_MICROS;
  private long sessionUpdateMicros;

  EnergyGovernor(DeviceClock clock, RadioProfile radio) {
    this.clock = clock;
    this.radio = radio;
    model = new ModeModel(radio);
    minimumWatts = model.computeWatts(ListeningMode.MINIMUM, 0);
    sessionUpdateMicros = clock.getMonotonicMicros();
  }

  /** Returns the listening power that a full budget sustains beside sleep and the reserves. */
  static double getSustainableWatts(RadioProfile radio) {
    double joules = (1 - OVERRUN_SHARE - URGENT_SHARE - ROUTINE_SHARE) * radio.budget().joules();
    return Math.max(
        0, joules * Micros.SECOND / radio.budget().periodMicros() - radio.cpu().sleepWatts());
  }

  /**
   * Returns the mode for the next {@code validMicros}, and reserves its energy.
   *
   * @param current the conditions during {@code validMicros}
   * @param hourly the conditions in each of the next 24 hours, which later days repeat
   */
  ListeningMode planListening(
      ListeningPolicy policy,
      ListeningPolicy.Conditions current,
      long validMicros,
      List<ListeningPolicy.Conditions> hourly) {
    decaySessions();
    planEndMicros = clock.getMonotonicMicros() + validMicros;
    desiredWatts = forecastWatts(policy, hourly, 1);
    ListeningMode floor = policy.selectMode(current, MAX_PRICE);
    floorWatts = model.computeWatts(floor, current.permanentNeighborCount());
    for (double price = 1; price < MAX_PRICE; price *= 2) {
      ListeningMode mode = policy.selectMode(current, price);
      plannedWatts = model.computeWatts(mode, current.permanentNeighborCount());
      double laterWatts = price == 1 ? desiredWatts : forecastWatts(policy, hourly, price);
      if (computeListeningJoules(laterWatts) + getNoteJoules() <= getUsableJoules()) {
        return mode;
      }
    }
    // A forecast of sessions is no reason to become hard to find: they stop at their own reserves.
    for (ListeningMode mode : List.of(floor, ListeningMode.MINIMUM)) {
      plannedWatts = model.computeWatts(mode, current.permanentNeighborCount());
      if (computeListeningJoules(plannedWatts) < getUsableJoules()) {
        return mode;
      }
    }
    plannedWatts = model.computeWatts(ListeningMode.UNCONNECTABLE, 0);
    return ListeningMode.UNCONNECTABLE;
  }

  /** Adds a link that spent {@code durationMicros} on the base bearer to the forecast. */
  void recordLink(long durationMicros) {
    recordSession(radio.link().dial().joules() + getLinkWatts() * durationMicros / Micros.SECOND);
  }

  /** Adds a session that cost {@code joules} to the forecast. */
  void recordSession(double joules) {
    decaySessions();
    sessionJoules += joules;
  }

  /** Returns the power of a busy link on the base bearer. */
  double getLinkWatts() {
    return Math.max(
        radio.link().busyWatts(),
        radio.cpu().wakeJoules() * Micros.SECOND / radio.cpu().wakeMicros());
  }

  double getPlannedWatts() {
    return plannedWatts;
  }

  /** Takes constant time. */
  double getSpareJoules(EnergyUse use) {
    double forecastWatts = FORECAST_MARGIN_FACTOR * desiredWatts;
    double protectedWatts = limitToProtected(forecastWatts);
    double reserveJoules =
        switch (use) {
          case URGENT_NOTES, DELIVERIES -> computeListeningJoules(minimumWatts);
          case ROUTINE_NOTES ->
              computeListeningJoules(Math.min(floorWatts, protectedWatts))
                  + getSessionForecastJoules() / 2
                  + computeMarginJoules(URGENT_SHARE, getLinkWatts());
          case SOLE_COPY -> computeFileReserve(Math.min(floorWatts, protectedWatts), 0);
          case REQUESTED_FILES -> computeFileReserve(protectedWatts, REQUEST_MARGIN_SHARE);
          case CUSTODY -> computeFileReserve(protectedWatts, CUSTODY_MARGIN_SHARE);
          case PREFETCH -> computeFileReserve(forecastWatts, PREFETCH_MARGIN_SHARE);
        };
    return Math.max(0, getUsableJoules() - reserveJoules);
  }

  /** Returns how long optional sessions could keep a link busy without lowering the listening. */
  double getSpareLinkMicros() {
    double joules = getUsableJoules() - computeFileReserve(limitToProtected(desiredWatts), 0);
    return Math.max(0, joules) / getLinkWatts() * Micros.SECOND;
  }

  private double limitToProtected(double watts) {
    return Math.min(watts, PROTECTED_SHARE * getSustainableWatts(radio));
  }

  /** Returns the mean power until the next charge of the modes selected at {@code price}. */
  private double forecastWatts(
      ListeningPolicy policy, List<ListeningPolicy.Conditions> hourly, double price) {
    double hourCount = getSecondsUntilCharge() * Micros.SECOND / Micros.HOUR;
    double dayCount = Math.floor(hourCount / hourly.size());
    double wattHours = 0;
    for (int hour = 0; hour < hourly.size(); hour++) {
      ListeningPolicy.Conditions conditions = hourly.get(hour);
      wattHours +=
          (dayCount + Estimates.clamp(hourCount - dayCount * hourly.size() - hour, 0, 1))
              * model.computeWatts(
                  policy.selectMode(conditions, price), conditions.permanentNeighborCount());
    }
    return wattHours / hourCount;
  }

  private double computeFileReserve(double listeningWatts, double marginShare) {
    return computeListeningJoules(listeningWatts)
        + getNoteJoules()
        + computeMarginJoules(marginShare, radio.scan().windowWatts());
  }

  /** Energy does not carry over, so a margin is no more than {@code maxWatts} could still spend. */
  private double computeMarginJoules(double budgetShare, double maxWatts) {
    return Math.min(budgetShare * radio.budget().joules(), maxWatts * getSecondsUntilCharge());
  }

  /** Returns the cost of the current plan, followed by {@code laterWatts} until the next charge. */
  private double computeListeningJoules(double laterWatts) {
    double planSeconds = (double) (planEndMicros - clock.getMonotonicMicros()) / Micros.SECOND;
    return laterWatts * getSecondsUntilCharge()
        + Math.max(0, plannedWatts - laterWatts)
            * Estimates.clamp(planSeconds, 0, getSecondsUntilCharge());
  }

  private double getUsableJoules() {
    RadioProfile.Wifi wifi = radio.wifi();
    double peakWatts = getLinkWatts() + (wifi == null ? 0 : wifi.sendWatts());
    return clock.getReading().remainingJoules()
        - computeMarginJoules(OVERRUN_SHARE, peakWatts)
        - radio.cpu().sleepWatts() * getSecondsUntilCharge();
  }

  private double getNoteJoules() {
    return computeMarginJoules(URGENT_SHARE + ROUTINE_SHARE, getLinkWatts())
        + getSessionForecastJoules();
  }

  private double getSessionForecastJoules() {
    return sessionJoules * Micros.SECOND / sessionSpanMicros * getSecondsUntilCharge();
  }

  private void decaySessions() {
    double decay =
        Estimates.computeDecay(
            clock.getMonotonicMicros() - sessionUpdateMicros, SESSION_MEMORY_MICROS);
    sessionJoules *= decay;
    sessionSpanMicros = Estimates.interpolate(SESSION_MEMORY_MICROS, sessionSpanMicros, decay);
    sessionUpdateMicros = clock.getMonotonicMicros();
  }

  private double getSecondsUntilCharge() {
    return Math.max(1, (double) clock.getReading().microsUntilCharge() / Micros.SECOND);
  }
}
