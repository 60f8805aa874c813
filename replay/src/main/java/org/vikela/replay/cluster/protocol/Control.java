package org.vikela.replay.cluster.protocol;

import java.util.List;
import java.util.Map;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.replay.cluster.usage.ProcessUsage;
import org.vikela.scenario.DeviceSpec;

/** A message between the launcher and a child, on the child's standard input or output. */
public sealed interface Control {
  /**
   * A replayer's first command, with the launcher's paced clock and wall clock when it was sent.
   *
   * @param resumeTimeoutMillis how much longer an unpaced run that resumes waits for the other
   *     machines' commands to be repeated, or 0
   */
  record RunReplayer(
      ClusterConfig config,
      ThreadPlan threads,
      int replayer,
      long sentMicros,
      long sentEpochMillis,
      int resumeTimeoutMillis)
      implements Control {
    /** Returns the launcher's paced clock now, which ran on while the replayer was starting. */
    public long computePresentMicros() {
      long elapsedMillis = Math.max(0, System.currentTimeMillis() - sentEpochMillis);
      return sentMicros == 0
          ? 0
          : sentMicros + config.timing().toVirtualMicros((double) elapsedMillis);
    }
  }

  /** A device host's first command. It is complete, so a host parses no scenario. */
  record RunHost(
      ClusterConfig config,
      ThreadPlan threads,
      SyncPolicy syncPolicy,
      int replayer,
      List<Integer> devices,
      List<DeviceSpec> roster,
      Map<String, Long> fileSizes)
      implements Control {}

  /** The ports of this machine's replayers. The first is sent when every child is listening. */
  record ReplayerPorts(List<Integer> ports) implements Control {}

  /** An operator has declared {@code machine} lost. It is not repeated to a restarted replayer. */
  record DeclareLost(int machine) implements Control {}

  /** Tells a child to close its files and exit. */
  record Stop() implements Control {}

  /** A child has started: a replayer listens on {@code port}, a host serves {@code endpoints}. */
  record Listening(int port, List<Endpoint> endpoints) implements Control {}

  /** A replayer's paced clock, and the mean share of the scenario that its devices have run. */
  record Progress(long presentMicros, double fraction, Activity activity) implements Control {}

  /** A child's totals, for the timeline. */
  record Usage(ProcessUsage totals) implements Control {}

  /** A replayer's devices have reached the end, and no reachable peer needs it. */
  record Finished() implements Control {}

  /** The HTTP API of a device. */
  record Endpoint(int device, String url, String token) {}
}
