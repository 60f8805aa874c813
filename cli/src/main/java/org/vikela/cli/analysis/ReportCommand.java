package org.vikela.cli.analysis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.analysis.RunOutput;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code report} command. */
@Command(
    name = "report",
    description = "Write report.html; several runs appear side by side.",
    footer = {
      "%nThe machines of one run are merged, and its result files are written too.",
      "%nExamples:",
      "  vikela report runs/ours runs/prophet --output runs/comparison",
      "  vikela report runs/nation/machine-* --output runs/nation-merged"
    })
public final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RunDirectories directories;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "The directory to write to (default: the only DIR, else the current directory).")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    List<Path> paths = directories.paths;
    Path defaultDirectory = paths.size() == 1 ? paths.get(0) : Path.of(".");
    Path report =
        RunOutput.writeReport(
            RunOutput.findRuns(paths),
            Objects.requireNonNullElse(outputDirectory, defaultDirectory));
    spec.commandLine().getOut().println("Wrote " + report);
    return ExitCode.OK;
  }
}
