package org.vikela.cli.run;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.config.HostsFile;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.launcher.Capacity;
import picocli.CommandLine.Option;

/** The options that shape a cluster. None of them changes the results of a run with no faults. */
final class ClusterOptions {
  private static final double MIN_SPEED = 0.01;
  private static final double MAX_SPEED = 1e6;
  private static final int MAX_TIMEOUT_SECONDS = 3_600;
  private static final int MAX_REPLAYERS = 256;

  @Option(
      names = "--devices-per-process",
      paramLabel = "N",
      description =
          "Default: 1 where memory allows, else the fewest that fit; at --speed max, the most.")
  private @Nullable Integer devicesPerProcess;

  @Option(
      names = "--replayers",
      paramLabel = "N",
      description =
          "Replayer processes on each machine. Default: 1, or more for a large run on one machine.")
  private @Nullable Integer replayerCount;

  @Option(
      names = "--speed",
      paramLabel = "X|max",
      description = "Virtual seconds per wall second. Default: ${DEFAULT-VALUE}.")
  private String speed = "max";

  @Option(
      names = "--failure-timeout",
      paramLabel = "SECONDS",
      description =
          "A process that is silent for this long is out of range. Default: 3 with --speed X, else 20.")
  private @Nullable Integer timeoutSeconds;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "The machines of the run: one HOST[:PORT] a line, and a line 'secret = TEXT'.")
  private @Nullable Path hostsFile;

  @Option(
      names = "--host-index",
      paramLabel = "I",
      description = "This machine's index in --hosts, from 0.")
  private @Nullable Integer hostIndex;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "The address on which this machine listens for those of --hosts. Default: all interfaces.")
  private @Nullable InetAddress bindAddress;

  /** Parses a number or {@code max}, which is infinity. */
  static double parseSpeed(String text) {
    if (text.equals("max")) {
      return Double.POSITIVE_INFINITY;
    }
    double value = text.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(text) : 0;
    if (value < MIN_SPEED || value > MAX_SPEED) {
      throw new IllegalArgumentException(
          "--speed must be 'max' or a number from %s to %.0f, got '%s'"
              .formatted(MIN_SPEED, MAX_SPEED, text));
    }
    return value;
  }

  Timing resolveTiming() {
    if (timeoutSeconds == null) {
      return Timing.createDefault(parseSpeed(speed));
    }
    int seconds = requireRange("--failure-timeout", timeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
    return new Timing(parseSpeed(speed), (int) TimeUnit.SECONDS.toMillis(seconds));
  }

  Topology resolveTopology(int deviceCount) {
    int defaultCount =
        hostsFile == null ? Capacity.chooseReplayerCount(deviceCount, resolveTiming()) : 1;
    int count =
        requireRange(
            "--replayers",
            Objects.requireNonNullElse(replayerCount, defaultCount),
            1,
            MAX_REPLAYERS);
    if (hostsFile == null && bindAddress != null) {
      throw new IllegalArgumentException("--bind requires --hosts");
    }
    if (hostsFile == null && hostIndex == null) {
      return Topology.createLocal(count);
    }
    if (hostsFile == null || hostIndex == null) {
      throw new IllegalArgumentException("--hosts and --host-index must be given together");
    }
    HostsFile hosts = HostsFile.read(hostsFile, count, System.getenv(HostsFile.SECRET_VARIABLE));
    return new Topology(
        hosts,
        requireRange("--host-index", hostIndex, 0, hosts.machines().size() - 1),
        count,
        bindAddress == null || bindAddress.isAnyLocalAddress() ? "" : bindAddress.getHostAddress());
  }

  int resolveDevicesPerProcess(int localDeviceCount) {
    return devicesPerProcess == null
        ? Capacity.chooseDevicesPerProcess(localDeviceCount, resolveTiming())
        : requireRange("--devices-per-process", devicesPerProcess, 1, Integer.MAX_VALUE);
  }

  private static int requireRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          option + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
    return value;
  }
}
