package org.vikela.core.discovery.schedule;

import java.util.ArrayList;
import java.util.List;

/** Enumerates the wake patterns that are worth considering on a radio. */
final class PatternCatalog {
  private static final double MIN_WINDOW_SECONDS = 0.1;
  private static final double WINDOW_STEP = 1.3;

  /** The golden section: successive probes then fill the gaps that earlier ones left. */
  private static final double PHASE_ADVANCE = 0.381966;

  /** No pattern uses more than this multiple of the budget's mean power. */
  private static final double MAX_BUDGET_MULTIPLE = 3;

  /** A longer period is only for emergencies if a shorter one costs less than this budget share. */
  private static final double CHEAP_PERIOD_SHARE = 0.25;

  private final RadioCosts costs;
  private final double floorWatts;
  private final double maxWatts;
  private final int trainLength;
  private final List<WakePattern> patterns = new ArrayList<>();

  private PatternCatalog(RadioCosts costs, double floorWatts) {
    this.costs = costs;
    this.floorWatts = floorWatts;
    maxWatts = MAX_BUDGET_MULTIPLE * costs.getBudgetWatts();
    trainLength = costs.createTrain().count();
  }

  /** Returns a few hundred patterns, whose probes use about {@code floorWatts} or more. */
  static List<WakePattern> listPatterns(RadioCosts costs, double floorWatts) {
    PatternCatalog catalog = new PatternCatalog(costs, floorWatts);
    boolean emergency = false;
    for (double period = costs.getSlotSeconds();
        period <= RadioCosts.MAX_SLEEP_SECONDS;
        period *= 2) {
      if (emergency) {
        catalog.addMinimalPattern(period);
      } else {
        catalog.addProbingPatterns(period);
      }

      emergency |=
          costs.computeWakeJoules(0, 0) / period < CHEAP_PERIOD_SHARE * costs.getBudgetWatts();
    }

    return catalog.patterns;
  }

  private void addMinimalPattern(double period) {
    patterns.add(new WakePattern(period, 2 * MIN_WINDOW_SECONDS, roundProbeCount(0.1), 0));
  }

  private void addProbingPatterns(double period) {
    for (double window = MIN_WINDOW_SECONDS; window < period / 4; window *= WINDOW_STEP) {
      // A beacon tests as many phases as the peer's window is long; listening may be cheaper.
      boolean listening =
          costs.computeWakeJoules(0, trainLength)
              > costs.radio().power().listenWatts() * Math.max(window, 0.25);
      double listenSeconds = listening ? period : 0;
      double probeJoules = costs.computeWakeJoules(listenSeconds, trainLength);
      double maxCount = listening ? 1 : period / Math.max(window, WakePattern.MIN_INTERVAL_SECONDS);
      double watts = floorWatts;
      double count;
      do {
        count = Math.min(maxCount, watts * period / probeJoules);
        patterns.add(new WakePattern(period, window, roundProbeCount(count), listenSeconds));
        watts *= watts < maxWatts / 20 ? 3 : 1.5;
      } while (count < maxCount && watts < maxWatts / 2);
    }
  }

  /** Returns a nearby count whose ratio to the period is far from every simple fraction. */
  private static double roundProbeCount(double count) {
    return count > 1
        ? Math.floor(count) + PHASE_ADVANCE
        : 1 / (Math.floor(1 / count) + PHASE_ADVANCE);
  }
}
