package org.vikela.benchmarks.capacity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.vikela.benchmarks.capacity.StreamPlanner.Plan;
import org.vikela.benchmarks.capacity.StreamPlanner.Transfer;

/**
 * Rounds a relaxation to a schedule in which no resource carries more than its capacity. It fixes
 * the streams' plans in random order while prices adapt, and then lowers the prices to fill the
 * rest.
 */
final class Scheduler {
  private static final double STEP_SIZE = 0.1;
  private static final int MIN_FILL_ROUND_COUNT = 15;
  private static final double FILL_DISCOUNT = 0.7;

  private Scheduler() {}

  /** Sets the arrivals and residual bytes of {@code relaxation}. */
  static void scheduleNotes(Relaxation relaxation, int roundCount) {
    IntSummaryStatistics sizes =
        relaxation.scenario.notes().stream()
            .mapToInt(note -> note.sizeBytes() + relaxation.overheadBytes)
            .summaryStatistics();
    int streamCount = relaxation.traffic.stream().mapToInt(one -> one.streams().size()).sum();
    List<Integer> order = new ArrayList<>(IntStream.range(0, streamCount).boxed().toList());
    Collections.shuffle(order, new Random(1));
    for (int round = 1; round <= roundCount; round++) {
      List<Plan> plans = planStreams(relaxation, 1, sizes.getMax());
      relaxation.updatePrices(plans, STEP_SIZE);
      int fixedCount = (int) ((long) streamCount * round / roundCount);
      order.subList(0, fixedCount).forEach(index -> commitPlan(relaxation, plans.get(index)));
    }
    boolean changed = true;
    for (int round = 0; round < MIN_FILL_ROUND_COUNT || changed; round++) {
      long[] previousArrivals = relaxation.arrivalMicros.clone();
      double priceScale = Math.pow(FILL_DISCOUNT, round);
      // The first pass leaves room for the largest note. The second fills in small notes.
      double smallBytes = sizes.getAverage() * Math.pow(priceScale, 0.25);
      for (double minBytes : new double[] {sizes.getMax(), smallBytes}) {
        List<Plan> plans = planStreams(relaxation, priceScale, minBytes);
        order.forEach(index -> commitPlan(relaxation, plans.get(index)));
      }
      changed = !Arrays.equals(previousArrivals, relaxation.arrivalMicros);
    }
  }

  /** Plans at scaled prices, over the resources that have at least {@code minBytes} left. */
  private static List<Plan> planStreams(Relaxation relaxation, double priceScale, double minBytes) {
    return relaxation.planStreams(
        IntStream.range(0, relaxation.prices.length)
            .mapToDouble(
                resource ->
                    relaxation.residualBytes[resource] < minBytes
                        ? Double.POSITIVE_INFINITY
                        : priceScale * relaxation.prices[resource])
            .toArray());
  }

  /**
   * Commits a plan up to the first batch that does not fit whole. That batch's other notes find
   * other routes in the next round.
   */
  private static void commitPlan(Relaxation relaxation, Plan plan) {
    for (List<Transfer> batch : plan.batches()) {
      boolean complete = true;
      for (Transfer transfer : batch) {
        complete &= commitTransfer(relaxation, transfer);
      }
      if (!complete) {
        return;
      }
    }
  }

  private static boolean commitTransfer(Relaxation relaxation, Transfer transfer) {
    double[] residualBytes = relaxation.residualBytes;
    IntList resources = new IntArrayList();
    relaxation.network.forEachResource(transfer.route(), resources::add);
    resources.forEach(resource -> residualBytes[resource] -= transfer.byteCount());
    if (resources.intStream().anyMatch(resource -> residualBytes[resource] < 0)) {
      resources.forEach(resource -> residualBytes[resource] += transfer.byteCount());
      return false;
    }
    relaxation.arrivalMicros[transfer.note().rowIndex()] =
        Math.max(transfer.note().timeMicros(), transfer.route().arrivalMicros());
    return true;
  }
}
