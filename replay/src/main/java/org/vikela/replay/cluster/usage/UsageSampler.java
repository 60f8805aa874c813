package org.vikela.replay.cluster.usage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures this process. Not thread-safe. */
public final class UsageSampler {
  private static final List<String> COLLECTOR_PREFIXES = List.of("GC Thread", "VM Thread");
  private static final List<String> COMPILER_PREFIXES = List.of("C1 Compiler", "C2 Compiler");

  private final Map<String, String> namesByThread = new HashMap<>();

  /** Keeps the threads that have ended, as idle compiler threads do. */
  private final Map<String, Long> nanosByThread = new HashMap<>();

  public ProcessUsage measureUsage() {
    List<String> threads = ProcFiles.listThreads();
    namesByThread
        .keySet()
        .removeIf(thread -> !nanosByThread.containsKey(thread) && !threads.contains(thread));
    for (String thread : threads) {
      String name = namesByThread.computeIfAbsent(thread, ProcFiles::readThreadName);
      if (hasPrefix(name, COLLECTOR_PREFIXES) || hasPrefix(name, COMPILER_PREFIXES)) {
        nanosByThread.merge(thread, ProcFiles.readThreadCpuNanos(thread), Math::max);
      }
    }
    Runtime runtime = Runtime.getRuntime();
    return new ProcessUsage(
        ProcFiles.readCpuNanos(ProcessHandle.current()),
        CpuMeter.STEP.estimateNanos(),
        CpuMeter.STORE.estimateNanos(),
        CpuMeter.TRANSPORT.estimateNanos(),
        sumThreadNanos(COLLECTOR_PREFIXES),
        sumThreadNanos(COMPILER_PREFIXES),
        IoMeter.PROCESS.getSyncNanos(),
        IoMeter.PROCESS.getSyncCount(),
        IoMeter.PROCESS.getLocalBytes(),
        IoMeter.PROCESS.getRemoteBytes(),
        runtime.totalMemory() - runtime.freeMemory(),
        ProcFiles.readResidentBytes());
  }

  private long sumThreadNanos(List<String> prefixes) {
    return nanosByThread.entrySet().stream()
        .filter(entry -> hasPrefix(namesByThread.getOrDefault(entry.getKey(), ""), prefixes))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static boolean hasPrefix(String name, List<String> prefixes) {
    return prefixes.stream().anyMatch(name::startsWith);
  }
}
