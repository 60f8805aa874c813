package org.vikela.core.discovery.schedule;

/**
 * Estimates the share of contacts that a pattern catches. It assumes durations spread evenly on a
 * logarithmic scale, from the shortest contact to {@link #DURATION_RANGE} times that.
 */
final class CaptureModel {
  private static final double DURATION_RANGE = 10;
  private static final int DURATION_COUNT = 12;

  /** The assumed window of a peer that is synchronized with others and is not searching. */
  private static final double PEER_WINDOW_SECONDS = 0.25;

  /** The share of unsynchronized peers that are assumed to run the same pattern. */
  private static final double MUTUAL_SHARE = 0.8;

  /** The shape of the Lomax distribution of clock errors; a lower value has a heavier tail. */
  private static final int ERROR_SHAPE = 4;

  private final double[] usableSeconds = new double[DURATION_COUNT];

  CaptureModel(RadioCosts costs) {
    for (int index = 0; index < DURATION_COUNT; index++) {
      double factor = StrictMath.pow(DURATION_RANGE, index / (DURATION_COUNT - 1.0));
      usableSeconds[index] =
          costs.getSlotSeconds() + RadioCosts.SHORTEST_CONTACT_SECONDS * (factor - 1);
    }
  }

  /** Returns the probability that two windows overlap if their clocks differ by the given mean. */
  static double estimateOverlap(double windowSeconds, double meanErrorSeconds) {
    double base = 1 + windowSeconds / ((ERROR_SHAPE - 1) * meanErrorSeconds);
    double power = 1;
    for (int exponent = 0; exponent < ERROR_SHAPE; exponent++) {
      power *= base;
    }
    return 1 - 1 / power;
  }

  /** Returns the capture ratio for a peer whose window overlaps. */
  double estimateAligned(WakePattern pattern) {
    return estimateCapture(1 / pattern.periodSeconds(), 0);
  }

  /** Returns the capture ratio for a peer at a random phase that does not search. */
  double estimateOneSided(WakePattern pattern) {
    double period = pattern.periodSeconds();
    double overlap = Math.min(1, (pattern.windowSeconds() + PEER_WINDOW_SECONDS) / period);
    double coverage = computeCoverage(pattern, PEER_WINDOW_SECONDS);
    double probed = estimateCapture(coverage / period, 0);
    return overlap * estimateAligned(pattern) + (1 - overlap) * probed;
  }

  /** Returns the capture ratio for a peer at a random phase that probably searches too. */
  double estimateUnaligned(WakePattern pattern) {
    double period = pattern.periodSeconds();
    double overlap = Math.min(1, 2 * pattern.windowSeconds() / period);
    double hitsPerSecond = computeCoverage(pattern, pattern.windowSeconds()) / period;
    double mutual =
        overlap * estimateAligned(pattern)
            + (1 - overlap) * estimateCapture(hitsPerSecond, hitsPerSecond);
    return MUTUAL_SHARE * mutual + (1 - MUTUAL_SHARE) * estimateOneSided(pattern);
  }

  /** Returns the share of the peer's possible phases that the probes of one period reach. */
  private static double computeCoverage(WakePattern pattern, double peerWindowSeconds) {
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
