package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.figure.UrgentFigures;
import org.vikela.analysis.reduce.MergedRun;

/** The figures of {@code summary.json} about forecasts, and about each kind of destination. */
final class UrgentSummary {
  private UrgentSummary() {}

  static void putFigures(MergedRun merged, ObjectNode summary) {
    putForecasts(merged.tally(), summary);

    putDestinations(merged.tally(), true, summary.putObject("urgent_to_own_village"));
    putDestinations(merged.tally(), false, summary.putObject("urgent_to_other_village"));
  }

  private static void putForecasts(Tally tally, ObjectNode summary) {
    ArrayNode bins = summary.putArray("forecast_bins");
    double noteCount = 0;
    double shownCount = 0;
    double errorSum = 0;
    for (int bin = 0; bin < UrgentFigures.BIN_COUNT; bin++) {
      String group = UrgentFigures.toBinGroup(bin);
      long count = tally.getCount(Metric.NOTES, group);
      double expected =
          (double) tally.getCount(Metric.FORECAST_PERMILLE, group) / UrgentFigures.PERMILLE;
      double actual = (double) tally.getCount(Metric.SHOWN_24H, group);
      ObjectNode row = bins.addObject().put("note_count", count);
      Json.putNumber(row, "mean_forecast", expected / (double) count);
      Json.putNumber(row, "24h_share", actual / (double) count);
      noteCount += (double) count;
      shownCount += actual;
      errorSum += Math.abs(expected - actual);
    }
    double baseRate = shownCount / noteCount;
    double brierScore =
        (double) tally.getCount(Metric.FORECAST_SQUARED_ERROR)
            / UrgentFigures.PERMILLE
            / UrgentFigures.PERMILLE
            / noteCount;
    Json.putNumber(summary, "forecast_calibration_error", errorSum / noteCount);
    Json.putNumber(summary, "forecast_brier_score", brierScore);
    Json.putNumber(summary, "forecast_brier_ratio", brierScore / (baseRate * (1 - baseRate)));
  }

  private static void putDestinations(Tally tally, boolean sameVillage, ObjectNode parent) {
    String prefix = UrgentFigures.toDestinationGroup("", sameVillage);
    for (String group : tally.listGroups(Metric.NOTES)) {
      long count = tally.getCount(Metric.NOTES, group);
      if (group.startsWith(prefix)) {
        double share = tally.computeShare(Metric.SHOWN_24H, Metric.NOTES, group);
        double oracleShare =
            (double) tally.getCount(Metric.SHOWN_24H, NoteFigures.toOracleGroup(group))
                / (double) count;
        ObjectNode row =
            parent.putObject(group.substring(prefix.length())).put("note_count", count);
        Json.putNumber(row, "24h_share", share);
        Json.putNumber(row, "24h_oracle_share", oracleShare);
        Json.putNumber(row, "24h_ratio", share / oracleShare);
      }
    }
  }
}
