package org.vikela.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.scenario.io.ScenarioReader;

class VikelaCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"-Vomiting", "-high fever"})
  void textThatStartsLikeTheVersionOrHelpOptionIsAnError(String text) {
    assertThat(executeCommand("send", "-d", directory.toString(), "--to=clinic", text))
        .isEqualTo(2);
    assertThat(errors.toString()).contains(text);
  }

  @Test
  void emptyPathIsAnError() {
    assertThat(executeCommand("publish", "-d", directory.toString(), "")).isEqualTo(2);
    assertThat(errors.toString()).contains("the path is empty");
  }

  @Test
  void generatesAScenarioAndReplacesItOnlyWithForce() {
    String scenario = directory.toString();
    assertThat(executeCommand("scenario", "generate", "tiny", "--output", scenario)).isZero();
    assertThat(executeCommand("scenario", "generate", "tiny", "--output", scenario)).isEqualTo(2);
    assertThat(errors.toString()).contains("--force").hasLineCount(1);
    assertThat(
            executeCommand(
                "scenario", "generate", "tiny", "--devices=36", "--force", "--output", scenario))
        .isZero();
    assertThat(executeCommand("scenario", "validate", scenario)).isZero();
    assertThat(output.toString()).contains("36 devices", "within 24 h");
  }

  @ParameterizedTest
  @CsvSource({
    "'', '', 2000000000",
    "cache_bytes = 3000000000, '', 3000000000",
    "cache_bytes = 3000000000, 500, 500"
  })
  void validateNamesATitleThatExceedsItsPublishersCache(
      String setting, String deviceCacheBytes, long limitBytes) throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 60\n" + setting);
    Files.writeString(
        directory.resolve("devices.csv"),
        "device_id,village,role,cache_bytes\na,v,worker,1\nb,v,clinic," + deviceCacheBytes + "\n");
    Files.writeString(directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");
    String table = "time_s,file_id,publisher,size_bytes\n0,video,b,";

    Files.writeString(directory.resolve("files.csv"), table + limitBytes + "\n");
    assertThat(executeCommand("scenario", "validate", directory.toString())).isZero();

    Files.writeString(directory.resolve("files.csv"), table + (limitBytes + 1) + "\n");
    assertThat(executeCommand("scenario", "validate", directory.toString())).isEqualTo(2);
    assertThat(errors.toString())
        .contains("files.csv", "'video'", "cache_bytes " + limitBytes, "'b'")
        .hasLineCount(1);
  }

  @Test
  void importReportsMergedAndDroppedRows() throws IOException {
    Path trace = Files.writeString(directory.resolve("trace.dat"), "20 1 2\n40 2 1\n40 2 2\n");
    assertThat(
            executeCommand(
                "scenario", "import", trace.toString(), "--output", directory.toString()))
        .isZero();
    assertThat(output.toString()).contains("1 self-contacts dropped", "1 rows merged");
    assertThat(ScenarioReader.open(directory).load().contacts()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"simulat", "--unknown", "scenario"})
  void usageErrorsExitWithStatus2(String argument) {
    assertThat(executeCommand(argument)).isEqualTo(2);
    assertThat(errors.toString()).startsWith("vikela: ").contains("--help' for usage");
  }

  @Test
  void helpListsEachCommandOnceAndTheSimulatorsApart() {
    assertThat(executeCommand("--help")).isZero();
    assertThat(VikelaCommand.createCommandLine().getSubcommands().keySet())
        .allSatisfy(name -> assertThat(output.toString()).containsOnlyOnce("\n  " + name + " "));
    assertThat(output.toString()).containsSubsequence("  node ", "Simulation:", "  replay ");
  }

  @Test
  void helpOfACommandListsItsOwnSubcommands() {
    assertThat(executeCommand("program", "--help")).isZero();
    assertThat(output.toString()).contains("Commands:", "  revoke ");
  }

  private int executeCommand(String... arguments) {
    return VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}
