package org.vikela.core.discovery.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Selects the wake pattern whose captured value exceeds the price of its energy by the most. */
public final class PatternSelector {
  /**
   * A pattern and its estimates.
   *
   * @param formerWindow whether the window is repeated on a replaced slot clock
   * @param aligned the capture ratio for peers whose windows overlap
   * @param unaligned the capture ratio for peers at a random phase that mostly search too
   * @param oneSided the capture ratio for peers at a random phase that do not search
   */
  public record Candidate(
      WakePattern pattern,
      boolean formerWindow,
      double watts,
      double aligned,
      double unaligned,
      double oneSided) {
    /** Returns the share of the value of {@code demand} that the pattern catches. */
    public double estimateCapture(Demand demand) {
      return computeValue(
              demand,
              estimateOverlap(demand.errorSeconds()),
              estimateOverlap(demand.getRemoteErrorSeconds()))
          / demand.getTotalWatts();
    }

    private double estimateOverlap(double errorSeconds) {
      return CaptureModel.estimateOverlap(pattern.windowSeconds(), errorSeconds);
    }

    private double computeValue(Demand demand, double overlap, double remoteOverlap) {
      double nearWatts = demand.alignedWatts() + (formerWindow ? demand.formerWatts() : 0);
      double insideWatts = nearWatts * overlap + demand.remoteWatts() * remoteOverlap;
      double outsideWatts = demand.getTotalWatts() - demand.unalignedWatts() - insideWatts;
      return insideWatts * aligned + demand.unalignedWatts() * unaligned + outsideWatts * oneSided;
    }
  }

  /** Sorted by window, those with a former window last. */
  private final List<Candidate> candidates = new ArrayList<>();

  private final Candidate cheapest;

  /**
   * Creates a selector that spends at least {@code floorWatts} on probes, except in emergencies.
   */
  public PatternSelector(RadioCosts costs, double floorWatts) {
    CaptureModel model = new CaptureModel(costs);
    List<Candidate> doubled = new ArrayList<>();
    for (WakePattern pattern : PatternCatalog.listPatterns(costs, floorWatts)) {
      double windowWatts = pattern.computeWindowWatts(costs);
      double watts = windowWatts + pattern.computeProbeWatts(costs);
      double aligned = model.estimateAligned(pattern);
      double unaligned = model.estimateUnaligned(pattern);
      double oneSided = model.estimateOneSided(pattern);
      candidates.add(new Candidate(pattern, false, watts, aligned, unaligned, oneSided));
      doubled.add(new Candidate(pattern, true, watts + windowWatts, aligned, unaligned, oneSided));
    }
    candidates.addAll(doubled);
    cheapest = Collections.min(candidates, Comparator.comparingDouble(Candidate::watts));
  }

  /**
   * Returns the best pattern within {@code limitWatts}, or else the cheapest. Takes one pass over
   * the catalog, about a microsecond.
   *
   * @param price the value of a joule; 1 if energy is not scarce
   */
  public Candidate selectPattern(Demand demand, double price, double limitWatts) {
    Candidate best = cheapest;
    double bestGain = Double.NEGATIVE_INFINITY;
    double windowSeconds = 0;
    double overlap = 0;
    double remoteOverlap = 0;
    boolean formerUseful = demand.formerWatts() > price * cheapest.watts();
    for (Candidate candidate :
        formerUseful ? candidates : candidates.subList(0, candidates.size() / 2)) {
      if (candidate.pattern().windowSeconds() != windowSeconds) {
        windowSeconds = candidate.pattern().windowSeconds();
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
    return best;
  }
}
