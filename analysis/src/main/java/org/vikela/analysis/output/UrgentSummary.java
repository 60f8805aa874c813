package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.figure.UrgentFigures;
import org.vikela.analysis.reduce.MergedRun;

/** The figures of {@code summary.json} about each kind of destination. */
final class UrgentSummary {
  private UrgentSummary() {}

  static void putFigures(MergedRun merged, ObjectNode summary) {
    putDestinations(merged.tally(), true, summary.putObject("urgent_to_own_village"));
    putDestinations(merged.tally(), false, summary.putObject("urgent_to_other_village"));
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
