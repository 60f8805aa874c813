package org.vikela.cli.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.launcher.LossRequest;
import org.vikela.replay.cluster.timeline.Metric;
import org.vikela.replay.cluster.timeline.StatusFile;
import org.vikela.replay.cluster.timeline.StatusTable;
import org.vikela.replay.cluster.timeline.TimeReport;
import org.vikela.replay.cluster.timeline.TimelineFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code machines} command. */
@Command(
    name = "machines",
    description =
        "Show how far the machines of a replay are, who waits for whom, and where the time went.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela machines runs/nation",
      "  vikela machines runs/nation --lost 17",
      "  vikela machines collected"
    })
public final class MachinesCommand implements Callable<Integer> {
  private static final int DEFAULT_ROW_COUNT = 20;
  private static final int MAX_SEARCH_DEPTH = 3;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(
      paramLabel = "DIR",
      description =
          "The output directory of any machine, or a parent of the machines' timeline.csv files.")
  private Path directory = Path.of(".");

  @Option(names = "--all", description = "List every machine, and not only the 20 furthest behind.")
  private boolean all;

  @Option(
      names = "--lost",
      paramLabel = "I",
      description = "Make the running replay stop waiting for the machine with this --host-index.")
  private @Nullable Integer lostMachine;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (lostMachine != null) {
      LossRequest.submitRequest(new RunLayout(directory), lostMachine);
      output.println("Declared machine " + lostMachine + " lost. It rejoins if it connects again.");
      return 0;
    }
    StatusTable table = new StatusTable();
    List<List<TimelineFile.Row>> timelines = new ArrayList<>();
    Set<Integer> machines = new HashSet<>();
    for (Path machineDirectory : findMachineDirectories(directory, MAX_SEARCH_DEPTH)) {
      List<TimelineFile.Row> rows =
          TimelineFile.readRows(machineDirectory.resolve(TimelineFile.FILE_NAME));
      if (!rows.isEmpty()) {
        int machine = (int) rows.get(0).getValue(Metric.MACHINE);
        if (!machines.add(machine)) {
          throw new IllegalArgumentException(
              directory
                  + " has two timelines of machine "
                  + machine
                  + "; name the directory of one run");
        }
        timelines.add(rows);
        table.addRow(rows.get(rows.size() - 1));
        table.addStatuses(StatusFile.read(new RunLayout(machineDirectory).getStatusFile()));
      }
    }
    if (timelines.isEmpty()) {
      throw new IllegalArgumentException(
          directory + ": no " + TimelineFile.FILE_NAME + " of a replay found");
    }
    table.printTable(output, all ? Integer.MAX_VALUE : DEFAULT_ROW_COUNT);
    new TimeReport(timelines, output).printReport();
    output.flush();
    return 0;
  }

  private static List<Path> findMachineDirectories(Path parent, int depth) throws IOException {
    if (Files.exists(parent.resolve(TimelineFile.FILE_NAME))) {
      return List.of(parent);
    }
    List<Path> found = new ArrayList<>();
    if (depth > 0 && Files.isDirectory(parent)) {
      try (Stream<Path> children = Files.list(parent)) {
        for (Path child : children.toList()) {
          found.addAll(findMachineDirectories(child, depth - 1));
        }
      }
    }
    return found;
  }
}
