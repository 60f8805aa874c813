package org.vikela.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchmarkCommandTest {
  private static final String PLAN =
      """
      sweep = "level@2"
      settings = { vikela = "", slow = "radio.profile=android-slow", level = "listening.level={}" }
      seeds = { three = [1, 2] }
      [scenarios]
      village = { sweep = true, command = "false" }
      [programs]
      good = "count_call; echo star,wait_s,1.5"
      bad = "echo 'no such node' >&2; exit 3"
      """;

  private final StringWriter output = new StringWriter();

  @TempDir Path repository;

  @BeforeEach
  void writePlan() throws IOException {
    Path directory = Files.createDirectory(repository.resolve("benchmarks"));
    Files.writeString(directory.resolve("functions.sh"), "count_call() { echo call >>calls; }");
    Files.writeString(directory.resolve("plan.toml"), PLAN);
  }

  @Test
  void listNamesEachSelectedVariantInThePlansOrder() {
    assertThat(execute("--commit=a", "--list", "--only=.*_2|good|bad")).isZero();

    assertThat(output.toString().lines())
        .containsExactly(
            "village_vikela_2", "village_level@2_2", "village_slow+level@2_2", "good", "bad");
  }

  @Test
  void finishedJobRunsAgainOnlyForAnotherCommit() {
    assertThat(execute("--commit=a", "--only=good")).isZero();
    assertThat(execute("--commit=a", "--only=good")).isZero();
    assertThat(repository.resolve("calls")).content().hasLineCount(1);

    assertThat(execute("--commit=b", "--only=good")).isZero();
    assertThat(repository.resolve("calls")).content().hasLineCount(2);
    assertThat(repository.resolve("benchmarks/results.csv")).doesNotExist();
  }

  @Test
  void failedJobKeepsItsLogAndDoesNotStopTheOthers() {
    assertThat(execute("--commit=a")).isEqualTo(1);

    assertThat(output.toString())
        .contains("FAILED village_vikela_1", "FAILED bad", "Finished good");
    assertThat(repository.resolve("runs/benchmarks/jobs/bad/stderr.log"))
        .hasContent("no such node");
    assertThat(repository.resolve("benchmarks/results.md")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "--only=absent, no job that matches absent",
    "--traces=absent, absent is not a directory"
  })
  void invalidOptionRunsNothing(String option, String expectedText) {
    assertThat(execute("--commit=a", option)).isEqualTo(2);

    assertThat(output.toString()).contains(expectedText);
    assertThat(repository.resolve("runs")).doesNotExist();
  }

  @Test
  void undefinedVariantIsNamed() throws IOException {
    Files.writeString(
        repository.resolve("benchmarks/plan.toml"), PLAN.replace("level@2", "effort@2"));

    assertThat(execute("--commit=a")).isEqualTo(2);

    assertThat(output.toString()).contains("does not define settings.effort");
  }

  private int execute(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return BenchmarkCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.concat(Stream.of("--repository=" + repository), Stream.of(arguments))
                .toArray(String[]::new));
  }
}
