package org.vikela.core.discovery.schedule;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;

/**
 * Estimates the share of contacts that a pattern catches. It assumes durations spread evenly on a
 * logarithmic scale, from the shortest contact to {@link #DURATION_RANGE} times that.
 */
final class CaptureModel {
  private static final double DURATION_RANGE = 10;
  private static final int DURATION_COUNT = 12;

  /** The assumed window of a peer that is synchronized with others and is not searching. */
  static final double PEER_WINDOW_SECONDS = 0.25;

  /** The share of unsynchronized peers that are assumed to run the same pattern. */
  private static final double MUTUAL_SHARE = 0.8;

  /** Clock errors follow a Lomax distribution of shape 32, which is nearly exponential. */
  private static final int ERROR_SHAPE_LOG2 = 5;

  private final double[] usableSeconds = new double[DURATION_COUNT];

  private final RadioCosts costs;

  CaptureModel(RadioCosts costs) {
    this.costs = costs;
    for (int index = 0; index < DURATION_COUNT; index++) {
      double factor = StrictMath.pow(DURATION_RANGE, index / (DURATION_COUNT - 1.0));
      usableSeconds[index] =
          costs.getSlotSeconds() + RadioCosts.SHORTEST_CONTACT_SECONDS * (factor - 1);
    }
  }

  /** Returns the probability that two windows overlap if their clocks differ by the given mean. */
  static double estimateOverlap(double windowSeconds, double meanErrorSeconds) {
    double power = 1 + windowSeconds / (((1 << ERROR_SHAPE_LOG2) - 1) * meanErrorSeconds);
    for (int squaring = 0; squaring < ERROR_SHAPE_LOG2; squaring++) {
      power *= power;
    }
    return 1 - 1 / power;
  }

  Candidate ratePattern(WindowPattern pattern) {
    double period = pattern.periodSeconds();
    double window = pattern.windowSeconds();
    double aligned = estimateCapture(1 / period, 0);
    double probed = estimateCapture(computeCoverage(pattern, PEER_WINDOW_SECONDS) / period, 0);
    double oneSided =
        Estimates.interpolate(probed, aligned, (window + PEER_WINDOW_SECONDS) / period);
    double hitsPerSecond = computeCoverage(pattern, window) / period;
    double mutual =
        Estimates.interpolate(
            estimateCapture(hitsPerSecond, hitsPerSecond), aligned, 2 * window / period);
    return new Candidate(
        pattern,
        pattern.computeWatts(costs),
        aligned,
        aligned,
        pattern.formerWindow() ? aligned : oneSided,
        Estimates.interpolate(oneSided, mutual, MUTUAL_SHARE),
        oneSided,
        estimateVisitorCapture(window / period),
        Math.min(1, pattern.probesPerPeriod() * costs.getSearchDuty()));
  }

  Candidate ratePattern(AsynchronousPattern pattern) {
    FixedSchedule schedule = pattern.createSchedule(costs, 0);
    double beaconSeconds = schedule.cycles().get(0).intervalMicros() / Micros.SECOND;
    double latencySeconds = schedule.cycles().get(1).intervalMicros() / Micros.SECOND;
    double coverage =
        Math.min(1, PEER_WINDOW_SECONDS / beaconSeconds + beaconSeconds / 2 / latencySeconds);
    double oneSided =
        estimateCapture(coverage / Math.max(beaconSeconds, costs.getSlotSeconds()), 0);
    double unaligned =
        Estimates.interpolate(oneSided, estimateCapture(1 / latencySeconds, 0), MUTUAL_SHARE);
    double aligned = Estimates.interpolate(oneSided, unaligned, MUTUAL_SHARE);
    return new Candidate(
        pattern,
        schedule.watts(),
        aligned,
        oneSided,
        aligned,
        unaligned,
        oneSided,
        estimateVisitorCapture(beaconSeconds / 2 / latencySeconds),
        Math.min(1, costs.getSlotSeconds() / beaconSeconds * costs.getSearchDuty()));
  }

  /** Returns the ratio for beaconing visitors that stay for about two periods. */
  private double estimateVisitorCapture(double listeningDuty) {
    double missedShare = Math.max(0, 1 - listeningDuty / costs.getSearchDuty());
    return 1 - missedShare * missedShare;
  }

  /** Returns the share of the peer's possible phases that the probes of one period reach. */
  private static double computeCoverage(WindowPattern pattern, double peerWindowSeconds) {
    double seconds = pattern.probesPerPeriod() * (pattern.probeListenSeconds() + peerWindowSeconds);
    return Math.min(1, seconds / pattern.periodSeconds());
  }

  /** Returns the capture ratio of two independent, evenly spaced series of opportunities. */
  private double estimateCapture(double firstPerSecond, double secondPerSecond) {
    double missed = 0;
    for (double seconds : usableSeconds) {
      missed +=
          Math.max(0, 1 - seconds * firstPerSecond) * Math.max(0, 1 - seconds * secondPerSecond);
    }
    return 1 - missed / DURATION_COUNT;
  }
}
