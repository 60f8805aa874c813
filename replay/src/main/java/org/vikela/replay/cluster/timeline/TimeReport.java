package org.vikela.replay.cluster.timeline;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.vikela.replay.cluster.timeline.TimelineFile.Row;
import org.vikela.replay.cluster.usage.Activity;

/** Where the time of a run went, from the timelines of its machines. Their clocks must agree. */
public final class TimeReport {
  private static final double SECONDS_PER_DAY = 86_400;
  private static final double BYTES_PER_GIGABYTE = 1e9;
  private static final double MEDIAN = 0.5;
  private static final double TAIL = 0.9;
  private static final int MAX_DAY_COUNT = 10;
  private static final int LISTED_MACHINE_COUNT = 5;

  /** A machine with less of the median speed, after steal, is slow. */
  private static final double SLOW_SPEED_RATIO = 0.8;

  private static final double MORE_WORK_RATIO = 1.1;
  private static final double BUSY_SHARE = 0.6;

  private final Map<Integer, MachineTimeline> timelines = new TreeMap<>();
  private final PrintWriter output;
  private final double startEpoch;

  /** Each element of {@code rowsByMachine} has a row, and there is at least one. */
  public TimeReport(List<List<Row>> rowsByMachine, PrintWriter output) {
    this.output = output;
    rowsByMachine.stream()
        .map(MachineTimeline::new)
        .forEach(timeline -> timelines.put(timeline.getMachine(), timeline));
    startEpoch = findQuantile(0, MachineTimeline::getStartEpoch);
  }

  public void printReport() {
    printLine(
        "%n%-34s %8s %8s %8s",
        "Seconds until, of " + timelines.size() + " machine(s),", "half", "90%", "last");
    printPhase(Phase.STARTUP);
    int dayCount =
        (int)
            (findQuantile(1, timeline -> timeline.findMaxValue(Metric.MIN_VIRTUAL_S))
                / SECONDS_PER_DAY);
    int dayStep = 1 + (dayCount - 1) / MAX_DAY_COUNT;
    for (int day = dayStep; day <= dayCount; day += dayStep) {
      double virtualSeconds = day * SECONDS_PER_DAY;
      printMilestone(
          "  day " + day + " was replayed",
          timeline ->
              timeline.findEpoch(row -> row.getValue(Metric.MIN_VIRTUAL_S) >= virtualSeconds));
    }
    List.of(Phase.REPLAY, Phase.DRAIN, Phase.REDUCE).forEach(this::printPhase);
    printShares();
    printResources();
    printLastMachines();
    printAwaitedMachines();
  }

  private void printPhase(Phase phase) {
    printMilestone(
        phase.name().toLowerCase(Locale.ROOT) + " ended", timeline -> timeline.findPhaseEnd(phase));
  }

  private void printMilestone(String label, ToDoubleFunction<MachineTimeline> epoch) {
    printLine(
        "%-34s %8s %8s %8s",
        label,
        formatEpoch(findQuantile(MEDIAN, epoch)),
        formatEpoch(findQuantile(TAIL, epoch)),
        formatEpoch(findQuantile(1, epoch)));
  }

  private void printShares() {
    double endEpoch = findQuantile(TAIL, timeline -> timeline.findPhaseEnd(Phase.REPLAY));
    List<Row> rows =
        timelines.values().stream().map(timeline -> timeline.getRowAt(endEpoch)).toList();
    double totalSeconds =
        rows.stream()
            .mapToDouble(row -> MachineTimeline.sumValues(row, MachineTimeline.TIME_METRICS))
            .sum();
    printLine(
        "%n%-34s %8s %8s",
        Double.isFinite(endEpoch) ? "Core time until 90% had replayed" : "Core time so far",
        "s",
        "share");
    for (Metric metric : MachineTimeline.TIME_METRICS) {
      double seconds = rows.stream().mapToDouble(row -> row.getValue(metric)).sum();
      printLine(
          "%-34s %8.0f %7.1f%%", metric.getColumnName(), seconds, 100 * seconds / totalSeconds);
    }
    double cpuSeconds = timelines.values().stream().mapToDouble(TimeReport::getCpuSeconds).sum();
    double coreCount = rows.stream().mapToDouble(row -> row.getValue(Metric.CORE_COUNT)).sum();
    printLine(
        "All %.0f CPU seconds would take %.0f s on these %.0f cores.",
        cpuSeconds, cpuSeconds / coreCount, coreCount);
  }

  private void printResources() {
    printLine("%n%-34s %8s %8s %8s", "Peak of a machine, GB", "median", "90%", "most");
    for (Metric metric :
        List.of(
            Metric.RESIDENT_BYTES,
            Metric.DISK_USED_BYTES,
            Metric.LOCAL_SENT_BYTES,
            Metric.REMOTE_SENT_BYTES)) {
      ToDoubleFunction<MachineTimeline> peak =
          timeline ->
              (timeline.findMaxValue(metric)
                      - (metric == Metric.DISK_USED_BYTES
                          ? timeline.getRows().get(0).getValue(metric)
                          : 0))
                  / BYTES_PER_GIGABYTE;
      printLine(
          "%-34s %8.2f %8.2f %8.2f",
          metric.getColumnName(),
          findQuantile(MEDIAN, peak),
          findQuantile(TAIL, peak),
          findQuantile(1, peak));
    }
  }

