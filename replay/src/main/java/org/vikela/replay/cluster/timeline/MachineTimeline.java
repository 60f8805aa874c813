package org.vikela.replay.cluster.timeline;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.vikela.replay.cluster.timeline.TimelineFile.Row;

/** The rows of one machine, with totals that continue across the restarts of its launcher. */
final class MachineTimeline {
  static final Set<Metric> CPU_METRICS = EnumSet.range(Metric.CPU_DEVICE_S, Metric.CPU_OTHER_S);
  static final Set<Metric> IDLE_METRICS = EnumSet.range(Metric.IDLE_DISK_S, Metric.IDLE_OTHER_S);
  static final Set<Metric> TIME_METRICS = EnumSet.range(Metric.CPU_DEVICE_S, Metric.IDLE_OTHER_S);

  private static final Set<Metric> TOTALS =
      EnumSet.range(Metric.CPU_DEVICE_S, Metric.REMOTE_SENT_BYTES);

  private final List<Row> rows = new ArrayList<>();
  private final NavigableMap<Double, Row> rowsByEpoch = new TreeMap<>();
  private int restartCount;

  /** {@code storedRows} is not empty. */
  MachineTimeline(List<Row> storedRows) {
    Row base = new Row(Phase.STARTUP, Map.of());
    for (Row stored : storedRows) {
      if (!rows.isEmpty() && stored.phase() == Phase.STARTUP && isRestart(stored)) {
        base = getLastRow();
        restartCount++;
      }
      Map<Metric, Double> values = new EnumMap<>(stored.values());
      for (Metric metric : TOTALS) {
        values.merge(metric, base.getValue(metric), Double::sum);
      }
      rows.add(new Row(stored.phase(), values));
      rowsByEpoch.put(stored.getValue(Metric.EPOCH_S), getLastRow());
    }
  }

  static double sumValues(Row row, Set<Metric> metrics) {
    return metrics.stream().mapToDouble(row::getValue).sum();
  }

  int getMachine() {
    return (int) getLastRow().getValue(Metric.MACHINE);
  }

  int getRestartCount() {
    return restartCount;
  }

  List<Row> getRows() {
    return rows;
  }

  Row getLastRow() {
    return rows.get(rows.size() - 1);
  }

  /** Returns the latest row up to {@code epochSeconds}, or else the first. */
  Row getRowAt(double epochSeconds) {
    Map.Entry<Double, Row> entry = rowsByEpoch.floorEntry(epochSeconds);
    return entry == null ? rows.get(0) : entry.getValue();
  }

  double getStartEpoch() {
    return computeLaunchEpoch(rows.get(0));
  }

  /** Returns when {@code condition} first held, or infinity. */
  double findEpoch(Predicate<Row> condition) {
    return rows.stream()
        .filter(condition)
        .mapToDouble(row -> row.getValue(Metric.EPOCH_S))
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Returns when the machine completed {@code phase}, or infinity. */
  double findPhaseEnd(Phase phase) {
    double endSeconds =
        getLastRow().phase() == Phase.DONE
            ? getLastRow().getValue(Metric.MIN_VIRTUAL_S)
            : Double.POSITIVE_INFINITY;
    return findEpoch(
        row ->
            row.phase().compareTo(phase) > 0
                && switch (row.phase()) {
                  case STOPPED -> false;
                  // A stopped machine reduces too.
                  case REDUCE -> row.getValue(Metric.MIN_VIRTUAL_S) >= endSeconds;
                  default -> true;
                });
  }

  double findMaxValue(Metric metric) {
    return rows.stream().mapToDouble(row -> row.getValue(metric)).max().orElse(0);
  }

  /** Within one launch the two clocks advance together. */
  private boolean isRestart(Row stored) {
    return getLastRow().phase() != Phase.STARTUP
        || computeLaunchEpoch(stored) > computeLaunchEpoch(getLastRow()) + 1;
  }

  private static double computeLaunchEpoch(Row row) {
    return row.getValue(Metric.EPOCH_S) - row.getValue(Metric.ELAPSED_S);
  }
}
