package org.vikela.replay.cluster.timeline;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.replay.cluster.usage.ProcessUsage;
import org.vikela.scenario.Micros;

/** Adds up the reports of one machine's processes, those that have ended included. Thread-safe. */
public final class MachineUsage {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MIN_INTERVAL_SECONDS = 1e-3;

  private static final Map<Activity.Kind, Metric> IDLE_METRICS =
      Map.of(
          Activity.Kind.GATHERING, Metric.IDLE_GATHERING_S,
          Activity.Kind.CONTACTS, Metric.IDLE_CONTACTS_S,
          Activity.Kind.BLOCKED, Metric.IDLE_MACHINE_S,
          Activity.Kind.IDLE, Metric.IDLE_OTHER_S);

  private final Map<Long, ProcessUsage> hostsByPid = new HashMap<>();
  private final Map<Long, ProcessUsage> replayersByPid = new HashMap<>();
  private final Map<Integer, Activity> activitiesByReplayer = new HashMap<>();

  /** The samples since the last row. */
  private final List<Activity> activities = new ArrayList<>();

  private final Map<Metric, Double> idleSeconds = new EnumMap<>(Metric.class);
  private double lastElapsedSeconds;
  private double lastIdleSeconds;
  private double lastSyncSeconds;

  public synchronized void recordUsage(long pid, boolean replayer, ProcessUsage usage) {
    (replayer ? replayersByPid : hostsByPid).put(pid, usage);
  }

  public synchronized void recordActivity(int replayer, Activity activity) {
    activitiesByReplayer.put(replayer, activity);
    activities.add(activity);
  }

  synchronized boolean hasStarted() {
    return !activitiesByReplayer.isEmpty();
  }

  /** Returns the time that every device has reached. */
  public synchronized long getMinMicros() {
    return activitiesByReplayer.values().stream().mapToLong(Activity::minMicros).min().orElse(0);
  }

  /** Returns the ids of the processes that have reported. */
  synchronized List<Long> listPids() {
    List<Long> pids = new ArrayList<>(hostsByPid.keySet());
    pids.addAll(replayersByPid.keySet());
    return pids;
  }

  /** Returns the latest report of the process {@code pid}. */
  synchronized ProcessUsage getUsage(long pid) {
    return hostsByPid.getOrDefault(pid, replayersByPid.getOrDefault(pid, ProcessUsage.NONE));
  }

  /**
   * Completes {@code row}, which has the elapsed time, the core count and the steal.
   *
   * @param cpuNanos the CPU time of the launcher and all of its children
   */
  synchronized void completeRow(Map<Metric, Double> row, long cpuNanos) {
    Collection<ProcessUsage> hosts = hostsByPid.values();
    List<ProcessUsage> all = new ArrayList<>(hosts);
    all.addAll(replayersByPid.values());
    Map<Metric, Double> cpu = new EnumMap<>(Metric.class);
    cpu.put(
        Metric.CPU_DEVICE_S, sumSeconds(hosts, usage -> usage.stepNanos() - usage.storeNanos()));
    cpu.put(Metric.CPU_STORE_S, sumSeconds(all, ProcessUsage::storeNanos));
    cpu.put(Metric.CPU_TRANSPORT_S, sumSeconds(all, ProcessUsage::transportNanos));
    cpu.put(
        Metric.CPU_ENGINE_S, sumSeconds(replayersByPid.values(), MachineUsage::computeEngineNanos));
    cpu.put(Metric.CPU_COLLECTOR_S, sumSeconds(all, ProcessUsage::collectorNanos));
    cpu.put(Metric.CPU_COMPILER_S, sumSeconds(all, ProcessUsage::compilerNanos));
    double cpuSeconds = cpuNanos / NANOS_PER_SECOND;
    row.putAll(cpu);
    row.put(Metric.CPU_OTHER_S, cpuSeconds - sumValues(cpu));
    row.put(Metric.SYNC_COUNT, sumValues(all, ProcessUsage::syncCount));
    row.put(Metric.LOCAL_SENT_BYTES, sumValues(all, ProcessUsage::localSentBytes));
    row.put(Metric.REMOTE_SENT_BYTES, sumValues(all, ProcessUsage::remoteSentBytes));
    divideIdleTime(row, cpuSeconds, sumSeconds(all, ProcessUsage::syncNanos));
    addProgress(row);
    activities.clear();
  }

  /**
   * Divides the idle time since the last row by the share of that interval which each cause held.
   */
  private void divideIdleTime(Map<Metric, Double> row, double cpuSeconds, double syncSeconds) {
    double elapsedSeconds = row.getOrDefault(Metric.ELAPSED_S, 0.0);
    double totalSeconds =
        row.getOrDefault(Metric.CORE_COUNT, 0.0) * elapsedSeconds
            - cpuSeconds
            - row.getOrDefault(Metric.STEAL_S, 0.0);
    double addedSeconds = Math.max(0, totalSeconds - lastIdleSeconds);
    lastIdleSeconds = totalSeconds;
    double diskShare =
        Math.min(
            1,
            (syncSeconds - lastSyncSeconds)
                / Math.max(MIN_INTERVAL_SECONDS, elapsedSeconds - lastElapsedSeconds));
    lastElapsedSeconds = elapsedSeconds;
    lastSyncSeconds = syncSeconds;
    idleSeconds.merge(Metric.IDLE_DISK_S, addedSeconds * diskShare, Double::sum);
    List<Activity.Kind> kinds =
        activities.isEmpty()
            ? List.of(Activity.Kind.IDLE)
            : activities.stream().map(Activity::kind).toList();
    for (Activity.Kind kind : kinds) {
      idleSeconds.merge(
          IDLE_METRICS.getOrDefault(kind, Metric.IDLE_OTHER_S),
          addedSeconds * (1 - diskShare) / kinds.size(),
          Double::sum);
    }
    row.putAll(idleSeconds);
  }

  private void addProgress(Map<Metric, Double> row) {
    List<Long> medians =
        activitiesByReplayer.values().stream().map(Activity::medianMicros).sorted().toList();
    long medianMicros = medians.isEmpty() ? 0 : medians.get(medians.size() / 2);
    row.put(Metric.MIN_VIRTUAL_S, (double) getMinMicros() / Micros.PER_SECOND);
    row.put(Metric.MEDIAN_VIRTUAL_S, (double) medianMicros / Micros.PER_SECOND);
    int awaitedMachine =
        activities.stream()
            .collect(Collectors.groupingBy(Activity::awaitedMachine, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(Activity.NO_MACHINE);
    row.put(Metric.AWAITED_MACHINE, (double) awaitedMachine);
  }

  private static long computeEngineNanos(ProcessUsage replayer) {
    return replayer.cpuNanos()
        - replayer.storeNanos()
        - replayer.transportNanos()
        - replayer.collectorNanos()
        - replayer.compilerNanos();
  }

  private static double sumSeconds(
      Collection<ProcessUsage> usages, ToLongFunction<ProcessUsage> nanos) {
    return sumValues(usages, nanos) / NANOS_PER_SECOND;
  }

  private static double sumValues(
      Collection<ProcessUsage> usages, ToLongFunction<ProcessUsage> value) {
    return (double) usages.stream().mapToLong(value).sum();
  }

  private static double sumValues(Map<Metric, Double> values) {
    return values.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