  private void printLastMachines() {
    printLine("%nLast to replay; ratios are over the median machine's");
    timelines.values().stream()
        .sorted(
            Comparator.comparingDouble(
                    (MachineTimeline timeline) -> -timeline.findPhaseEnd(Phase.REPLAY))
                .thenComparingDouble(timeline -> timeline.findMaxValue(Metric.MIN_VIRTUAL_S)))
        .limit(LISTED_MACHINE_COUNT)
        .forEach(timeline -> printLine("%s", describeMachine(timeline.getMachine())));
  }

  /** Charges each wait to the machine at the end of its chain. */
  private void printAwaitedMachines() {
    Map<Integer, Double> secondsByRoot = new TreeMap<>();
    for (MachineTimeline timeline : timelines.values()) {
      double previousSeconds = 0;
      for (Row row : timeline.getRows()) {
        double seconds = row.getValue(Metric.IDLE_MACHINE_S) - previousSeconds;
        previousSeconds += seconds;
        if (seconds > 0 && row.getValue(Metric.AWAITED_MACHINE) != Activity.NO_MACHINE) {
          double epoch = row.getValue(Metric.EPOCH_S);
          int root =
              WaitGraph.findRoot(
                  (int) row.getValue(Metric.AWAITED_MACHINE),
                  machine -> findAwaitedMachine(machine, epoch));
          secondsByRoot.merge(root, seconds, Double::sum);
        }
      }
    }
    output.print(
        secondsByRoot.entrySet().stream()
            .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
            .limit(LISTED_MACHINE_COUNT)
            .map(
                entry ->
                    String.format(
                        Locale.ROOT,
                        "%8.0f s for %s%n",
                        entry.getValue(),
                        describeMachine(entry.getKey())))
            .collect(
                Collectors.joining(
                    "",
                    secondsByRoot.isEmpty() ? "" : "%nCore time that others waited%n".formatted(),
                    "")));
  }

  private int findAwaitedMachine(int machine, double epoch) {
    MachineTimeline timeline = timelines.get(machine);
    return timeline == null || timeline.getLastRow().getValue(Metric.EPOCH_S) < epoch
        ? Activity.NO_MACHINE
        : (int) timeline.getRowAt(epoch).getValue(Metric.AWAITED_MACHINE);
  }

  private String describeMachine(int machine) {
    MachineTimeline timeline = timelines.get(machine);
    if (timeline == null) {
      return "machine " + machine + ": no timeline";
    }
    Row row = timeline.getRowAt(timeline.findPhaseEnd(Phase.REPLAY));
    double totalSeconds = MachineTimeline.sumValues(row, MachineTimeline.TIME_METRICS);
    double idleShare = MachineTimeline.sumValues(row, MachineTimeline.IDLE_METRICS) / totalSeconds;
    double stealShare = row.getValue(Metric.STEAL_S) / totalSeconds;
    double speedRatio =
        row.getValue(Metric.CORE_SPEED)
            / findQuantile(MEDIAN, other -> other.getLastRow().getValue(Metric.CORE_SPEED));
    // A machine can slow down after its calibration, and a sync is the same work everywhere.
    double costRatio =
        computeSyncCost(timeline) / findQuantile(MEDIAN, TimeReport::computeSyncCost);
    double workRatio = getSyncCount(timeline) / findQuantile(MEDIAN, TimeReport::getSyncCount);
    Metric longestWait =
        MachineTimeline.IDLE_METRICS.stream()
            .max(Comparator.comparingDouble(row::getValue))
            .orElseThrow();
    boolean slow = speedRatio < SLOW_SPEED_RATIO || (1 - stealShare) / costRatio < SLOW_SPEED_RATIO;
    String busyCause = workRatio > MORE_WORK_RATIO ? "more work" : "busy";
    String cause = 1 - idleShare >= BUSY_SHARE ? busyCause : "waiting";
    cause = slow ? "slow, " + cause : cause;
    cause =
        timeline.getRestartCount() > 0
            ? timeline.getRestartCount() + " restart(s), " + cause
            : cause;
    return String.format(
        Locale.ROOT,
        "machine %d: %s (start-up speed %.2f, syncs %.2f, CPU for each %.2f, all CPU %.2f, steal %.0f%%, idle %.0f%%, %s %.0f%%)",
        machine,
        cause,
        speedRatio,
        workRatio,
        costRatio,
        getCpuSeconds(timeline) / findQuantile(MEDIAN, TimeReport::getCpuSeconds),
        100 * stealShare,
        100 * idleShare,
        longestWait.getColumnName(),
        100 * row.getValue(longestWait) / totalSeconds);
  }

  private static double getSyncCount(MachineTimeline timeline) {
    return Math.max(1, timeline.getLastRow().getValue(Metric.SYNC_COUNT));
  }

  private static double computeSyncCost(MachineTimeline timeline) {
    return timeline.getLastRow().getValue(Metric.CPU_STORE_S) / getSyncCount(timeline);
  }

  private static double getCpuSeconds(MachineTimeline timeline) {
    return MachineTimeline.sumValues(timeline.getLastRow(), MachineTimeline.CPU_METRICS);
  }

  /** Returns the least value that {@code share} of the machines do not exceed. */
  private double findQuantile(double share, ToDoubleFunction<MachineTimeline> value) {
    double[] sorted = timelines.values().stream().mapToDouble(value).sorted().toArray();
    return sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
  }

  private String formatEpoch(double epoch) {
    return Double.isFinite(epoch) ? String.valueOf(Math.round(epoch - startEpoch)) : "-";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
  }
}
