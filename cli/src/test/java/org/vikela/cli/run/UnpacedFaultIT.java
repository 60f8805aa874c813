package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.replay.cluster.launcher.ClusterFile;

/** At {@code --speed max}, a failed process costs little virtual time, and the run still ends. */
@Paced
class UnpacedFaultIT {
  private static final int NOTE_INTERVAL_SECONDS = 300;
  private static final int NOTES_PER_SENDER = 200;
  private static final int MAX_DELAY_SECONDS = 900;
  private static final int PAUSE_MILLIS = 4_000;

  @TempDir Path directory;

  /** Adds permanent contacts at the clinic, so that each fault interrupts an encounter. */
  @BeforeEach
  void writeScenario() throws IOException {
    Path scenario = directory.resolve("line");
    int durationSeconds = NOTES_PER_SENDER * NOTE_INTERVAL_SECONDS + MAX_DELAY_SECONDS;
    ClusterProcess.writeCarrierScenario(scenario, durationSeconds);
    appendText("devices.csv", "neighbor,hamlet,worker\nnurse,town,worker\n");
    appendText("contacts.csv", "0," + durationSeconds + ",neighbor,nurse\n");
    appendText("contacts.csv", "0," + durationSeconds + ",clinic,nurse\n");

    List<String> notes =
        new ArrayList<>(List.of("time_s,sender,destination,size_bytes,priority,ttl_s"));
    for (int index = 0; index < NOTES_PER_SENDER; index++) {
      notes.add(index * NOTE_INTERVAL_SECONDS + ",sender,clinic,100,urgent,86400");
      notes.add(index * NOTE_INTERVAL_SECONDS + ",neighbor,nurse,100,urgent,86400");
    }
    Files.write(scenario.resolve("notes.csv"), notes);
  }

  @Test
  void pausesAndKillsDelayNoNoteByMuch() throws Exception {
    String command =
        "replay line --output run --replayers 2 --devices-per-process 3 --failure-timeout 2";
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      for (String signal : List.of("STOP", "KILL")) {
        for (int index = 0; index < 3; index++) {
          awaitNewNote(run);
          ClusterFile cluster = run.awaitClusterFile();
          long pid =
              index < 2 ? cluster.replayers().get(index).pid() : cluster.getDevice("sender").pid();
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
                  .isLessThan(MAX_DELAY_SECONDS);
            });
  }

  @Test
  void runEndsWithoutAMachineThatNeverReturns() throws IOException {
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    String command =
        "replay line --devices-per-process 3 --failure-timeout 1 --hosts hosts --host-index ";
    try (ClusterProcess town = new ClusterProcess(directory, command + "1 --output town");
        ClusterProcess hamlet = new ClusterProcess(directory, command + "0 --output hamlet")) {
      awaitNewNote(town);
      hamlet.stopLauncher("KILL");
      town.awaitExit(0);
    }
  }

  @Test
  void editedScenarioIsRefusedByARestartedReplayerAndOnResuming() throws IOException {
    String command = "replay line --output run";
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      awaitNewNote(run);
      appendText("notes.csv", "1,sender,clinic,100,routine,86400\n");
      ClusterProcess.sendSignal("KILL", run.awaitClusterFile().replayers().get(0).pid());
      run.awaitExit(1);
      assertThat(run.readLog()).contains("notes.csv changed during the run");
    }
    try (ClusterProcess run = new ClusterProcess(directory, command)) {
      run.awaitExit(2);
      assertThat(run.readLog()).contains("differs in notes.csv;");
    }
  }

  /** Returns once the run is making progress, and fails if it has ended. */
  private static void awaitNewNote(ClusterProcess run) {
    long initialCount = run.createPoller().until(() -> countNotes(run), count -> true);
    assertThat(run.createPoller().until(() -> countNotes(run), count -> count > initialCount + 1))
        .isLessThan(NOTES_PER_SENDER);
  }

  private static long countNotes(ClusterProcess run) throws IOException {
    return run.createClient("clinic").getJson("/v1/inbox").path("last_index").asLong();
  }

  private void appendText(String fileName, String text) throws IOException {
    Files.writeString(directory.resolve("line").resolve(fileName), text, StandardOpenOption.APPEND);
  }
}
