package org.vikela.replay.cluster.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.host.DeviceHost;
import org.vikela.replay.cluster.replayer.Replayer;

/** The command lines of child processes. */
final class JvmCommand {
  private static final int DEVICE_HEAP_MEGABYTES = 64;
  private static final int HEAP_MEGABYTES_PER_FURTHER_DEVICE = 16;

  /** A roster entry takes about 1 KB of heap; one of this size fits in a single device's heap. */
  private static final int INCLUDED_ROSTER_SIZE = 3_000;

  private static final int ROSTER_ENTRIES_PER_MEGABYTE = 1_000;
  private static final int MIN_YOUNG_MEGABYTES = 8;
  private static final int YOUNG_MEGABYTES_PER_DEVICE = 2;
  private static final int MEMORY_BYTES_PER_YOUNG_BYTE = 12;
  private static final int MIN_REPLAYER_YOUNG_MEGABYTES = 128;
  private static final int DEVICES_PER_REPLAYER_YOUNG_MEGABYTE = 2;
  private static final int DEVICES_PER_COLLECTOR_THREAD = 100;
  private static final int COLLECTOR_THREADS_PER_COMPILER = 3;

  /** A larger heap needs 64-bit references, so it is given only to a host that may fill it. */
  private static final int MAX_COMPRESSED_HEAP_MEGABYTES = 30_000;

  private static final int MIN_HEAP_MEGABYTES_PER_DEVICE = 6;
  private static final Path HUGE_PAGE_SETTING =
      Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  private final RunLayout layout;

  /**
   * Whether children run without the optimizing compiler. Each would compile the same code, and in
   * a paced run with more hosts than cores that takes more CPU time than it saves.
   */
  private final boolean quickCompilerOnly;

  JvmCommand(ClusterConfig config, int coreCount, int hostCount) {
    layout = config.getLayout();
    quickCompilerOnly = config.timing().isPaced() && hostCount > coreCount;
  }

  ProcessBuilder createReplayerCommand(int deviceCount) {
    int youngMegabytes =
        Math.max(MIN_REPLAYER_YOUNG_MEGABYTES, deviceCount / DEVICES_PER_REPLAYER_YOUNG_MEGABYTE);
    List<String> options = listTuningOptions(deviceCount, youngMegabytes);
    options.add("-XX:MaxRAMPercentage=50");
    options.add("-XX:+UseCompressedOops");
    return createCommand(Replayer.class, options);
  }

  ProcessBuilder createHostCommand(int deviceCount, int rosterSize) {
    int heapMegabytes =
        DEVICE_HEAP_MEGABYTES
            + (deviceCount - 1) * HEAP_MEGABYTES_PER_FURTHER_DEVICE
            + Math.max(0, rosterSize - INCLUDED_ROSTER_SIZE) / ROSTER_ENTRIES_PER_MEGABYTE;
    int maxHeapMegabytes =
        Math.max(MAX_COMPRESSED_HEAP_MEGABYTES, deviceCount * MIN_HEAP_MEGABYTES_PER_DEVICE);
    List<String> options =
        listTuningOptions(
            deviceCount, MIN_YOUNG_MEGABYTES + deviceCount * YOUNG_MEGABYTES_PER_DEVICE);
    options.add("-Xmx" + Math.min(heapMegabytes, maxHeapMegabytes) + "m");
    return createCommand(DeviceHost.class, options);
  }

  /** A collection pauses every device of the process, and so every encounter that one is in. */
  private static List<String> listTuningOptions(int deviceCount, int requestedYoungMegabytes) {
    long youngBytes =
        Math.min(
            (long) requestedYoungMegabytes << 20,
            Capacity.measureMemoryBytes() / MEMORY_BYTES_PER_YOUNG_BYTE);
    int threadCount =
        Math.min(
            Runtime.getRuntime().availableProcessors(),
            1 + deviceCount / DEVICES_PER_COLLECTOR_THREAD);
    List<String> options = new ArrayList<>(List.of("-Xmn" + youngBytes));
    options.add("-XX:CICompilerCount=" + Math.max(2, threadCount / COLLECTOR_THREADS_PER_COMPILER));
    if (threadCount == 1) {
      Collections.addAll(options, "-XX:+UseSerialGC", "-Xms" + 2 * youngBytes);
      return options;
    }
    Collections.addAll(options, "-XX:+UseParallelGC", "-XX:ParallelGCThreads=" + threadCount);
    // Growing the old generation or the metaspace costs a full collection.
    Collections.addAll(options, "-Xms" + 3 * youngBytes, "-XX:MetaspaceSize=128m");
    // Code that is still being profiled is slow on many threads, which share its counters.
    Collections.addAll(
        options,
        "-XX:Tier4InvocationThreshold=1000",
        "-XX:Tier4MinInvocationThreshold=200",
        "-XX:Tier4CompileThreshold=3000",
        "-XX:Tier4BackEdgeThreshold=8000");
    // Unconditional marks make the threads contend for the card table.
    options.add("-XX:+UseCondCardMark");
    if (Files.exists(HUGE_PAGE_SETTING)) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  private ProcessBuilder createCommand(Class<?> mainClass, List<String> tuningOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(tuningOptions);
    if (quickCompilerOnly) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    Collections.addAll(
        command,
        "-XX:+ExitOnOutOfMemoryError",
        // Every process compiles the same code again, so compiling must be cheap.

        "-XX:InlineSmallCode=500",
        "-XX:MaxInlineLevel=6",
        "-XX:FreqInlineSize=80",
        "-XX:-UsePerfData",
        // A killed JVM leaves its copy of the SQLite library behind.
        "-Djava.io.tmpdir=" + layout.getTemporaryDirectory(),
        "-Djdk.nio.maxCachedBufferSize=262144",
        mainClass.getName());
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder;
  }
}
