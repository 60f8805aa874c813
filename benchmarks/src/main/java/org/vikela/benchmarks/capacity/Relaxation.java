package org.vikela.benchmarks.capacity;

import java.util.Arrays;
import java.util.List;
import org.vikela.benchmarks.capacity.StreamPlanner.Plan;
import org.vikela.benchmarks.capacity.StreamPlanner.Transfer;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.oracle.Oracle;

/**
 * The Lagrangian dual of a scenario, and a subgradient method that minimizes it. Every value of the
 * dual is an upper bound, so the step sizes affect only how tight it is.
 */
final class Relaxation {
  /** The lowest price of a resource. It makes a route avoid needless hops. */
  private static final double MIN_PRICE = 1e-14;

  /** Below this share of one reward for a note's bytes, a price changes additively. */
  private static final double PRICE_OFFSET = 0.01;

  private static final double MAX_OVERLOAD = 3;
  private static final double MOMENTUM = 0.85;
  private static final double SHORTFALL_GAIN = 20;
  private static final double FIRST_STEP_SIZE = 0.3;
  private static final double LAST_STEP_SIZE = 0.005;

  final Scenario scenario;

  /** Decides which notes have a reward. */
  final ScenarioHeader scoring;

  final Network network;
  final Metric metric;

  /** The destinations that have a note with a reward. */
  final List<Traffic> traffic;

  /** Each resource's bytes that are not yet scheduled. */
  final double[] residualBytes;

  /** Each row's scheduled arrival. */
  final long[] arrivalMicros;

  /** Each resource's price for one byte. */
  final double[] prices;

  final int overheadBytes;
  private final double[] meanLoads;
  private final double requiredRoutineCount;
  private final double priceOffset;
  private double routineReward;

  /** Maximizes {@code metric}, while at least {@code routineShare} of routine notes arrive. */
  Relaxation(
      Scenario scenario,
      ScenarioHeader scoring,
      LinkCosts costs,
      Metric metric,
      double routineShare) {
    this.scenario = scenario;
    this.scoring = scoring;
    this.metric = metric;
    network = new Network(scenario, costs);
    overheadBytes = costs.noteOverheadBytes();
    List<Traffic> all = Traffic.groupNotes(scenario);
    requiredRoutineCount =
        metric.isUrgent()
            ? routineShare
                * all.stream()
                    .mapToLong(one -> one.countScored(Metric.ROUTINE_BEFORE_EXPIRY, scoring))
                    .sum()
            : 0;
    routineReward = !metric.isUrgent() ? 1 : requiredRoutineCount > 0 ? 0.01 : 0;
    traffic =
        all.stream()
            .filter(one -> routineReward > 0 || one.countScored(metric, scoring) > 0)
            .toList();
    residualBytes = network.capacities.toDoubleArray();
    arrivalMicros = new long[scenario.notes().size()];
    Arrays.fill(arrivalMicros, Oracle.NEVER);
    prices = new double[residualBytes.length];
    Arrays.fill(prices, MIN_PRICE);
    meanLoads = new double[prices.length];
    priceOffset =
        PRICE_OFFSET
            / Math.max(1, scenario.notes().stream().mapToInt(Note::sizeBytes).average().orElse(0));
  }

  /** Returns the best plan of each stream of {@link #traffic} at {@code resourcePrices}. */
  List<Plan> planStreams(double[] resourcePrices) {
    double[] edgePrices = new double[network.edges.size()];
    for (int edge = 0; edge < edgePrices.length; edge++) {
      for (int resource : network.resourcesByEdge.get(edge)) {
        edgePrices[edge] += resourcePrices[resource];
      }
    }
    Route[][] fronts = new Route[arrivalMicros.length][];
    StreamPlanner planner =
        new StreamPlanner(scoring, metric, routineReward, overheadBytes, fronts, arrivalMicros);
    long[] deadlines = new long[arrivalMicros.length];
    return traffic.parallelStream()
        .flatMap(
            one -> {
              one.streams().forEach(stream -> planner.computeLatestDeadlines(stream, deadlines));
              new RouteSearch(network, edgePrices, one.recipients())
                  .findRoutes(one.notes(), deadlines, fronts);
              return one.streams().stream().map(planner::planStream);
            })
        .toList();
  }

  /** Returns the dual's value for {@code plans} at {@link #prices}, with nothing scheduled. */
  double computeBound(List<Plan> plans) {
    double bound = plans.stream().mapToDouble(Plan::profit).sum();
    for (int resource = 0; resource < prices.length; resource++) {
      bound += prices[resource] * network.capacities.getDouble(resource);
    }
    return bound - routineReward * requiredRoutineCount;
  }

  /** Raises the prices of the resources that {@code plans} overload, and lowers the others. */
  void updatePrices(List<Plan> plans, double stepSize) {
    double[] loads = new double[prices.length];
    for (Plan plan : plans) {
      for (List<Transfer> batch : plan.batches()) {
        batch.forEach(
            one -> network.forEachResource(one.route(), index -> loads[index] += one.byteCount()));
      }
    }
    for (int index = 0; index < prices.length; index++) {
      meanLoads[index] = MOMENTUM * meanLoads[index] + (1 - MOMENTUM) * loads[index];
      double overload =
          (meanLoads[index] - residualBytes[index]) / network.capacities.getDouble(index);
      double change = stepSize * (prices[index] + priceOffset) * Math.min(MAX_OVERLOAD, overload);
      prices[index] = Math.max(MIN_PRICE, prices[index] + change);
    }
    if (requiredRoutineCount > 0) {
      int routineCount = plans.stream().mapToInt(Plan::routineCount).sum();
      double shortfall = 1 - routineCount / requiredRoutineCount;
      routineReward *= Math.exp(stepSize * Math.tanh(SHORTFALL_GAIN * shortfall));
    }
  }

  /** Returns the lowest of {@code iterationCount} upper bounds on the count of notes. */
  double minimizeBound(int iterationCount) {
    double lowest = Double.POSITIVE_INFINITY;
    double[] meanPrices = prices.clone();
    double meanReward = routineReward;
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      List<Plan> plans = planStreams(prices);
      lowest = Math.min(lowest, computeBound(plans));
      double progress = (double) iteration / iterationCount;
      updatePrices(plans, FIRST_STEP_SIZE * Math.pow(LAST_STEP_SIZE / FIRST_STEP_SIZE, progress));
      // Prices oscillate around the optimum, so their recent mean gives a lower value.
      double weight = 4.0 / (iteration + 4);
      Arrays.setAll(meanPrices, index -> (1 - weight) * meanPrices[index] + weight * prices[index]);
      meanReward = (1 - weight) * meanReward + weight * routineReward;
    }
    System.arraycopy(meanPrices, 0, prices, 0, prices.length);
    routineReward = meanReward;
    return Math.min(lowest, computeBound(planStreams(prices)));
  }
}
