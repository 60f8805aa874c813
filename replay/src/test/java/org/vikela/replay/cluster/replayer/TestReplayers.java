package org.vikela.replay.cluster.replayer;

import java.nio.file.Path;
import java.util.Map;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioReader;

/** Builds replayers that have no launcher and no connections. */
final class TestReplayers {
  private TestReplayers() {}

  /** Returns the only replayer of the scenario in {@code directory}, with its output in run/. */
  static Components createComponents(Path directory, double speed) {
    return createComponents(directory, speed, Topology.createLocal(1), Timing.START_TIMEOUT_MILLIS);
  }

  /** Returns the first replayer of {@code topology}. */
  static Components createComponents(
      Path directory, double speed, Topology topology, int graceMillis) {
    ScenarioSource source = ScenarioReader.open(directory);
    ClusterConfig config =
        new ClusterConfig(
            directory.toString(),
            directory.resolve("run").toString(),
            RunSettings.resolve(source.getHeader(), Map.of(), 1),
            topology,
            Timing.createDefault(speed),
            1,
            new Fingerprint(Map.of()));
    Control.RunReplayer assignment =
        new Control.RunReplayer(config, ThreadPlan.create(config, 1, 1, 1), 0, 0, 0, 0);
    return Components.create(assignment, null, source, graceMillis);
  }
}
