package org.vikela.benchmarks.capacity;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.oracle.Oracle;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code benchmarks/capacity-bound} command. */
@Command(
    name = "benchmarks/capacity-bound",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Print the share of a scenario's notes that no router can exceed, given each contact's"
            + " bytes and send order, and the share of a schedule that knows the future.")
public final class CapacityCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "SCENARIO", description = "A scenario directory.")
  private Path directory = Path.of("");

  @Option(names = "--metric", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Metric> metrics = List.of(Metric.values());

  @Option(
      names = "--routine-share",
      description = "For an urgent metric, the share of routine notes that must also arrive.")
  private double routineShare;

  @Option(
      names = "--all-notes",
      description =
          "Schedule unscored notes like scored ones, as a router must. Prints no upper bound.")
  private boolean allNotes;

  @Option(names = "--setup-s", description = "Time at the start of a contact with no link.")
  private double setupSeconds = 3;

  @Option(names = "--max-bytes-per-s", description = "The highest rate of a contact.")
  private long maxBytesPerSecond = 2_000_000;

  @Option(names = "--control-bytes", description = "Bytes of each contact that carry no note.")
  private long controlBytes;

  @Option(names = "--note-overhead-bytes", description = "Bytes of a note besides its body.")
  private int noteOverheadBytes = 60;

  @Option(
      names = "--parallel-links",
      description = "Do not divide a device's rate among its contacts, as BLE does.")
  private boolean parallelLinks;

  @Option(names = "--iterations", description = "More take longer, and give a tighter bound.")
  private int iterationCount = 100;

  @Option(names = "--details", description = "Also print destinations and bottlenecks.")
  private boolean detailed;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new CapacityCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() {
    requireOption(routineShare >= 0 && routineShare <= 1, "--routine-share must be from 0 to 1");
    requireOption(
        setupSeconds >= 0 && controlBytes >= 0 && noteOverheadBytes >= 0,
        "--setup-s, --control-bytes and --note-overhead-bytes must be at least 0");
    requireOption(
        maxBytesPerSecond > 0 && iterationCount > 0,
        "--max-bytes-per-s and --iterations must be at least 1");
    Scenario scenario;
    try {
      scenario = ScenarioReader.open(directory).load();
    } catch (ScenarioException exception) {
      spec.commandLine().getErr().println(spec.name() + ": " + exception.getMessage());
      return ExitCode.USAGE;
    }
    long[] oracleMicros = Oracle.of(scenario).computeArrivals(scenario.notes());
    for (Metric metric : metrics) {
      printBounds(scenario, metric, oracleMicros);
    }
    return ExitCode.OK;
  }

  private void requireOption(boolean valid, String message) {
    if (!valid) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private void printBounds(Scenario scenario, Metric metric, long[] oracleMicros) {
    PrintWriter out = spec.commandLine().getOut();
    LinkCosts costs =
        new LinkCosts(
            Micros.fromSeconds(setupSeconds),
            maxBytesPerSecond,
            controlBytes,
            noteOverheadBytes,
            parallelLinks);
    ScenarioHeader header = scenario.header();
    ScenarioHeader scoring =
        allNotes
            ? new ScenarioHeader(Long.MAX_VALUE, 0, header.devices(), Map.of(), Map.of())
            : header;
    Relaxation relaxation = new Relaxation(scenario, scoring, costs, metric, routineShare);
    double dualValue = relaxation.minimizeBound(iterationCount);
    double[] prices = relaxation.prices.clone();
    Scheduler.scheduleNotes(relaxation, iterationCount / 4);
    List<Traffic> traffic = relaxation.traffic;
    long[] arrivalMicros = relaxation.arrivalMicros;
    double scoredCount = sumCounts(traffic, one -> one.countScored(metric, header));
    double oracleCount = sumCounts(traffic, one -> one.countShown(metric, header, oracleMicros));
    double scheduledCount =
        sumCounts(traffic, one -> one.countShown(metric, header, arrivalMicros));
    out.print(metric.name().toLowerCase(Locale.ROOT) + ": scored_count=" + (long) scoredCount);
    printQuotient("oracle_share", oracleCount, scoredCount);
    double upperCount = Math.min(dualValue, oracleCount);
    if (upperCount < -0.5) {
      out.print(" infeasible");
    } else if (!allNotes) {
      printQuotient("upper_share", upperCount, scoredCount);
      printQuotient("upper_ratio", upperCount, oracleCount);
    }
    printQuotient("schedule_share", scheduledCount, scoredCount);
    printQuotient("schedule_ratio", scheduledCount, oracleCount);
    if (metric.isUrgent() && routineShare > 0) {
      Metric routine = Metric.ROUTINE_BEFORE_EXPIRY;
      printQuotient(
          "schedule_routine_share",
          sumCounts(traffic, one -> one.countShown(routine, header, arrivalMicros)),
          sumCounts(traffic, one -> one.countScored(routine, header)));
    }
    out.println();
    if (detailed) {
      DetailTables.printDestinations(out, relaxation, oracleMicros);
      DetailTables.printBottlenecks(out, relaxation, prices);
    }
    out.flush();
  }

  private static double sumCounts(List<Traffic> traffic, ToLongFunction<Traffic> counter) {
    return (double) traffic.stream().mapToLong(counter).sum();
  }

  private void printQuotient(String name, double count, double totalCount) {
    String value = totalCount == 0 ? "-" : String.format(Locale.ROOT, "%.3f", count / totalCount);
    spec.commandLine().getOut().print(" " + name + "=" + value);
  }
}
