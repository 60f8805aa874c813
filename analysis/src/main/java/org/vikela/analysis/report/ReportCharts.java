package org.vikela.analysis.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import j2html.tags.DomContent;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.vikela.analysis.report.Chart.AxisSpec;
import org.vikela.analysis.report.Chart.Mark;

/** The charts of a report, with one colour per run. */
record ReportCharts(List<ReportedRun> runs) {
  /** Runs of one scenario share one oracle curve. */
  DomContent renderWaits(String caption, String group) {
    Chart chart =
        new Chart(
            caption,
            new AxisSpec("hours after submission", Axis::createHourly),
            new AxisSpec("% shown at the destination", Axis::createLinear));
    addRuns(chart, group + "_wait_curve", Mark.SOLID);
    Map<JsonNode, Integer> oracleCurves = new LinkedHashMap<>();
    for (int index = 0; index < runs.size(); index++) {
      oracleCurves.putIfAbsent(runs.get(index).details().path(group + "_oracle_wait_curve"), index);
    }
    oracleCurves.forEach(
        (curve, index) ->
            chart.addSeries(
                oracleCurves.size() == 1 ? "oracle" : "oracle of " + runs.get(index).label(),
                index,
                Mark.DASHED,
                curve));
    return chart.renderFigure();
  }

  DomContent renderEnergy() {
    Chart chart =
        new Chart(
            "Radio energy in each device's busiest charge period",
            new AxisSpec("percentile of devices", Axis::createLinear),
            new AxisSpec("joules", Axis::createLinear));
    addRuns(chart, "energy_curve", Mark.SOLID);
    Set<Double> budgets = new HashSet<>();
    for (int index = 0; index < runs.size(); index++) {
      double budgetJoules =
          runs.get(index).summary().path("settings").path("energy.budget_j").asDouble();
      if (budgets.add(budgetJoules)) {
        ArrayNode line = JsonNodeFactory.instance.arrayNode();
        runs.get(index)
            .details()
            .path("energy_curve")
            .forEach(point -> line.addArray().add(point.path(0)).add(budgetJoules));
        chart.addSeries("budget", index, Mark.DASHED, line);
      }
    }
    return chart.renderFigure();
  }

  DomContent renderCopies() {
    Chart chart =
        new Chart(
            "Copies per note",
            new AxisSpec("most copies at one instant", Axis::createLinear),
            new AxisSpec("% of notes with at most this many", Axis::createLinear));
    addRuns(chart, "copies_curve", Mark.SOLID);
    return chart.renderFigure();
  }

  DomContent renderReplicas() {
    Chart chart =
        new Chart(
            "Replicas against popularity, one point per title",
            new AxisSpec("requests", Axis::createLogarithmic),
            new AxisSpec("whole copies at the end", Axis::createLogarithmic));
    addRuns(chart, "replicas_by_request_count", Mark.POINTS);
    return chart.renderFigure();
  }

  private void addRuns(Chart chart, String key, Mark mark) {
    for (int index = 0; index < runs.size(); index++) {
      chart.addSeries(runs.get(index).label(), index, mark, runs.get(index).details().path(key));
    }
  }
}
