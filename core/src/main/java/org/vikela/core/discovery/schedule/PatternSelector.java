package org.vikela.core.discovery.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Selects the wake pattern whose captured value exceeds the price of its energy by the most. */
public final class PatternSelector {
  /** The powers of the asynchronous patterns, as multiples of the sustainable power. */
  private static final double[] ASYNCHRONOUS_LEVELS = {0.7, 0.85, 1, 1.1, 1.2};

  /** Those with a second window come last, and equal windows are adjacent. */
  private final List<Candidate> candidates = new ArrayList<>();

  private final int singleWindowCount;
  private final List<Candidate> emergencyCandidates = new ArrayList<>();
  private final double minWatts;

  /**
   * Creates a selector for one radio.
   *
   * @param floorWatts the least power of the probes, except when the battery is nearly empty
   * @param sustainableWatts the listening power that a full budget sustains
   */
  public PatternSelector(RadioCosts costs, double floorWatts, double sustainableWatts) {
    CaptureModel model = new CaptureModel(costs);
    for (double level : ASYNCHRONOUS_LEVELS) {

      candidates.add(
          model.ratePattern(new AsynchronousPattern(sustainableWatts, level * sustainableWatts)));
    }
    List<WindowPattern> patterns = PatternCatalog.listPatterns(costs, floorWatts);
    patterns.forEach(pattern -> candidates.add(model.ratePattern(pattern)));
    singleWindowCount = candidates.size();
    patterns.forEach(pattern -> candidates.add(model.ratePattern(pattern.addFormerWindow())));
    minWatts = Collections.min(candidates, Comparator.comparingDouble(Candidate::watts)).watts();
    PatternCatalog.listEmergencyPatterns(costs)
        .forEach(pattern -> emergencyCandidates.add(model.ratePattern(pattern)));
  }

  /**
   * Returns the best pattern within {@code limitWatts}, or an emergency pattern if none is. Takes
   * one pass over a few hundred candidates.
   *
   * @param price the value of a joule; 1 if energy is not scarce
   */
  public Candidate selectPattern(Demand demand, double price, double limitWatts) {
    Candidate best = null;
    double bestGain = Double.NEGATIVE_INFINITY;
    double toleranceSeconds = 0;
    double overlap = 0;
    double remoteOverlap = 0;
    int count = demand.formerWatts() > price * minWatts ? candidates.size() : singleWindowCount;
    for (int index = 0; index < count; index++) {
      Candidate candidate = candidates.get(index);
      if (candidate.pattern().getToleranceSeconds() != toleranceSeconds) {
        toleranceSeconds = candidate.pattern().getToleranceSeconds();
        overlap = candidate.estimateOverlap(demand.errorSeconds());
        remoteOverlap = candidate.estimateOverlap(demand.getRemoteErrorSeconds());
      }
      double gain =
          candidate.computeValue(demand, overlap, remoteOverlap) - price * candidate.watts();
      if (gain > bestGain && candidate.watts() <= limitWatts) {
        best = candidate;
        bestGain = gain;
      }
    }
    return best != null ? best : selectEmergencyPattern(limitWatts);
  }

  private Candidate selectEmergencyPattern(double limitWatts) {
    for (Candidate candidate : emergencyCandidates) {
      if (candidate.watts() <= limitWatts) {
        return candidate;
      }
    }
    return emergencyCandidates.get(emergencyCandidates.size() - 1);
  }
}
