package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.replay.cluster.launcher.ClusterFile;

/** Uplinks between devices of different replayers. */
class ReplayUplinkIT {
  private static final int NOTE_INTERVAL_SECONDS = 300;
  private static final int NOTES_PER_SENDER = 100;
  private static final int MAX_DELAY_SECONDS = 900;
  private static final int DURATION_SECONDS =
      NOTES_PER_SENDER * NOTE_INTERVAL_SECONDS + MAX_DELAY_SECONDS;
  private static final int REPLAYER_COUNT = 3;
  private static final int PAUSE_MILLIS = 4_000;

  @TempDir Path directory;

  @Test
  void resultsEqualThoseOfTheSimulator() throws IOException {
    ClusterProcess.runCommand(
        directory,
        "scenario generate tiny --days 1 --faults 20 --titles 0 --hubs 2 --signal-percent 100"
            + " --output tiny");
    ClusterProcess.runCommand(directory, "simulate tiny --output simulated");
    ClusterProcess.runCommand(
        directory, "replay tiny --replayers 3 --devices-per-process 30 --output replayed");

    assertThat(directory.resolve("replayed/device_results.csv"))
        .hasSameTextualContentAs(directory.resolve("simulated/device_results.csv"))
        .content()
        .contains(",uplink_bytes\n")
        .containsPattern("(?m)^worker.*,[1-9]\\d*$");
    assertThat(ClusterProcess.readSummary(directory.resolve("replayed")).required("commit_digest"))
        .isEqualTo(ClusterProcess.readSummary(directory.resolve("simulated")).get("commit_digest"));
  }

  /** A restart that takes 15 s lets the run skip more than {@link #MAX_DELAY_SECONDS}. */
  @Test
  @Paced
  void pausesAndKillsDelayNoNoteByMuch() throws Exception {
    writeScenario();
    String command =
        "replay sites --output run --devices-per-process 3 --failure-timeout 2 --replayers "
            + REPLAYER_COUNT;
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      for (String signal : List.of("STOP", "KILL")) {
        for (int index = 0; index <= REPLAYER_COUNT; index++) {
          awaitNewNote(run);
          ClusterFile cluster = run.awaitClusterFile();
          long pid =
              index < REPLAYER_COUNT
                  ? cluster.replayers().get(index).pid()
                  : cluster.getDevice("hub").pid();
          ClusterProcess.sendSignal(signal, pid);
          if (signal.equals("STOP")) {
            Thread.sleep(PAUSE_MILLIS);
            ClusterProcess.sendSignal("CONT", pid);
          }
        }
      }
      run.awaitExit(0);
    }

    assertThat(Files.readAllLines(directory.resolve("run/note_results.csv")).stream().skip(1))
        .hasSize(2 * NOTES_PER_SENDER)
        .map(line -> line.split(",", -1))
        .allSatisfy(
            row -> {
              int submittedSeconds = Integer.parseInt(row[0]) / 2 * NOTE_INTERVAL_SECONDS;
              assertThat(row[3]).as("delivered_s of row %s", row[0]).isNotEmpty();
              assertThat(Double.parseDouble(row[3]) - submittedSeconds)
                  .as("delay of row %s", row[0])
                  .isLessThan(MAX_DELAY_SECONDS);
            });
  }

  @Test
  void runEndsWithoutEitherMachineIfItNeverReturns() throws IOException {
    writeScenario();
    for (int lostIndex = 0; lostIndex < 2; lostIndex++) {
      ClusterProcess.writeHostsFile(directory.resolve("hosts"));
      String command =
          "replay sites --devices-per-process 3 --failure-timeout 1 --hosts hosts"
              + " --output run-%2$d-%1$d --host-index %1$d";
      try (ClusterProcess kept =
              new ClusterProcess(directory, command.formatted(1 - lostIndex, lostIndex));
          ClusterProcess lost =
              new ClusterProcess(directory, command.formatted(lostIndex, lostIndex))) {
        awaitNewNote(kept.awaitClusterFile().devices().containsKey("clinic") ? kept : lost);
        lost.stopLauncher("KILL");
        kept.awaitExit(0);
      }
    }
  }

  /**
   * Only the hub reaches the clinic. The senders' coverage flaps, and they are in a permanent
   * contact across replayers, so that a fault interrupts an encounter that holds the hub back.
   */
  private void writeScenario() throws IOException {
    Path scenario = Files.createDirectories(directory.resolve("sites"));
    Files.writeString(scenario.resolve("scenario.toml"), "duration_s = " + DURATION_SECONDS);
    Files.writeString(
        scenario.resolve("devices.csv"),
        """
        device_id,village,role,hub,mains
        post,hamlet,post,no,yes
        worker,hamlet,worker,no,no
        clinic,centre,clinic,no,yes
        nurse,town,worker,no,yes
        hub,server,hub,yes,yes
        """);
    Files.writeString(
        scenario.resolve("contacts.csv"),
        "start_s,end_s,device_a,device_b\n0," + DURATION_SECONDS + ",post,nurse\n");
    List<String> coverage = new ArrayList<>(List.of("start_s,end_s,device_id,bytes_per_s"));
    List<String> notes =
        new ArrayList<>(List.of("time_s,sender,destination,size_bytes,priority,ttl_s"));
    coverage.add("0," + DURATION_SECONDS + ",clinic,10000");
    for (int start = 0; start < DURATION_SECONDS; start += NOTE_INTERVAL_SECONDS) {
      coverage.add(start + "," + (start + 280) + ",post,5000");
      coverage.add((start + 100) + "," + (start + 130) + ",worker,2000");
      coverage.add((start + 50) + "," + (start + 200) + ",nurse,5000");
      if (start < NOTES_PER_SENDER * NOTE_INTERVAL_SECONDS) {
        notes.add(start + ",worker,clinic,100,urgent,86400");
        notes.add(start + ",post,clinic,100,urgent,86400");
      }
    }
    Files.write(scenario.resolve("coverage.csv"), coverage);
    Files.write(scenario.resolve("notes.csv"), notes);
  }

  /** Returns once notes cross the hub, and fails if the run has ended. */
  private static void awaitNewNote(ClusterProcess run) {
    long initialCount = run.createPoller().until(() -> countNotes(run), count -> true);
    assertThat(run.createPoller().until(() -> countNotes(run), count -> count > initialCount + 1))
        .isLessThan(2 * NOTES_PER_SENDER);
  }

  private static long countNotes(ClusterProcess run) throws IOException {
    return run.createClient("clinic").getJson("/v1/inbox").path("last_index").asLong();
  }
}
