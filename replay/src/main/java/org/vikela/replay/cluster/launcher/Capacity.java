package org.vikela.replay.cluster.launcher;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;

/** The defaults that depend on the size of this machine. */
public final class Capacity {
  /** A default run takes at most this much for its device hosts, however large the machine is. */
  private static final long MAX_HOST_MEMORY_BYTES = 14L << 30;

  private static final double HOST_MEMORY_SHARE = 0.6;
  private static final long SINGLE_DEVICE_PROCESS_BYTES = 110L << 20;
  private static final long PACKED_PROCESS_BYTES = 300L << 20;
  private static final long PACKED_DEVICE_BYTES = 4L << 20;
  private static final int DEVICES_PER_PACED_REPLAYER = 750;

  /** One host of this size has a heap of about 10 GB. */
  private static final int MAX_UNPACED_HOST_DEVICES = 4_000;

  private static final int DESCRIPTORS_PER_DEVICE = 5;
  private static final double DEVICE_DESCRIPTOR_SHARE = 0.85;
  private static final int CORES_PER_REPLAYER = 8;

  /**
   * Machines must agree on the file scale without asking each other, so each assumes this space.
   */
  private static final long ASSUMED_FILE_BYTES_PER_MACHINE = 4L << 30;

  /** Leaves room for notes, logs and SQLite's overhead on small chunks. */
  private static final int DISK_BYTES_PER_FILE_BYTE = 3;

  private Capacity() {}

  /**
   * Returns 1 if a process for each device fits in memory. Otherwise a paced run gets the fewest
   * that fit, so that a failure affects few devices, and an unpaced run the most, which is fastest.
   */
  public static int chooseDevicesPerProcess(int deviceCount, Timing timing) {
    long budgetBytes =
        Math.min(MAX_HOST_MEMORY_BYTES, (long) (measureMemoryBytes() * HOST_MEMORY_SHARE));
    if (deviceCount * SINGLE_DEVICE_PROCESS_BYTES <= budgetBytes) {
      return 1;
    }
    if (!timing.isPaced()) {
      return Math.min(deviceCount, measureMaxHostDevices());
    }
    long processCount =
        Math.max(1, (budgetBytes - deviceCount * PACKED_DEVICE_BYTES) / PACKED_PROCESS_BYTES);
    return (int) ((deviceCount - 1) / processCount + 1);
  }

  public static int chooseReplayerCount(int deviceCount, Timing timing) {
    int devicesPerReplayer =
        timing.isPaced() ? DEVICES_PER_PACED_REPLAYER : MAX_UNPACED_HOST_DEVICES;
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.max(1, Math.min(deviceCount / devicesPerReplayer, coreCount / CORES_PER_REPLAYER));
  }

  private static int measureMaxHostDevices() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return (int)
        Math.min(
            MAX_UNPACED_HOST_DEVICES,
            descriptorCount * DEVICE_DESCRIPTOR_SHARE / DESCRIPTORS_PER_DEVICE);
  }

  static long measureMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Returns how many bytes of files all devices of the run may store together. */
  public static long measureFileSpace(Topology topology, Path outputDirectory) throws IOException {
    return topology.isLoopbackOnly()
        ? Files.getFileStore(outputDirectory).getUsableSpace() / DISK_BYTES_PER_FILE_BYTE
        : ASSUMED_FILE_BYTES_PER_MACHINE * topology.getMachineCount();
  }
}
