package org.vikela.replay.cluster.config;

import java.nio.file.Path;
import org.vikela.replay.settings.RunSettings;

/** What the launcher tells each of its processes about the run. */
public record ClusterConfig(
    String scenarioDirectory,
    String outputDirectory,
    RunSettings settings,
    Topology topology,
    Timing timing,
    int devicesPerProcess,
    Fingerprint fingerprint) {
  public ClusterConfig withPlacement(Topology weighted, int packedDeviceCount) {
    return new ClusterConfig(
        scenarioDirectory,
        outputDirectory,
        settings,
        weighted,
        timing,
        packedDeviceCount,
        fingerprint);
  }

  public RunLayout getLayout() {
    return new RunLayout(Path.of(outputDirectory));
  }
}
