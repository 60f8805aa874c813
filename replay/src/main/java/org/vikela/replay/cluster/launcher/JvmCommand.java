package org.vikela.replay.cluster.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
  private static final int MAX_YOUNG_MEGABYTES = 1_024;
  private static final int DEVICES_PER_COLLECTOR_THREAD = 100;

  private JvmCommand() {}

  static ProcessBuilder createReplayerCommand(RunLayout layout) {
    return createCommand(
        Replayer.class,
        layout,
        "-XX:+UseSerialGC",
        "-XX:MaxRAMPercentage=50",
        "-Xms256m",
        "-Xmn128m");
  }

  /** A collection pauses every device of the process, and so every encounter that one is in. */
  static ProcessBuilder createHostCommand(RunLayout layout, int deviceCount, int rosterSize) {
    int heapMegabytes =
        DEVICE_HEAP_MEGABYTES
            + (deviceCount - 1) * HEAP_MEGABYTES_PER_FURTHER_DEVICE
            + Math.max(0, rosterSize - INCLUDED_ROSTER_SIZE) / ROSTER_ENTRIES_PER_MEGABYTE;
    int youngMegabytes = Math.min(MAX_YOUNG_MEGABYTES, MIN_YOUNG_MEGABYTES + deviceCount);
    int threadCount =
        Math.min(
            Runtime.getRuntime().availableProcessors(),
            1 + deviceCount / DEVICES_PER_COLLECTOR_THREAD);
    return createCommand(
        DeviceHost.class,
        layout,
        threadCount == 1 ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC",
        "-XX:ParallelGCThreads=" + threadCount,
        "-Xmx" + heapMegabytes + "m",
        "-Xms" + 2 * youngMegabytes + "m",
        "-Xmn" + youngMegabytes + "m");
  }

  private static ProcessBuilder createCommand(
      Class<?> mainClass, RunLayout layout, String... heapOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Collections.addAll(command, heapOptions);
    Collections.addAll(
        command,
        "-XX:+ExitOnOutOfMemoryError",
        // Every process compiles the same code again, so compiling must be cheap.
        "-XX:CICompilerCount=2",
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
