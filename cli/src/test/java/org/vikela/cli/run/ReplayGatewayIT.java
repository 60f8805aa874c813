package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Narrowband links between devices of different replayers. */
class ReplayGatewayIT {
  private static final int NOTE_INTERVAL_SECONDS = 600;
  private static final int NOTES_PER_SENDER = 40;
  private static final int DURATION_SECONDS = (NOTES_PER_SENDER + 12) * NOTE_INTERVAL_SECONDS;
  private static final String REPLAY = "replay sites --replayers 3 --devices-per-process 3";

  @TempDir Path directory;

  /** Only radio reaches the clinic and the hospital. A worker and a post are often in contact. */
  @BeforeEach
  void writeScenario() throws IOException {
    Path scenario = Files.createDirectories(directory.resolve("sites"));
    Files.writeString(scenario.resolve("scenario.toml"), "duration_s = " + DURATION_SECONDS);
    Files.writeString(
        scenario.resolve("devices.csv"),
        """
        device_id,village,role,mains
        east,east,post,yes
        worker,east,worker,no
        west,west,post,yes
        clinic,centre,clinic,yes
        hospital,town,hospital,yes
        """);
    Files.writeString(
        scenario.resolve("links.csv"),
        """
        start_s,end_s,device_a,device_b,channel,bits_per_s,loss_rate
        0,%1$d,east,clinic,posts,3125,0.1
        0,%1$d,west,clinic,posts,3125,0.1
        0,%1$d,clinic,hospital,clinics,5470,0.1
        """
            .formatted(DURATION_SECONDS));
    List<String> contacts = new ArrayList<>(List.of("start_s,end_s,device_a,device_b"));
    List<String> notes =
        new ArrayList<>(List.of("time_s,sender,destination,size_bytes,priority,ttl_s"));
    for (int start = 0; start < DURATION_SECONDS; start += NOTE_INTERVAL_SECONDS) {
      contacts.add((start + 10) + "," + (start + 400) + ",worker,east");
      if (start < NOTES_PER_SENDER * NOTE_INTERVAL_SECONDS) {
        notes.add(start + ",worker,clinic,500,urgent,86400");
        notes.add(start + ",west,hospital,500,urgent,86400");
      }
    }
    Files.write(scenario.resolve("contacts.csv"), contacts);
    Files.write(scenario.resolve("notes.csv"), notes);
  }

  @Test
  void resultsEqualThoseOfTheSimulator() throws IOException {
    ClusterProcess.runCommand(directory, "simulate sites --output simulated");
    ClusterProcess.runCommand(directory, REPLAY + " --output run");

    assertAllShown();
    for (String name : List.of("link_results.csv", "note_results.csv", "device_results.csv")) {
      assertThat(directory.resolve("run/" + name))
          .hasSameTextualContentAs(directory.resolve("simulated/" + name));
    }
  }

  @Test
  void everyNoteArrivesWithinTheDutyCycleAfterEachReplayerIsKilled() throws Exception {
    try (ClusterProcess run = new ClusterProcess(directory, REPLAY + " --output run")) {
      for (int index = 0; index < 3; index++) {
        long initialCount = run.createPoller().until(() -> countNotes(run), count -> true);
        run.createPoller()
            .until(
                () -> countNotes(run), count -> count > initialCount || count == NOTES_PER_SENDER);
        ClusterProcess.sendSignal("KILL", run.awaitClusterFile().replayers().get(index).pid());
      }
      run.awaitExit(0);
    }

    assertAllShown();
  }

  private void assertAllShown() throws IOException {
    assertThat(Files.readAllLines(directory.resolve("run/note_results.csv")).stream().skip(1))
        .hasSize(2 * NOTES_PER_SENDER)
        .allSatisfy(line -> assertThat(line.split(",", -1)[3]).as(line).isNotEmpty());
  }

  private static long countNotes(ClusterProcess run) throws IOException {
    return run.createClient("clinic").getJson("/v1/inbox").path("last_index").asLong();
  }
}
