package org.vikela.benchmarks.capacity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;

/**
 * Finds the most profitable deliveries of a stream. A scored urgent note of {@code metric} that is
 * shown in time earns 1, a scored routine note that arrives before expiry earns {@code
 * routineReward}, and each byte pays its route's price.
 *
 * @param frontsByRow each note's routes, from {@link RouteSearch}
 * @param arrivalMicros the arrival of each row that is already scheduled, and so costs nothing
 */
record StreamPlanner(
    ScenarioHeader header,
    Metric metric,
    double routineReward,
    int overheadBytes,
    Route[][] frontsByRow,
    long[] arrivalMicros) {

  record Transfer(Note note, int byteCount, Route route) {}

  /**
   * The deliveries of one stream.
   *
   * @param batches in send order, an urgent note with the predecessors that no earlier batch has;
   *     then each other routine note by itself
   */
  record Plan(double profit, int routineCount, List<List<Transfer>> batches) {}

  /** Stores at each note's row index the latest deadline for which it needs a route, or else -1. */
  void computeLatestDeadlines(List<Note> stream, long[] deadlinesByRow) {
    long latestMicros = Long.MIN_VALUE;
    for (int index = 0; index < stream.size(); index++) {
      Note note = stream.get(index);
      deadlinesByRow[note.rowIndex()] = -1;
      if (getReward(note) > 0) {
        extendDeadline(deadlinesByRow, note, note.expiryMicros());
      }
      if (isTarget(note)) {
        latestMicros = Math.max(latestMicros, metric.getDeadlineMicros(note));
        extendDeadline(deadlinesByRow, note, metric.getDeadlineMicros(note));
        for (Note predecessor : stream.subList(0, index)) {
          if (predecessor.expiryMicros() > latestMicros) {
            extendDeadline(deadlinesByRow, predecessor, latestMicros);
          }
        }
      }
    }
  }

  private void extendDeadline(long[] deadlinesByRow, Note note, long deadlineMicros) {
    if (!isScheduledBy(note, deadlineMicros)) {
      deadlinesByRow[note.rowIndex()] = Math.max(deadlinesByRow[note.rowIndex()], deadlineMicros);
    }
  }

  private boolean isScheduledBy(Note note, long deadlineMicros) {
    return arrivalMicros[note.rowIndex()] <= deadlineMicros;
  }

  /** Runs a dynamic program over the latest urgent note that is shown. Costs O(n²). */
  Plan planStream(List<Note> stream) {
    int size = stream.size();
    double[] baseProfits = stream.stream().mapToDouble(this::computeBaseProfit).toArray();
    double[] gains = new double[size];
    Arrays.fill(gains, Double.NEGATIVE_INFINITY);
    int[] previous = new int[size];
    long[] releaseMicros = new long[size];
    long latestMicros = Long.MIN_VALUE;
    int last = -1;
    for (int index = 0; index < size; index++) {
      Note note = stream.get(index);
      if (!isTarget(note)) {
        continue;
      }
      // The recurrence needs deadlines in send order. A later one only relaxes the problem.
      latestMicros = Math.max(latestMicros, metric.getDeadlineMicros(note));
      releaseMicros[index] = latestMicros;
      double gain = 1 - computeCost(note, metric.getDeadlineMicros(note));
      for (int other = index - 1; gain > Double.NEGATIVE_INFINITY; other--) {
        double total = other < 0 ? gain : gain + gains[other];
        if (total > gains[index]) {
          gains[index] = total;
          previous[index] = other;
        }
        if (other < 0) {
          break;
        }
        Note predecessor = stream.get(other);
        if (predecessor.expiryMicros() > latestMicros) {
          gain +=
              getReward(predecessor) - computeCost(predecessor, latestMicros) - baseProfits[other];
        }
      }
      if (gains[index] > (last < 0 ? 0 : gains[last])) {
        last = index;
      }
    }
    double profit = Arrays.stream(baseProfits).sum() + (last < 0 ? 0 : gains[last]);

    List<List<Transfer>> batches = new ArrayList<>();
    boolean[] delivered = new boolean[size];
    for (int index = last; index >= 0; index = previous[index]) {
      List<Transfer> batch = new ArrayList<>();
      addTransfer(batch, stream.get(index), metric.getDeadlineMicros(stream.get(index)));
      for (int other = previous[index] + 1; other < index; other++) {
        if (stream.get(other).expiryMicros() > releaseMicros[index]) {
          addTransfer(batch, stream.get(other), releaseMicros[index]);
          delivered[other] = true;
        }
      }
      batches.add(batch);
    }
    Collections.reverse(batches);
    int routineCount = 0;
    for (int index = 0; index < size; index++) {
      Note note = stream.get(index);
      if (!delivered[index] && baseProfits[index] > 0) {
        delivered[index] = true;
        batches.add(addTransfer(new ArrayList<>(), note, note.expiryMicros()));
      }
      routineCount += delivered[index] && getReward(note) > 0 ? 1 : 0;
    }
    return new Plan(profit, routineCount, batches);
  }

  private boolean isTarget(Note note) {
    return metric.isUrgent() && metric.isScored(note, header);
  }

  private double getReward(Note note) {
    return Metric.ROUTINE_BEFORE_EXPIRY.isScored(note, header) ? routineReward : 0;
  }

  /** Returns the profit of a note for which no urgent note waits. */
  private double computeBaseProfit(Note note) {
    double reward = getReward(note);
    return reward == 0 ? 0 : Math.max(0, reward - computeCost(note, note.expiryMicros()));
  }

  private double computeCost(Note note, long deadlineMicros) {
    if (isScheduledBy(note, deadlineMicros)) {
      return 0;
    }
    Route route = findCheapestRoute(note, deadlineMicros);
    return route == null
        ? Double.POSITIVE_INFINITY
        : route.price() * (note.sizeBytes() + overheadBytes);
  }

  private List<Transfer> addTransfer(List<Transfer> batch, Note note, long deadlineMicros) {
    if (!isScheduledBy(note, deadlineMicros)) {
      Route route = Objects.requireNonNull(findCheapestRoute(note, deadlineMicros));
      batch.add(new Transfer(note, note.sizeBytes() + overheadBytes, route));
    }
    return batch;
  }

  private @Nullable Route findCheapestRoute(Note note, long deadlineMicros) {
    Route[] front = frontsByRow[note.rowIndex()];
    for (int index = front.length - 1; index >= 0; index--) {
      if (front[index].arrivalMicros() <= deadlineMicros) {
        return front[index];
      }
    }
    return null;
  }
}
