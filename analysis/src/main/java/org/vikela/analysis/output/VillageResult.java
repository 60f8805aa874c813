package org.vikela.analysis.output;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.vikela.analysis.figure.LateCause;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.reduce.MergedRun;

/** The scored urgent notes that one village sent. */
record VillageResult(String name, Tally tally) {
  /** Returns the villages that the oracle serves, worst first by 72 h share over the oracle's. */
  static List<VillageResult> rankVillages(MergedRun merged) {
    return merged.devices().values().stream()
        .map(device -> device.info().village())
        .distinct()
        .map(name -> new VillageResult(name, merged.tally()))
        .filter(village -> village.computeOracleShare(Metric.SHOWN_72H) > 0)
        .sorted(
            Comparator.comparingDouble(
                    (VillageResult village) -> village.computeRatio(Metric.SHOWN_72H))
                .thenComparingDouble(village -> village.computeRatio(Metric.SHOWN_24H)))
        .toList();
  }

  long countNotes() {
    return tally.getCount(Metric.NOTES, NoteFigures.toVillageGroup(name));
  }

  double computeShare(Metric metric) {
    return tally.computeShare(metric, Metric.NOTES, NoteFigures.toVillageGroup(name));
  }

  double computeOracleShare(Metric metric) {
    return tally.computeShare(
        metric, Metric.NOTES, NoteFigures.toOracleGroup(NoteFigures.toVillageGroup(name)));
  }

  double computeRatio(Metric metric) {
    return computeShare(metric) / computeOracleShare(metric);
  }

  Optional<LateCause> findMainCause() {
    return Arrays.stream(LateCause.values())
        .filter(cause -> countLateNotes(cause) > 0)
        .max(Comparator.comparingLong(this::countLateNotes));
  }

  private long countLateNotes(LateCause cause) {
    return tally.getCount(Metric.LATE_NOTES, cause.toVillageGroup(name));
  }
}
