package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.analysis.RunOutput;

/** Repeating the command of an interrupted replay keeps its run and its contacts. */
class ReplayResumeIT {
  /** With a failure timeout of 1 s, the outage window covers the whole scenario after 13 s. */
  private static final int STAGGER_SECONDS = 25;

  @TempDir Path directory;

  @Test
  void runWhoseAnalysisFailedIsResumedWithNoAddedFault() throws IOException {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), 6_000);
    String command = "replay line --output run --devices-per-process 3";
    Path resultFile = directory.resolve("run/note_results.csv");
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      run.createPoller().until(() -> Files.exists(directory.resolve("run/history/run.json")));
      Files.createDirectory(resultFile);
      run.awaitExit(1);
    }
    Files.delete(resultFile);

    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      run.awaitExit(0);

      assertThat(run.readLog()).contains("Resuming an interrupted run", "PASSED");
    }
    assertThat(ClusterProcess.readSummary(directory.resolve("run")).path("fault_count").asInt(1))
        .isZero();
  }

  @Test
  void machineThatResumesFirstWaitsForTheOther() throws Exception {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), 36_000);
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    try (ClusterProcess first = startMachine(0);
        ClusterProcess second = startMachine(1)) {
      first.createPoller().until(() -> hasCheckpoint(0));
      second.createPoller().until(() -> hasCheckpoint(1));
      first.getProcess().destroy();
    }

    try (ClusterProcess first = startMachine(0)) {
      assertThat(first.getProcess().waitFor(STAGGER_SECONDS, TimeUnit.SECONDS))
          .as("machine 0 ended alone")
          .isFalse();
      try (ClusterProcess second = startMachine(1)) {
        second.awaitExit(0);
        first.awaitExit(0);
      }
    }

    ClusterProcess.runCommand(directory, "report run");
    JsonNode summary = ClusterProcess.readSummary(directory.resolve("run"));
    assertThat(summary.path("history_complete").asBoolean()).isTrue();
  }

  @Test
  @Paced
  void delegatedDeviceKeepsAsMuchOfItsEnergyAsTheLocalOne() throws IOException {
    Path scenario = Files.createDirectory(directory.resolve("uplink"));
    Files.writeString(scenario.resolve("scenario.toml"), "duration_s = 172800\n");
    Files.writeString(
        scenario.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,B,relay\n");
    Files.writeString(
        scenario.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,172800,a,b\n");
    Files.writeString(
        scenario.resolve("notes.csv"),
        "time_s,sender,destination,size_bytes,priority,ttl_s\n86400,b,a,100,urgent,86400\n");
    ClusterProcess.runCommand(directory, "simulate uplink --output simulated");
    String command = "replay uplink --output run --replayers 2 --speed 7200 --failure-timeout 60";
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      run.createPoller()
          .until(() -> run.createClient("a").getJson("/v1/inbox").path("last_index").asInt() > 0);
    }

    ClusterProcess.runCommand(directory, command);

    assertThat(readDiscoveryJoules("run", 1) / readDiscoveryJoules("simulated", 1))
        .isCloseTo(
            readDiscoveryJoules("run", 0) / readDiscoveryJoules("simulated", 0), within(0.25));
  }

  @Test
  void machinesOfTwoReplaysWithEqualInputsAreNotMerged() throws IOException {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), 6_000);
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    String command =
        "replay line --devices-per-process 3 --hosts hosts --output %s/%d --host-index %<d";
    for (String name : List.of("earlier", "later")) {
      try (ClusterProcess first = new ClusterProcess(directory, command.formatted(name, 0));
          ClusterProcess second = new ClusterProcess(directory, command.formatted(name, 1))) {
        first.awaitExit(0);
        second.awaitExit(0);
      }
    }

    assertThat(
            RunOutput.findRuns(
                List.of(directory.resolve("earlier/0"), directory.resolve("later/1"))))
        .as("runs among the machines of two replays")
        .hasSize(2);
    assertThat(
            RunOutput.findRuns(
                List.of(
                    directory.resolve("earlier/0/reduced"), directory.resolve("later/1/reduced"))))
        .hasSize(2);
    assertThat(
            RunOutput.findRuns(
                List.of(directory.resolve("later/0"), directory.resolve("later/1/reduced"))))
        .hasSize(1);
  }

  private ClusterProcess startMachine(int index) throws IOException {
    return new ClusterProcess(
        directory,
        "replay line --devices-per-process 3 --failure-timeout 1 --hosts hosts --host-index %d --output run/%<d"
            .formatted(index));
  }

  private boolean hasCheckpoint(int index) {
    return Files.exists(
        directory.resolve("run/%d/cluster-state/replayer-%<d.checkpoint".formatted(index)));
  }

  private double readDiscoveryJoules(String run, int device) throws IOException {
    String row = Files.readAllLines(directory.resolve(run + "/device_results.csv")).get(device + 1);
    return Double.parseDouble(row.split(",", -1)[3]);
  }
}
