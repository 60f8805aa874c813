package org.vikela.cli.plan;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.vikela.plan.input.ProgrammeReader;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.report.PlanJson;
import org.vikela.plan.report.PlanReport;
import org.vikela.plan.report.Simulations;
import org.vikela.plan.report.Wording;
import org.vikela.plan.search.Change;
import org.vikela.plan.search.Plan;
import org.vikela.plan.search.Planner;
import org.vikela.plan.search.SearchOptions;
import org.vikela.replay.scheduler.RunProgress;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.io.ScenarioReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code plan} command. */
@Command(
    name = "plan",
    description =
        "Find the couriers, relays, uplinks and gateways that cut a programme's late referrals most.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela plan examples/programme --output runs/plan",
      "  vikela plan district.xlsx --output runs/links --kinds relay,uplink --changes 3"
    })
public final class PlanCommand implements Callable<Integer> {
  static final int MAX_COUNT = 30;
  private static final int LARGE_WORKER_COUNT = 1_500;
  private static final double MIN_EFFORT = 0.001;
  private static final double MAX_EFFORT = 16;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(
      paramLabel = "PROGRAMME",
      description =
          "An XLSX workbook or a directory of CSV files, with the sheet villages and optionally"
              + " roads, markets, meetings, couriers, relays and assumptions.")
  private Path programmePath = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The output directory. The outputs of an earlier plan in it are replaced.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--changes",
      paramLabel = "N",
      description = "The most changes, before further free ones. Default: ${DEFAULT-VALUE}.")
  private int changeCount = 5;

  @Option(
      names = "--kinds",
      split = ",",
      paramLabel = "KIND",
      description = "The allowed changes: ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Change.Kind> kinds = List.of(Change.Kind.values());

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Change an assumption that the report lists, such as rest_weekday=5. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--simulations",
      paramLabel = "N",
      description =
          "The seeds on which each plan is simulated; 0 for none."
              + " Default: 3, or 2 above "
              + LARGE_WORKER_COUNT
              + " workers.")
  private @Nullable Integer requestedSimulationCount;

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description = "A TOML file of settings for the simulations, such as a field test's export.")
  private @Nullable Path settingsFile;

  @Option(
      names = "--effort",
      paramLabel = "X",
      description = "Scales the search; 0.1 gives a quick draft. Default: 1.")
  private double effort = 1;

  @Option(names = "--seed", paramLabel = "N", description = "The seed. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    requireRange("--changes", changeCount, 1, MAX_COUNT);
    requireRange("--effort", effort, MIN_EFFORT, MAX_EFFORT);
    PrintWriter errors = spec.commandLine().getErr();
    Programme programme =
        ProgrammeReader.readProgramme(
            programmePath, overrides, warning -> errors.println("vikela: " + warning));
    if (spec.commandLine().getParseResult().hasMatchedOption("--kinds")
        && kinds.contains(Change.Kind.GATEWAY)
        && programme.assumptions().getValue(Assumption.GATEWAY_RANGE_KM) == 0) {
      throw new IllegalArgumentException(
          "--kinds gateway needs the range of your radios, such as --set gateway_range_km=10");
    }
    int simulationCount =
        Objects.requireNonNullElse(
            requestedSimulationCount, programme.countWorkers() > LARGE_WORKER_COUNT ? 2 : 3);
    requireRange("--simulations", simulationCount, 0, MAX_COUNT);
    ScenarioHeader defaults = new ScenarioHeader(0, 0, List.of());
    RunSettings settings =
        RunSettings.resolve(
            settingsFile == null ? defaults : ScenarioReader.applySettings(defaults, settingsFile),
            Map.of(),
            seed);
    Files.createDirectories(outputDirectory);

    Plan plan;
    try (RunProgress progress = new RunProgress("search", errors)) {
      plan =
          Planner.createPlan(
              programme, new SearchOptions(changeCount, Set.copyOf(kinds), effort, seed), progress);
    }
    PlanSimulator simulator = new PlanSimulator(plan, settings, outputDirectory);
    simulator.deleteEarlierRuns();
    simulator.writeScenarios();
    // An interrupted or failed simulation leaves this report, which says that it is unconfirmed.
    Simulations simulations = new Simulations(Map.of());
    Path reportFile = writeResults(plan, simulations);
    if (simulationCount > 0) {
      try (RunProgress progress = new RunProgress("simulate", errors)) {
        simulations = simulator.runSimulations(simulationCount, progress);
      }
      writeResults(plan, simulations);
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println(
        new Wording(plan).formatDigest(simulations).replaceAll("[\\p{Cc}&&[^\\n]]", "?"));
    output.println("Report: " + reportFile);
    output.flush();
    return simulations.countViolations() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Path writeResults(Plan plan, Simulations simulations) {
    new PlanJson(plan, simulations).writeFile(outputDirectory);
    return new PlanReport(plan, simulations).writeFile(outputDirectory);
  }

  private static void requireRange(String option, Number value, Number minimum, Number maximum) {
    if (!(value.doubleValue() >= minimum.doubleValue()
        && value.doubleValue() <= maximum.doubleValue())) {
      throw new IllegalArgumentException(
          option + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
  }
}
