package org.vikela.benchmarks;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.benchmarks.measure.JobRunner;
import org.vikela.benchmarks.measure.Plan;
import org.vikela.benchmarks.measure.ResultStore;
import org.vikela.benchmarks.page.BenchmarkPage;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code benchmarks/run} command. */
@Command(
    name = "benchmarks/run",
    description = {
      "Run the jobs of benchmarks/plan.toml that have no result for this commit. Once all have one,"
          + " rewrite benchmarks/results.csv, benchmarks/results.md and its charts.",
      "To use several machines, give each its own --only, copy their DIR/results to one, and run"
          + " again there. A machine needs Linux, Python 3.11, 32 GB, and 4 GB for each core."
    })
public final class BenchmarkCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--repository", hidden = true)
  private Path repository = Path.of("").toAbsolutePath();

  @Option(names = "--commit", hidden = true, required = true)
  private String commit = "";

  @Option(
      names = "--workloads",
      paramLabel = "DIR",
      description =
          "Holds generate.py, generate_field.py, generate_irregular.py,"
              + " add_remote_village.py and add_weak_links.py.")
  private @Nullable Path workloadDirectory;

  @Option(
      names = "--traces",
      paramLabel = "DIR",
      description = "Holds tij_InVS.dat and SFHH_tij.dat.gz from SocioPatterns.")
  private @Nullable Path traceDirectory;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Gets each job's result, and the logs of failed jobs. Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory = Path.of("runs/benchmarks");

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Select the jobs whose whole name matches, such as 'field_.*_21'.")
  private Pattern selection = Pattern.compile(".*");

  @Option(names = "--list", description = "Print the selected jobs' names, and run nothing.")
  private boolean listOnly;

  @Option(
      names = "--page-only",
      description = "Rewrite the page from benchmarks/results.csv, and run nothing.")
  private boolean pageOnly;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchmarkCommand())
        .setExecutionExceptionHandler(
            (exception, commandLine, parseResult) -> {
              if (!(exception instanceof IllegalArgumentException)) {
                throw exception;
              }
              commandLine.getErr().println("benchmarks/run: " + exception.getMessage());
              return ExitCode.USAGE;
            });
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Plan plan = new Plan(repository.resolve("benchmarks/plan.toml"));
    Path resultsFile = repository.resolve("benchmarks/results.csv");
    if (listOnly) {
      plan.listJobNames(selection).forEach(out::println);
      return ExitCode.OK;
    }
    if (!pageOnly) {
      Path output = repository.resolve(outputDirectory);
      ResultStore store = new ResultStore(output.resolve("results"), commit);
      Map<String, String> inputVariables = new HashMap<>();
      putInputDirectory(inputVariables, "WORKLOADS", workloadDirectory);
      putInputDirectory(inputVariables, "TRACES", traceDirectory);
      int failedCount =
          new JobRunner(repository, output.resolve("jobs"), inputVariables, store, out)
              .runJobs(plan, selection);
      long missingCount = store.countMissingJobs(plan);
      if (missingCount > 0) {
        out.printf(
            "The page is unchanged. Jobs with no result: %d; failed: %d.%n",
            missingCount, failedCount);
        return failedCount > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
      }
      store.exportCsv(plan, resultsFile);
    }
    out.println(
        "Wrote "
            + BenchmarkPage.writePage(
                resultsFile,
                repository.resolve("benchmarks/page.md"),
                repository.resolve("benchmarks")));
    return ExitCode.OK;
  }

  /** An omitted directory fails only the jobs that read it. */
  private void putInputDirectory(
      Map<String, String> variables, String name, @Nullable Path directory) {
    if (directory != null) {
      if (!Files.isDirectory(repository.resolve(directory))) {
        throw new IllegalArgumentException(directory + " is not a directory");
      }
      variables.put(name, directory.toString());
    }
  }
}
