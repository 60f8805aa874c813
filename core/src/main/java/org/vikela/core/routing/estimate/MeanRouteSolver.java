package org.vikela.core.routing.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Computes the measures of every target that a peer advertised, as if peers were met at constant
 * rates. Each value {@code v} solves {@code v / discount = sum of rate * max(0, peer's value - v)}.
 */
final class MeanRouteSolver {
  /** Newton's method converges from below, and exactly once the set of better peers is right. */
  private static final int ITERATION_COUNT = 3;

  private final int[] keys;
  private final float[] values;

  /** Solves the targets in the peers' {@code table}, and gives {@code ownKeys} the value 1. */
  MeanRouteSolver(List<MeetingRate> rates, Function<Routes, RouteTable> table, int[] ownKeys) {
    List<RouteTable> tables = new ArrayList<>();
    rates.forEach(rate -> tables.add(table.apply(rate.peer().routes())));
    keys = tables.stream().map(RouteTable::keys).reduce(ownKeys, MeanRouteSolver::mergeKeys);
    values = new float[keys.length * Costs.MEASURE_COUNT];
    int[][] indexes = tables.stream().map(peer -> peer.locateRows(keys)).toArray(int[][]::new);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      improveValues(rates, tables, indexes);
    }
    for (int key : ownKeys) {
      int column = Arrays.binarySearch(keys, key) * Costs.MEASURE_COUNT;
      Arrays.fill(values, column, column + Costs.MEASURE_COUNT, 1);
    }
  }

  /** Returns at most {@code maxCount} targets, the nearest, with {@code minProximity} or more. */
  RouteTable selectNearest(int maxCount, float minProximity) {
    long[] ranking = new long[keys.length];
    int count = 0;
    for (int index = 0; index < keys.length; index++) {
      float proximity = values[index * Costs.MEASURE_COUNT + Costs.PROXIMITY];
      float reach = values[index * Costs.MEASURE_COUNT + Costs.REACH];
      if (proximity >= minProximity && Costs.encodeCost(reach) != (byte) Costs.MAX_COST) {
        // The bits of positive floats sort as the floats do.
        ranking[count++] = ((long) Float.floatToRawIntBits(reach) << Integer.SIZE) | index;
      }
    }
    Arrays.sort(ranking, 0, count);
    int[] rows =
        Arrays.stream(ranking, Math.max(0, count - maxCount), count)
            .mapToInt(entry -> (int) entry)
            .sorted()
            .toArray();
    byte[] costs = new byte[rows.length * Costs.MEASURE_COUNT];
    for (int column = 0; column < costs.length; column++) {
      costs[column] = Costs.encodeCost(values[RouteTable.mapColumn(rows, column)]);
    }
    return new RouteTable(Arrays.stream(rows).map(row -> keys[row]).toArray(), costs);
  }

  private void improveValues(List<MeetingRate> rates, List<RouteTable> tables, int[][] indexes) {
    float[] weightedSums = new float[values.length];
    float[] totalRates = new float[values.length];
    for (int peer = 0; peer < indexes.length; peer++) {
      float rate = rates.get(peer).perHour();
      byte[] costs = tables.get(peer).costs();
      for (int measure = 0; measure < Costs.MEASURE_COUNT; measure++) {
        for (int row = 0; row < indexes[peer].length; row++) {
          int column = indexes[peer][row] * Costs.MEASURE_COUNT + measure;
          float peerValue =
              Costs.decodeRelayedCost(costs[row * Costs.MEASURE_COUNT + measure], measure);
          // The sign bit selects the better peers; a branch would be mispredicted half the time.
          float weight =
              rate * (Float.floatToRawIntBits(values[column] - peerValue) >>> (Integer.SIZE - 1));
          weightedSums[column] += weight * peerValue;
          totalRates[column] += weight;
        }
      }
    }
    for (int column = 0; column < values.length; column++) {
      values[column] =
          weightedSums[column] / (totalRates[column] + 1 / Costs.getDiscountHours(column));
    }
  }

  private static int[] mergeKeys(int[] first, int[] second) {
    int[] merged = new int[first.length + second.length];
    int count = 0;
    int left = 0;
    int right = 0;
    while (left < first.length || right < second.length) {
      int leftKey = left < first.length ? first[left] : Integer.MAX_VALUE;
      int rightKey = right < second.length ? second[right] : Integer.MAX_VALUE;
      merged[count++] = Math.min(leftKey, rightKey);
      left += leftKey <= rightKey ? 1 : 0;
      right += rightKey <= leftKey ? 1 : 0;
    }
    return Arrays.copyOf(merged, count);
  }
}
