package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two machines with enough devices to be placed by speed. */
class ReplayPlacementIT {
  @TempDir Path directory;

  @BeforeEach
  void writeScenario() throws IOException {
    ClusterProcess.runCommand(
        directory,
        "scenario generate tiny --villages 6 --devices 48 --days 2 --warmup-days 0 --titles 0 --output tiny");
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
  }

  @Test
  void resultsEqualTheSimulatedOnes() throws IOException {
    ClusterProcess.runCommand(directory, "simulate tiny --file-scale 1024 --output simulated");
    try (ClusterProcess first = startMachine(0, "run/0");
        ClusterProcess second = startMachine(1, "run/1")) {
      first.awaitExit(0);
      second.awaitExit(0);
      assertThat(second.readLog()).contains("to place the villages by speed");
    }
    ClusterProcess.runCommand(directory, "report run");

    assertThat(ClusterProcess.readSummary(directory.resolve("run")).get("commit_digest"))
        .isNotNull()
        .isEqualTo(ClusterProcess.readSummary(directory.resolve("simulated")).get("commit_digest"));
  }

  @Test
  void replacementOfTheDecidingMachineGetsTheSameDevices() throws IOException {
    try (ClusterProcess first = startMachine(0, "original");
        ClusterProcess second = startMachine(1, "second")) {
      Path checkpoint = directory.resolve("second/cluster-state/replayer-1.checkpoint");
      second.createPoller().until(() -> Files.exists(checkpoint));
      first.stopLauncher("KILL");

      try (ClusterProcess replacement = startMachine(0, "replacement")) {
        replacement.awaitExit(0);
        second.awaitExit(0);
      }
    }

    assertThat(directory.resolve("replacement/history/run.json"))
        .hasSameBinaryContentAs(directory.resolve("original/history/run.json"));
  }

  private ClusterProcess startMachine(int index, String output) throws IOException {
    return new ClusterProcess(
        directory,
        "replay tiny --file-scale 1024 --devices-per-process 48 --failure-timeout 200 --hosts hosts --host-index %d --output %s"
            .formatted(index, output));
  }
}
