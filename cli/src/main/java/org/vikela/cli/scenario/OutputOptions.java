package org.vikela.cli.scenario;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioWriter;
import picocli.CommandLine.Option;

/** The options of the commands that write a scenario directory. */
final class OutputOptions {
  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIR",
      description = "The scenario directory to write.")
  private Path directory;

  @Option(names = "--force", description = "Replace a scenario that DIR already holds.")
  private boolean force;

  /** Returns the output directory, unless writing would replace files without {@code --force}. */
  Path requireDirectory() {
    List<Path> existingFiles = ScenarioWriter.listScenarioFiles(directory);
    if (!force && !existingFiles.isEmpty()) {
      throw new IllegalArgumentException(
          existingFiles.get(0) + " exists; pass --force to replace the scenario");
    }
    return directory;
  }

  void writeTables(ScenarioSource source, PrintWriter output) throws IOException {
    ScenarioWriter.writeTables(source, requireDirectory())
        .forEach(
            (fileName, rowCount) ->
                output.printf("%s: %d rows%n", directory.resolve(fileName), rowCount));
  }
}
