package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.DEFAULT_VARIANT;
import static org.vikela.benchmarks.page.Results.RATIO_24H;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.report.Axis;
import org.vikela.analysis.report.Chart;
import org.vikela.analysis.report.Chart.AxisSpec;
import org.vikela.analysis.report.Chart.Mark;
import org.vikela.analysis.report.ChartGrid;

/** The page's SVG documents. */
record BenchmarkCharts(Results results) {
  /** The distance of each router's points from their scenario's line, in lines. */
  private static final double ROW_OFFSET = 0.16;

  private static final List<Map.Entry<String, String>> LISTENING_VARIANTS =
      List.of(
          Map.entry("Vikela", "vikela|effort@.*"),
          Map.entry("no prediction", "no-prediction@.*"),
          Map.entry("periodic", "periodic@.*"),
          Map.entry("linear", "linear@.*"));

  String renderRouting() {
    List<String> scenarios = new ArrayList<>(RoutingTargets.FAMILIES);
    scenarios.addAll(RoutingTargets.CONDITIONS);
    Collections.reverse(scenarios);
    JsonNode ours = listRatios(scenarios, DEFAULT_VARIANT, ROW_OFFSET);
    JsonNode baseline = listRatios(scenarios, RoutingTargets.BASELINE, -ROW_OFFSET);
    Chart chart =
        new Chart(
            "Urgent notes shown within 24 h; one point for each seed",
            createFittedAxis("% of the oracle's", List.of(ours, baseline), 0),
            new AxisSpec("", maxValue -> Axis.createCategorical(scenarios)));
    chart.addSeries("Vikela", 0, Mark.POINTS, ours);
    chart.addSeries("routing baseline", 1, Mark.POINTS, baseline);
    return ChartGrid.renderDocument(List.of(chart), 1);
  }

  String renderListening() {
    List<Chart> charts = new ArrayList<>();
    for (String scenario : PowerCurve.SCENARIOS) {
      Profile.ALL.forEach(profile -> charts.add(createPowerChart(scenario, profile)));
    }
    return ChartGrid.renderDocument(charts, Profile.ALL.size());
  }

  private JsonNode listRatios(List<String> scenarios, String variant, double offset) {
    ArrayNode points = JsonNodeFactory.instance.arrayNode();
    for (int index = 0; index < scenarios.size(); index++) {
      for (double percent :
          results
              .selectRuns(scenarios.get(index), variant)
              .getSample(RATIO_24H)
              .toPercent()
              .values()) {
        points.addArray().add(percent).add(index + offset);
      }
    }
    return points;
  }

  private Chart createPowerChart(String scenario, Profile profile) {
    List<JsonNode> curves =
        LISTENING_VARIANTS.stream()
            .map(policy -> listPoints(scenario, profile, policy.getValue()))
            .toList();
    Chart chart =
        new Chart(
            scenario + " on " + profile.name(),
            createFittedAxis("discovery power, mW", curves, 0),
            createFittedAxis("% of urgent notes shown within 24 h", curves, 1));
    for (int index = 0; index < curves.size(); index++) {
      for (Mark mark : List.of(Mark.SOLID, Mark.POINTS)) {
        chart.addSeries(LISTENING_VARIANTS.get(index).getKey(), index, mark, curves.get(index));
      }
    }
    return chart;
  }

  private JsonNode listPoints(String scenario, Profile profile, String variants) {
    ArrayNode points = JsonNodeFactory.instance.arrayNode();
    PowerCurve.of(profile.selectRuns(results, scenario, variants))
        .points()
        .forEach(point -> points.addArray().add(point.milliwatts()).add(100 * point.share()));
    return points;
  }

  private static AxisSpec createFittedAxis(
      String label, List<JsonNode> curves, int coordinateIndex) {
    double minValue =
        curves.stream()
            .flatMap(JsonNode::valueStream)
            .mapToDouble(point -> point.path(coordinateIndex).asDouble())
            .min()
            .orElseThrow();
    return new AxisSpec(label, maxValue -> Axis.createRange(minValue, maxValue));
  }
}
