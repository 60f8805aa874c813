package org.vikela.core.discovery.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Selects the wake pattern whose captured value exceeds the price of its energy by the most. */
public final class PatternSelector {
  /** The powers of the asynchronous patterns, as multiples of the sustainable power. */
  private static final double[] ASYNCHRONOUS_LEVELS = {0.7, 0.85, 1, 1.1, 1.2};

  /** A selector is immutable and has hundreds of patterns, so the devices of a process share it. */
  private static final AtomicReference<@Nullable PatternSelector> LATEST = new AtomicReference<>();

  private record Inputs(RadioCosts costs, double floorWatts, double sustainableWatts) {}

  private final Inputs inputs;

  /**
   * The candidates of a row have one window and ever more probes. Rows are in ascending order of
   * their least power.
   */
  private final List<Candidate[]> rows = new ArrayList<>();

  private final List<Candidate> emergencyCandidates = new ArrayList<>();

  private PatternSelector(RadioCosts costs, double floorWatts, double sustainableWatts) {
    inputs = new Inputs(costs, floorWatts, sustainableWatts);
    CaptureModel model = new CaptureModel(costs);
    rows.add(
        Arrays.stream(ASYNCHRONOUS_LEVELS)
            .mapToObj(level -> new AsynchronousPattern(sustainableWatts, level * sustainableWatts))
            .map(model::ratePattern)
            .toArray(Candidate[]::new));
    for (List<WindowPattern> row : PatternCatalog.listRows(costs, floorWatts)) {
      rows.add(row.stream().map(model::ratePattern).toArray(Candidate[]::new));
      rows.add(
          row.stream()
              .map(WindowPattern::addFormerWindow)
              .map(model::ratePattern)
              .toArray(Candidate[]::new));
    }
    rows.sort(Comparator.comparingDouble(row -> row[0].watts()));
    PatternCatalog.listEmergencyPatterns(costs)
        .forEach(pattern -> emergencyCandidates.add(model.ratePattern(pattern)));
  }

  /**
   * Returns the selector for one radio.
   *
   * @param floorWatts the least power of the probes, except when the battery is nearly empty
   * @param sustainableWatts the listening power that a full budget sustains
   */
  public static PatternSelector getInstance(
      RadioCosts costs, double floorWatts, double sustainableWatts) {
    PatternSelector selector = LATEST.get();
    if (selector == null
        || !selector.inputs.equals(new Inputs(costs, floorWatts, sustainableWatts))) {
      selector = new PatternSelector(costs, floorWatts, sustainableWatts);
      LATEST.set(selector);
    }
    return selector;
  }

  /**
   * Returns the best pattern within {@code limitWatts}, or an emergency pattern if none is. The
   * search ends at the power at which even a perfect pattern would gain less, usually after a few
   * dozen.
   *
   * @param price the value of a joule; 1 if energy is not scarce
   */
  public Candidate selectPattern(Demand demand, double price, double limitWatts) {
    Candidate best = null;
    double bestGain = Double.NEGATIVE_INFINITY;
    double totalWatts = demand.getTotalWatts();
    ReachableDemand reachable = new ReachableDemand(demand);
    for (Candidate[] row : rows) {
      if (row[0].watts() > limitWatts || totalWatts - price * row[0].watts() <= bestGain) {
        break;
      }
      reachable.setTolerance(row[0].pattern().getToleranceSeconds());
      double previousGain = Double.NEGATIVE_INFINITY;
      for (Candidate candidate : row) {
        double gain = reachable.computeValue(candidate) - price * candidate.watts();
        // Probes have diminishing returns.
        if (gain < previousGain || candidate.watts() > limitWatts) {
          break;
        }
        previousGain = gain;
        if (gain > bestGain) {
          best = candidate;
          bestGain = gain;
        }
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
