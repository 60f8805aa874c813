package org.vikela.core.discovery.schedule;

import java.util.ArrayList;
import java.util.List;

/** Enumerates the wake patterns that are worth considering on a radio. */
final class PatternCatalog {
  private static final double MIN_WINDOW_SECONDS = 0.08;
  private static final double WINDOW_STEP = 1.18;

  /** The golden section: successive probes then fill the gaps that earlier ones left. */
  private static final double PHASE_ADVANCE = 0.381966;

  /** The most power of a pattern, as a share of the budget's mean power. */
  private static final double MAX_WINDOW_SHARE = 3;

  /**
   * Probing harder in bursts would pay only if the peers chose the same hours, which they do not.
   */
  private static final double MAX_PROBING_SHARE = 1.3;

  private static final double FINE_STEP_SHARE = 0.15;
  private static final double COARSE_PROBE_STEP = 3;
  private static final double FINE_PROBE_STEP = 1.3;
  private static final double EMERGENCY_PROBE_COUNT = 0.1;

  /** A longer period is only for emergencies if a shorter one costs less than this budget share. */
  private static final double CHEAP_PERIOD_SHARE = 0.25;

  private final RadioCosts costs;
  private final double floorWatts;

  private final int trainLength;
  private final List<List<WindowPattern>> rows = new ArrayList<>();

  private PatternCatalog(RadioCosts costs, double floorWatts) {
    this.costs = costs;
    this.floorWatts = floorWatts;

    trainLength = costs.createTrain().count();
  }

  /** Returns a row for each period and window, with probes from about {@code floorWatts} up. */
  static List<List<WindowPattern>> listRows(RadioCosts costs, double floorWatts) {
    PatternCatalog catalog = new PatternCatalog(costs, floorWatts);
    boolean cheap = false;
    for (double period = costs.getSlotSeconds();
        !cheap && period <= RadioCosts.MAX_SLEEP_SECONDS;
        period *= 2) {
      for (double window = MIN_WINDOW_SECONDS; window < period / 4; window *= WINDOW_STEP) {
        catalog.addProbingPatterns(period, window);
      }
      cheap = costs.computeWakeJoules(0, 0) / period < CHEAP_PERIOD_SHARE * costs.getBudgetWatts();
    }
    catalog.rows.removeIf(List::isEmpty);
    return catalog.rows;
  }

  /** Returns narrow windows at ever longer periods, for a battery that is nearly empty. */
  static List<WindowPattern> listEmergencyPatterns(RadioCosts costs) {
    List<WindowPattern> patterns = new ArrayList<>();
    for (double period = costs.getSlotSeconds();
        period <= RadioCosts.MAX_SLEEP_SECONDS;
        period *= 2) {
      patterns.add(
          new WindowPattern(
              period,
              CaptureModel.PEER_WINDOW_SECONDS,
              roundProbeCount(EMERGENCY_PROBE_COUNT),
              0,
              false));
    }
    return patterns;
  }

  private void addProbingPatterns(double period, double window) {
    // A beacon tests as many phases as the peer's window is long; listening may be cheaper.
    boolean listening =
        costs.computeWakeJoules(0, trainLength)
            > costs.radio().power().listenWatts()
                * Math.max(window, CaptureModel.PEER_WINDOW_SECONDS);
    double listenSeconds = listening ? period : 0;
    double probeJoules = costs.computeWakeJoules(listenSeconds, trainLength);
    double maxCount = listening ? 1 : period / Math.max(window, WindowPattern.MIN_INTERVAL_SECONDS);
    List<WindowPattern> row = new ArrayList<>();
    rows.add(row);
    double count = 0;
    for (double watts = floorWatts;
        count < maxCount;
        watts *=
            watts < FINE_STEP_SHARE * costs.getBudgetWatts()
                ? COARSE_PROBE_STEP
                : FINE_PROBE_STEP) {
      double maxShare = count == 0 ? MAX_WINDOW_SHARE : MAX_PROBING_SHARE;
      count = Math.min(maxCount, watts * period / probeJoules);
      WindowPattern pattern =
          new WindowPattern(period, window, roundProbeCount(count), listenSeconds, false);
      if (pattern.computeWatts(costs) > maxShare * costs.getBudgetWatts()) {
        return;
      }
      row.add(pattern);
    }
  }

  /** Returns a nearby count whose ratio to the period is far from every simple fraction. */
  private static double roundProbeCount(double count) {
    return count > 1
        ? Math.floor(count) + PHASE_ADVANCE
        : 1 / (Math.floor(1 / count) + PHASE_ADVANCE);
  }
}
