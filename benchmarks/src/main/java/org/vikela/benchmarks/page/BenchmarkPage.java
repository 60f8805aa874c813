package org.vikela.benchmarks.page;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.text.StringSubstitutor;

/** Fills the page's template from the results, and writes it with its charts. */
public final class BenchmarkPage {
  private static final List<String> DEVICE_FIGURES =
      List.of(
          "send_ms_p50",
          "send_ms_p99",
          "fsync_ms_p50",
          "load_ms",
          "heap_mb",
          "session_1_cpu_ms",
          "session_4_cpu_ms");

  private BenchmarkPage() {}

  /** Returns the page's file in {@code outputDirectory}. */
  public static Path writePage(Path resultsFile, Path templateFile, Path outputDirectory)
      throws IOException {
    Results results = Results.readFile(resultsFile);
    String page =
        new StringSubstitutor(computeVariables(results))
            .setEnableUndefinedVariableException(true)
            .replace(Files.readString(templateFile));
    BenchmarkCharts charts = new BenchmarkCharts(results);
    Path imageDirectory = Files.createDirectories(outputDirectory.resolve("images"));
    Files.writeString(imageDirectory.resolve("benchmark-routing.svg"), charts.renderRouting());
    Files.writeString(imageDirectory.resolve("benchmark-listening.svg"), charts.renderListening());
    return Files.writeString(outputDirectory.resolve("results.md"), page);
  }

  private static Map<String, Object> computeVariables(Results results) {
    Map<String, Object> variables = new HashMap<>();
    putTargets(variables, results);
    Results district = results.selectRuns("district");
    Results simulations =
        new Results(
            results.rows().stream().filter(row -> !row.getField("seed").isEmpty()).toList());
    variables.put("commit", district.joinDistinctValues("commit"));
    variables.put(
        "facility_commit", results.selectRuns("facility-.*").joinDistinctValues("commit"));
    variables.put(
        "assignment_commit", results.selectRuns("assigned-.*").joinDistinctValues("commit"));
    variables.put("processor", results.joinDistinctValues("processor"));
    variables.put(
        "node_core_count", results.selectRuns("lan", ".*").joinDistinctValues("core_count"));
    variables.put("simulation_count", simulations.rows().size());
    variables.put(
        "violation_count", (long) simulations.getSample("violation_count").sumValues().getMean());
    variables.put("families", FamilyTable.renderTable(results));
    variables.put("device", renderDeviceTable(results.selectRuns("device", ".*")));
    variables.put("district_core_count", district.joinDistinctValues("core_count"));
    variables.put("district_wall_s", district.formatMean("wall_s"));
    variables.put("district_max_wall_s", Sample.formatValue(district.getSample("wall_s").getMax()));
    return variables;
  }

  private static void putTargets(Map<String, Object> variables, Results results) {
    Map<String, TargetSection> sections =
        Map.of(
            "routing",
            new RoutingTargets(results),
            "stalls",
            new StallTargets(results),
            "facilities",
            new FacilityTargets(results),
            "listening",
            new ListeningTargets(results),
            "files",
            new FileTargets(results),
            "assignments",
            new AssignmentTargets(results),
            "nodes",
            new NodeTargets(results));
    sections.forEach(
        (name, section) -> variables.put(name, Target.renderTable(section.listTargets())));
    List<Target> targets =
        sections.values().stream().flatMap(section -> section.listTargets().stream()).toList();
    variables.put("required_met", Target.formatMetCount(targets, Target::required));
    variables.put("goals_met", Target.formatMetCount(targets, Target::goal));
  }

  private static String renderDeviceTable(Results runs) {
    MarkdownTable table =
        new MarkdownTable(
            List.of(
                "Stored notes",
                "Send, p50",
                "p99",
                "Bare fsync",
                "Loading",
                "Heap, MB",
                "First session's CPU",
                "Fourth's"));
    runs.splitBy("variant")
        .forEach(
            run ->
                table.addRow(
                    run.joinDistinctValues("variant"),
                    DEVICE_FIGURES.stream().map(run::formatMean)));
    return table.toString();
  }
}
