package org.vikela.replay.cluster.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.vikela.replay.cluster.config.Topology;

/** The defaults that depend on the size of this machine. */
public final class Capacity {
  /** A default run takes at most this much for its device hosts, however large the machine is. */
  private static final long MAX_HOST_MEMORY_BYTES = 14L << 30;

  private static final double HOST_MEMORY_SHARE = 0.6;
  private static final long SINGLE_DEVICE_PROCESS_BYTES = 110L << 20;
  private static final long PACKED_PROCESS_BYTES = 300L << 20;
  private static final long PACKED_DEVICE_BYTES = 4L << 20;
  private static final int DEVICES_PER_REPLAYER = 750;
  private static final int CORES_PER_REPLAYER = 8;

  /**
   * Machines must agree on the file scale without asking each other, so each assumes this space.
   */
  private static final long ASSUMED_FILE_BYTES_PER_MACHINE = 4L << 30;

  /** Leaves room for notes, logs and SQLite's overhead on small chunks. */
  private static final int DISK_BYTES_PER_FILE_BYTE = 3;

  private Capacity() {}

  /** Returns 1 if a process for each device fits in memory, or else the fewest that fit. */
  public static int chooseDevicesPerProcess(int deviceCount) {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long budgetBytes = Math.min(MAX_HOST_MEMORY_BYTES, (long) (totalBytes * HOST_MEMORY_SHARE));
    if (deviceCount * SINGLE_DEVICE_PROCESS_BYTES <= budgetBytes) {
      return 1;
    }
    long processCount =
        Math.max(1, (budgetBytes - deviceCount * PACKED_DEVICE_BYTES) / PACKED_PROCESS_BYTES);
    return (int) ((deviceCount - 1) / processCount + 1);
  }

  public static int chooseReplayerCount(int deviceCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.max(
        1, Math.min(deviceCount / DEVICES_PER_REPLAYER, coreCount / CORES_PER_REPLAYER));
  }

  /** Returns how many bytes of files all devices of the run may store together. */
  public static long measureFileSpace(Topology topology, Path outputDirectory) throws IOException {
    return topology.isLoopbackOnly()
        ? Files.getFileStore(outputDirectory).getUsableSpace() / DISK_BYTES_PER_FILE_BYTE
        : ASSUMED_FILE_BYTES_PER_MACHINE * topology.getMachineCount();
  }
}
