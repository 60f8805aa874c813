package org.vikela.benchmarks.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkPageTest {
  private static final Path RESULTS_FILE = Path.of("results.csv");
  private static final Path TEMPLATE_FILE = Path.of("page.md");

  @TempDir Path directory;

  @Test
  void committedPageAndChartsAreGeneratedFromTheCommittedResults() throws IOException {
    BenchmarkPage.writePage(RESULTS_FILE, TEMPLATE_FILE, directory);

    for (String name :
        List.of("results.md", "images/benchmark-routing.svg", "images/benchmark-listening.svg")) {
      assertThat(Path.of(name))
          .as("edit benchmarks/page.md instead, and run benchmarks/run --page-only")
          .hasSameBinaryContentAs(directory.resolve(name));
    }
  }

  @Test
  void missingScenarioIsNamedAndNothingIsWritten() throws IOException {
    Path partialFile =
        Files.write(
            directory.resolve("partial.csv"),
            Files.readAllLines(RESULTS_FILE).stream()
                .filter(line -> !line.contains(",outbreak,"))
                .toList());

    assertThatThrownBy(
            () -> BenchmarkPage.writePage(partialFile, TEMPLATE_FILE, directory.resolve("output")))
        .hasMessageContaining("scenario outbreak");
    assertThat(directory.resolve("output")).doesNotExist();
  }
}
