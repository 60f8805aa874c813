package org.vikela.replay.cluster.timeline;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.usage.ProcFiles;
import org.vikela.replay.cluster.usage.ProcessUsage;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.scenario.Micros;

/** Appends a row to this machine's timeline at each interval and each phase. Thread-safe. */
public final class TimelineRecorder implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 2_000;
  private static final double MILLIS_PER_SECOND = 1e3;
  private static final double NANOS_PER_SECOND = 1e9;

  private final Path outputDirectory;
  private final int machine;
  private final long durationMicros;
  private final MachineUsage usage = new MachineUsage();
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final long startStealNanos = ProcFiles.readStealNanosPerCore();
  private double coreSpeed;
  private Phase phase = Phase.STARTUP;

  public TimelineRecorder(Path outputDirectory, int machine, long durationMicros) {
    this.outputDirectory = outputDirectory;
    this.machine = machine;
    this.durationMicros = durationMicros;
  }

  /** Begins to write rows, with the machine's {@link org.vikela.replay.cluster.usage.CoreSpeed}. */
  public synchronized void start(double measuredSpeed) {
    coreSpeed = measuredSpeed;
    DaemonThreads.startThread(
        "timeline",
        () -> {
          while (recordProgress()) {
            Threads.sleepMillis(INTERVAL_MILLIS);
          }
        });
  }

  public MachineUsage getUsage() {
    return usage;
  }

  public synchronized void beginPhase(Phase next) {
    phase = next;
    appendRow();
  }

  /** Ends the timeline as stopped, unless it is done. */
  @Override
  public synchronized void close() {
    if (!hasEnded()) {
      beginPhase(Phase.STOPPED);
    }
  }

  private boolean hasEnded() {
    return phase == Phase.DONE || phase == Phase.STOPPED;
  }

  /** Returns false once the timeline has ended. */
  private synchronized boolean recordProgress() {
    if (hasEnded()) {
      return false;
    }
    if (phase != Phase.REDUCE && usage.hasStarted()) {
      phase = usage.getMinMicros() < durationMicros ? Phase.REPLAY : Phase.DRAIN;
    }
    appendRow();
    return true;
  }

  private void appendRow() {
    Map<Metric, Double> row = new EnumMap<>(Metric.class);
    row.put(Metric.EPOCH_S, System.currentTimeMillis() / MILLIS_PER_SECOND);
    row.put(Metric.ELAPSED_S, ManagementFactory.getRuntimeMXBean().getUptime() / MILLIS_PER_SECOND);
    row.put(Metric.MACHINE, (double) machine);
    row.put(Metric.CORE_COUNT, (double) coreCount);
    row.put(Metric.CORE_SPEED, coreSpeed);
    long stealNanos = ProcFiles.readStealNanosPerCore() - startStealNanos;
    row.put(Metric.STEAL_S, coreCount * stealNanos / NANOS_PER_SECOND);
    File directory = outputDirectory.toFile();
    row.put(
        Metric.DISK_USED_BYTES, (double) (directory.getTotalSpace() - directory.getFreeSpace()));
    row.put(Metric.DISK_FREE_BYTES, (double) directory.getUsableSpace());
    usage.completeRow(row, measureProcesses(row));
    if (phase == Phase.DONE) {
      row.put(Metric.MIN_VIRTUAL_S, (double) durationMicros / Micros.PER_SECOND);
      row.put(Metric.MEDIAN_VIRTUAL_S, (double) durationMicros / Micros.PER_SECOND);
    }
    try {
      TimelineFile.appendRow(
          outputDirectory.resolve(TimelineFile.FILE_NAME), new TimelineFile.Row(phase, row));
    } catch (IOException | UncheckedIOException e) {
      // A full disk must not end the run, and the next row has the totals.
    }
  }

  /** Adds the memory of the live processes to {@code row}, and returns the CPU time of all. */
  private long measureProcesses(Map<Metric, Double> row) {
    Runtime runtime = Runtime.getRuntime();
    long heapBytes = runtime.totalMemory() - runtime.freeMemory();
    long residentBytes = ProcFiles.readResidentBytes();
    ProcessHandle launcher = ProcessHandle.current();
    for (long pid : usage.listPids()) {
      ProcessUsage report = usage.getUsage(pid);
      long cpuNanos =
          ProcessHandle.of(pid)
              .filter(process -> process.parent().filter(launcher::equals).isPresent())
              .map(ProcFiles::readCpuNanos)
              .orElse(0L);
      cpuNanosByPid.merge(pid, Math.max(cpuNanos, report.cpuNanos()), Math::max);
      if (cpuNanos > 0) {
        heapBytes += report.heapBytes();
        residentBytes += report.residentBytes();
      }
    }
    row.put(Metric.HEAP_BYTES, (double) heapBytes);
    row.put(Metric.RESIDENT_BYTES, (double) residentBytes);
    return ProcFiles.readCpuNanos(launcher)
        + cpuNanosByPid.values().stream().mapToLong(Long::longValue).sum();
  }
}
