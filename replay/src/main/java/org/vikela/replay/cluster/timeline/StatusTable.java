package org.vikela.replay.cluster.timeline;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.vikela.replay.cluster.timeline.TimelineFile.Row;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.replay.cluster.usage.ReplayerStatus;
import org.vikela.scenario.Micros;

/** Each machine's virtual time, and who waits for whom. */
public final class StatusTable {
  private static final double SECONDS_PER_HOUR = 3_600;
  private static final double MILLIS_PER_SECOND = 1e3;

  private record Entry(
      int machine,
      double epochSeconds,
      String state,
      double minHours,
      double medianHours,
      int awaitedMachine) {}

  private final Map<Integer, Entry> entriesByMachine = new TreeMap<>();
  private int machineCount;

  /** Adds what one machine has heard. Its earliest replayer stands for a machine. */
  public void addStatuses(StatusFile file) {
    machineCount = Math.max(machineCount, file.machineCount());
    Map<Integer, ReplayerStatus> earliest = new TreeMap<>();
    for (ReplayerStatus status : file.statuses()) {
      earliest.merge(
          status.machine(),
          status,
          BinaryOperator.minBy(Comparator.comparingLong(other -> other.activity().minMicros())));
    }
    for (ReplayerStatus status : earliest.values()) {
      Activity activity = status.activity();
      addEntry(
          new Entry(
              status.machine(),
              status.epochMillis() / MILLIS_PER_SECOND,
              activity.kind().name(),
              (double) activity.minMicros() / Micros.PER_HOUR,
              (double) activity.medianMicros() / Micros.PER_HOUR,
              activity.awaitedMachine()));
    }
  }

  /** Adds the last row of a timeline. */
  public void addRow(Row row) {
    addEntry(
        new Entry(
            (int) row.getValue(Metric.MACHINE),
            row.getValue(Metric.EPOCH_S),
            row.phase().name(),
            row.getValue(Metric.MIN_VIRTUAL_S) / SECONDS_PER_HOUR,
            row.getValue(Metric.MEDIAN_VIRTUAL_S) / SECONDS_PER_HOUR,
            (int) row.getValue(Metric.AWAITED_MACHINE)));
  }

  /** Prints the {@code maxRowCount} machines that are furthest behind. */
  public void printTable(PrintWriter output, int maxRowCount) {
    double latestSeconds =
        entriesByMachine.values().stream().mapToDouble(Entry::epochSeconds).max().orElse(0);
    Map<Integer, Integer> waiterCounts = new TreeMap<>();
    for (int machine : entriesByMachine.keySet()) {
      int root = WaitGraph.findRoot(machine, this::getAwaitedMachine);
      waiterCounts.merge(root, root == machine ? 0 : 1, Integer::sum);
    }
    output.println(
        "Machine  State      Least hour  Median hour  Waits for  Holds back  Age of news");
    entriesByMachine.values().stream()
        .sorted(Comparator.comparingDouble(Entry::minHours))
        .limit(maxRowCount)
        .forEach(
            entry ->
                output.printf(
                    Locale.ROOT,
                    "%7d  %-9s  %10.1f  %11.1f  %9s  %10d  %9.0f s%n",
                    entry.machine(),
                    entry.state().toLowerCase(Locale.ROOT),
                    entry.minHours(),
                    entry.medianHours(),
                    entry.awaitedMachine() == Activity.NO_MACHINE
                        ? "-"
                        : String.valueOf(entry.awaitedMachine()),
                    waiterCounts.getOrDefault(entry.machine(), 0),
                    latestSeconds - entry.epochSeconds()));
    if (entriesByMachine.size() > maxRowCount) {
      output.printf(
          "%d more are further ahead; --all lists them.%n", entriesByMachine.size() - maxRowCount);
    }
    List<Integer> unknown =
        IntStream.range(0, machineCount)
            .filter(machine -> !entriesByMachine.containsKey(machine))
            .boxed()
            .toList();
    if (!unknown.isEmpty()) {
      output.printf(
          "No news of %d machine(s), among them %s.%n",
          unknown.size(), unknown.stream().limit(maxRowCount).toList());
    }
  }

  private int getAwaitedMachine(int machine) {
    Entry entry = entriesByMachine.get(machine);
    return entry == null ? Activity.NO_MACHINE : entry.awaitedMachine();
  }

  private void addEntry(Entry entry) {
    entriesByMachine.merge(
        entry.machine(),
        entry,
        BinaryOperator.maxBy(Comparator.comparingDouble(Entry::epochSeconds)));
  }
}
