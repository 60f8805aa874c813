package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.replay.cluster.launcher.ClusterFile;
import org.vikela.runtime.http.Json;
import org.vikela.scenario.Micros;

/** A paced cluster, seen through its HTTP API, while its processes and disks fail. */
@Paced
class ReplayFaultIT {
  private static final int LONG_DURATION_SECONDS = 100_000;
  private static final Duration PAUSE_BEYOND_TIMEOUT = Duration.ofSeconds(4);

  @TempDir Path directory;
  private final List<String> sentIds = new ArrayList<>();

  @Test
  void notesArriveOnceAndInOrderThroughKillsAndPauses() throws IOException {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), LONG_DURATION_SECONDS);
    String command = "replay line --output run --speed 200 --replayers 2";
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      ClusterFile original = run.awaitClusterFile();
      sendNote(run, "sender");
      run.killDevice("sender");
      sendNote(run, "sender");
      assertThat(run.awaitClusterFile().getDevice("sender").url())
          .isEqualTo(original.getDevice("sender").url());
      for (ClusterFile.ReplayerEntry replayer : original.replayers()) {
        ClusterProcess.sendSignal("KILL", replayer.pid());
        sendNote(run, "sender");
        awaitInbox(run);
      }

      long pausedPid = run.awaitClusterFile().getDevice("sender").pid();
      ClusterProcess.sendSignal("STOP", pausedPid);
      for (int round = 0; round < 2; round++) {
        sendNote(run, "carrier");
        awaitInbox(run);
      }
      ClusterProcess.sendSignal("CONT", pausedPid);
      sendNote(run, "sender");
      run.stopLauncher("KILL");
    }
    try (ClusterProcess other = new ClusterProcess(directory, command + " --seed 2")) {
      other.awaitExit(2);
    }
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      sendNote(run, "sender");
      awaitInbox(run);
      awaitOutboxState(run, "delivered");
      run.stopLauncher("TERM");
    }
    ClusterProcess.runCommand(directory, "check run --allow-incomplete");
  }

  @Test
  void checkFailsIfAnUndeclaredDiskFaultErasesSavedNotes() throws IOException {
    Path scenario = directory.resolve("line");
    ClusterProcess.writeCarrierScenario(scenario, 4_000);
    Files.writeString(scenario.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");
    try (ClusterProcess run =
        new ClusterProcess(directory, "replay line --output run --speed 200")) {
      while (sentIds.size() < 10) {
        sendNote(run, "sender");
      }
      ClusterProcess.sendSignal("STOP", run.awaitClusterFile().getDevice("sender").pid());
      Files.write(directory.resolve("run/devices/0/store/commit.log"), new byte[0]);
      run.killDevice("sender");
      run.awaitExit(1);
      assertThat(run.readLog()).contains("FAILED", "fenced itself although its disk had no fault");
    }
  }

  @Test
  void devicesRejoinAGatheringAfterEitherReplayerIsKilledOrPaused() throws Exception {
    Path scenario = directory.resolve("square");
    ClusterProcess.writeCarrierScenario(scenario, LONG_DURATION_SECONDS);
    Files.writeString(scenario.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");
    Files.writeString(
        scenario.resolve("gatherings.csv"),
        "start_s,end_s,device_id,place\n0,%d,sender,square\n0,%<d,clinic,square\n"
            .formatted(LONG_DURATION_SECONDS));
    try (ClusterProcess run =
        new ClusterProcess(directory, "replay square --output run --speed 200 --replayers 2")) {
      for (int replayer = 0; replayer < 2; replayer++) {
        sendNote(run, "sender");
        awaitInbox(run);
        long pid = run.awaitClusterFile().replayers().get(replayer).pid();
        ClusterProcess.sendSignal("STOP", pid);
        Thread.sleep(PAUSE_BEYOND_TIMEOUT.toMillis());
        ClusterProcess.sendSignal("CONT", pid);
        sendNote(run, "sender");
        awaitInbox(run);
        ClusterProcess.sendSignal("KILL", pid);
      }
      sendNote(run, "sender");
      awaitInbox(run);
      run.stopLauncher("TERM");
    }
    ClusterProcess.runCommand(directory, "check run --allow-incomplete");
  }

  @Test
  void machineWithEmptyDisksRejoinsWithNewIncarnations() throws IOException {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), LONG_DURATION_SECONDS);
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    String command = "replay line --speed 200 --devices-per-process 2 --hosts hosts --host-index ";
    try (ClusterProcess town = new ClusterProcess(directory, command + "1 --output town")) {
      long oldIncarnation;
      try (ClusterProcess hamlet = new ClusterProcess(directory, command + "0 --output lost")) {
        oldIncarnation = sendNote(hamlet, "sender").path("incarnation").asLong();
        awaitInbox(town);
      }
      try (ClusterProcess hamlet = new ClusterProcess(directory, command + "0 --output empty")) {
        assertThat(sendNote(hamlet, "sender").path("incarnation").asLong())
            .isGreaterThan(oldIncarnation);
        awaitInbox(town);
        awaitOutboxState(hamlet, "delivered");
      }
    }
  }

  @Test
  void machineThatRestartsWhilePartitionedExpiresNothingEarly() throws Exception {
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), LONG_DURATION_SECONDS);
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    int speed = 20;
    Duration lifetime = Duration.ofSeconds(5);
    String command =
        "replay line --speed " + speed + " --devices-per-process 2 --hosts hosts --host-index ";
    try (ClusterProcess town = new ClusterProcess(directory, command + "1 --output town")) {
      try (ClusterProcess hamlet = new ClusterProcess(directory, command + "0 --output hamlet")) {
        sendNote(hamlet, "sender");
        hamlet.stopLauncher("KILL");
      }
      // A paused replayer is unreachable, and its clock runs on.
      long pausedPid = town.awaitClusterFile().replayers().get(0).pid();
      ClusterProcess.sendSignal("STOP", pausedPid);
      Thread.sleep(lifetime.toMillis());

      try (ClusterProcess hamlet = new ClusterProcess(directory, command + "0 --output hamlet")) {
        sendNote(hamlet, "sender");
        DeviceClient client = hamlet.createClient("sender");
        String path = "/v1/files/" + "ab".repeat(32);
        long requestedNanos = System.nanoTime();
        client.putJson(
            path + "/request", Json.createObject().put("ttl_s", lifetime.toSeconds() * speed));
        ClusterProcess.sendSignal("CONT", pausedPid);

        hamlet
            .createPoller()
            .until(() -> client.getJson(path).path("state").asText(), "expired"::equals);
        assertThat(Duration.ofNanos(System.nanoTime() - requestedNanos)).isGreaterThan(lifetime);
      }
    }
  }

  private JsonNode sendNote(ClusterProcess run, String sender) {
    NoteRequest note =
        new NoteRequest(
            "clinic",
            new byte[100],
            Priority.URGENT,
            Micros.PER_DAY,
            "text/plain",
            "key-" + sentIds.size());
    JsonNode reply =
        run.createPoller().until(() -> run.createClient(sender).sendMessage(note), saved -> true);
    sentIds.add(reply.path("message_id").asText());
    return reply;
  }

  private void awaitInbox(ClusterProcess run) {
    List<String> shownIds =
        run.createPoller()
            .until(
                () ->
                    run.createClient("clinic").getJson("/v1/inbox").findValuesAsText("message_id"),
                ids -> ids.size() >= sentIds.size());
    assertThat(shownIds).isEqualTo(sentIds);
  }

  private void awaitOutboxState(ClusterProcess run, String expected) {
    String path = "/v1/messages/" + sentIds.get(sentIds.size() - 1);
    run.createPoller()
        .until(
            () -> run.createClient("sender").getJson(path).path("state").asText(),
            expected::equals);
  }
}
