package org.vikela.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulateCommandTest {
  private final StringWriter errors = new StringWriter();

  @TempDir Path directory;

  @BeforeEach
  void writeScenario() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 7200\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,v,worker\nb,v,clinic\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n600,9000,a,b\n");
    Files.writeString(
        directory.resolve("notes.csv"),
        "time_s,sender,destination,size_bytes,priority,ttl_s\n10,a,b,1000,urgent,3600\n");
  }

  @Test
  void noteOfACrashedSenderIsSavedAtItsRestartAndDelivered() throws IOException {
    Files.writeString(
        directory.resolve("faults.csv"), "time_s,device_id,kind,duration_s\n5,a,crash,20\n");

    assertThat(runSimulation("--threads=2")).isZero();

    assertThat(readNoteResult()).matches("0,delivered,25(\\.0*)?,.*");
  }

  @Test
  void secondRunReplacesTheFirst() throws IOException {
    assertThat(runSimulation("--seed=1")).isZero();
    Files.writeString(directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");

    assertThat(runSimulation("--seed=2")).isZero();

    assertThat(readNoteResult()).doesNotContain("delivered");
  }

  @ParameterizedTest
  @CsvSource({
    "--set=radio.range=5, radio.range",
    "--threads=0, --threads",
    "--file-scale=0, --file-scale"
  })
  void invalidOptionIsOneLineAndWritesNothing(String option, String expectedName) {
    assertThat(runSimulation(option)).isEqualTo(2);

    assertThat(errors.toString()).contains(expectedName).hasLineCount(1);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  private String readNoteResult() throws IOException {
    return Files.readAllLines(directory.resolve("output/note_results.csv")).get(1);
  }

  private int runSimulation(String option) {
    return VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors, true))
        .execute(
            "simulate",
            directory.toString(),
            "--output",
            directory.resolve("output").toString(),
            option);
  }
}
