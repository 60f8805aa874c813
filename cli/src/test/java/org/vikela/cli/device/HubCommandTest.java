package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Hub;
import org.vikela.node.program.ProgramDirectory;

class HubCommandTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  @BeforeEach
  void createProgram() {
    assertThat(runProgram("init", "clinic", "north", "south")).isZero();
    assertThat(runProgram("hub add", "north", "North.Example.org")).isZero();
  }

  @Test
  void hubsAreAddedMovedAndRemoved() throws IOException {
    assertThat(runProgram("hub add", "south", "[2001:db8::1]:443")).isZero();
    assertThat(listEndpoints()).containsExactly("north.example.org:8471", "[2001:db8::1]:443");

    assertThat(runProgram("hub add", "south", "192.0.2.1")).isZero();
    assertThat(runProgram("hub remove", "north")).isZero();

    assertThat(listEndpoints()).containsExactly("192.0.2.1:8471");
  }

  @Test
  void revokedHubIsUnusedUntilItsServerIsReplaced() throws IOException {
    assertThat(runProgram("revoke", "north")).isZero();
    assertThat(runProgram("hub list")).isZero();
    assertThat(output.toString()).containsPattern("north +north.example.org:8471 +withdrawn");
    assertThat(listEndpoints()).isEmpty();

    assertThat(runProgram("enroll", "north", "--replace")).isZero();

    assertThat(listEndpoints()).containsExactly("north.example.org:8471");
  }

  @ParameterizedTest
  @CsvSource({
    "south, https://example.org, HOST or HOST:PORT",
    "south, example.org/hub, host name",
    "south, example.org:0, port above 0",
    "south, example.org:70000, 65535",
    "south, north.example.org:8471, remove that hub first",
    "west, example.org, west"
  })
  void invalidHubChangesNothing(String deviceId, String address, String expectedMessage)
      throws IOException {
    assertThat(runProgram("hub add", deviceId, address)).isNotZero();

    assertThat(output.toString()).contains(expectedMessage);
    assertThat(listEndpoints()).containsExactly("north.example.org:8471");
  }

  @Test
  void dataBudgetIsSetWithinItsRangeAndKeepsTheHubs() throws IOException {
    assertThat(runProgram("data-budget")).isZero();
    assertThat(runProgram("data-budget", "--megabytes", "50")).isZero();
    assertThat(runProgram("data-budget", "--megabytes=-1")).isNotZero();
    assertThat(runProgram("data-budget")).isZero();

    assertThat(output.toString()).containsSubsequence("20 MB", "50 MB", "from 0 to", "50 MB");
    assertThat(listEndpoints()).containsExactly("north.example.org:8471");
  }

  private List<String> listEndpoints() throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory.resolve("program"))) {
      return program.readRoster().listHubs().stream().map(Hub::endpoint).toList();
    }
  }

  private int runProgram(String command, String... arguments) {
    List<String> line = new ArrayList<>(List.of(("program " + command).split(" ")));
    line.add(directory.resolve("program").toString());
    line.addAll(List.of(arguments));
    PrintWriter writer = new PrintWriter(output, true);
    return VikelaCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(line.toArray(String[]::new));
  }
}
