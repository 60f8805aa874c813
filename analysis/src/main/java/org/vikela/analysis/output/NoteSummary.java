package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.vikela.analysis.figure.LateCause;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;

/** The figures of {@code summary.json} about notes. */
final class NoteSummary {
  private static final List<Integer> PERCENTILES = List.of(50, 90, 99);

  private final MergedRun merged;
  private final Tally tally;
  private final ObjectNode summary;

  NoteSummary(MergedRun merged, ObjectNode summary) {
    this.merged = merged;
    this.summary = summary;
    tally = merged.tally();
  }

  void putFigures() {
    for (String prefix : List.of("", NoteFigures.EARLY_PREFIX)) {
      String urgent = prefix + NoteFigures.URGENT;
      Json.putNumber(
          summary,
          prefix + "avoidable_late_share",
          computeShare(Metric.SHOWN_24H, NoteFigures.toOracleGroup(urgent))
              - computeShare(Metric.SHOWN_24H, urgent));
      putGroup(urgent);
      putGroup(prefix + NoteFigures.ROUTINE);
    }
    for (String group : List.of(NoteFigures.URGENT, NoteFigures.ROUTINE)) {
      putPercentiles(group + "_wait", Metric.WAIT, group);
      putPercentiles(group + "_receipt", Metric.RECEIPT_WAIT, group);
      putFacilityWindow(group);
      summary.put(
          "unscored_" + group + "_note_count", tally.getCount(Metric.UNSCORED_NOTES, group));
    }
    putVillages();
    putLateNotes();
    putCounts();
    putTokenCounts();
    UrgentSummary.putFigures(merged, summary);
  }

  /** A destroyed token was debited for a handover, and then neither received nor taken back. */
  private void putTokenCounts() {
    Collection<DeviceResult> devices = merged.devices().values();
    long debitedCount = devices.stream().mapToLong(DeviceResult::debitedTokenCount).sum();
    long destroyedCount =
        debitedCount - devices.stream().mapToLong(DeviceResult::creditedTokenCount).sum();
    summary.put("debited_token_count", debitedCount).put("destroyed_token_count", destroyedCount);
    Json.putNumber(summary, "destroyed_token_share", (double) destroyedCount / debitedCount);
  }

  private void putFacilityWindow(String group) {
    long shownCount = tally.getCount(Metric.FACILITY_SHOWN, group);
    if (shownCount == 0) {
      return;
    }
    String prefix = "facility_" + group;
    summary.put(prefix + "_shown_count", shownCount);
    summary.put(
        prefix + "_single_member_count",
        shownCount - tally.getHistogram(Metric.FACILITY_WINDOW, group).getTotalCount());
    summary.put(prefix + "_lost_count", tally.getCount(Metric.FACILITY_LOST, group));
    for (int percentile : PERCENTILES) {
      Json.putNumber(
          summary,
          prefix + "_window_p" + percentile + "_s",
          computePercentile(Metric.FACILITY_WINDOW, Metric.FACILITY_SHOWN, group, percentile));
    }
  }

  private void putGroup(String group) {
    summary.put(group + "_note_count", tally.getCount(Metric.NOTES, group));
    putShares(group + "_2h", Metric.SHOWN_2H, Metric.SHORT_DEADLINE_NOTES, group);
    putShares(group + "_6h", Metric.SHOWN_6H, Metric.SHORT_DEADLINE_NOTES, group);
    putShares(group + "_24h", Metric.SHOWN_24H, group);
    putShares(group + "_72h", Metric.SHOWN_72H, group);
    putShares(group + "_before_expiry", Metric.SHOWN_BEFORE_EXPIRY, group);
  }

  private void putVillages() {
    List<VillageResult> villages = VillageResult.rankVillages(merged);
    summary.put("ranked_village_count", villages.size());
    summary.put("cut_off_village_count", villages.stream().filter(VillageResult::isCutOff).count());
    putVillage("worst_village", villages.stream().findFirst());
    putVillage(
        "lowest_ratio_village",
        villages.stream()
            .filter(village -> village.computeOracleShare(Metric.SHOWN_72H) > 0)
            .min(Comparator.comparingDouble(village -> village.computeRatio(Metric.SHOWN_72H))));
  }

  private void putVillage(String key, Optional<VillageResult> village) {
    Optional<String> name = village.map(VillageResult::name);
    String group = name.map(NoteFigures::toVillageGroup).orElse(Tally.ALL);
    summary.put(key, name.orElse(null));
    putShares(key + "_24h", Metric.SHOWN_24H, group);
    putShares(key + "_72h", Metric.SHOWN_72H, group);
  }

  private void putLateNotes() {
    Map<LateCause, Long> counts =
        LateCounts.countByCause(tally, NoteFigures.URGENT, LateCause::getKey);
    summary.put("late_urgent_note_count", LateCounts.countLateNotes(tally, NoteFigures.URGENT));
    summary.put("no_route_urgent_note_count", counts.getOrDefault(LateCause.NO_ROUTE, 0L));
    ObjectNode causes = summary.putObject("late_cause_counts");
    counts.forEach((cause, count) -> causes.put(cause.getKey(), count));
  }

  private void putCounts() {
    summary.put("saved_note_count", tally.getCount(Metric.SAVED_NOTES));
    summary.put("contacts_skipped", tally.getCount(Metric.MACHINES_WITH_SKIPPED_STAYS) > 0);
    summary.put("refused_note_count", tally.getCount(Metric.REFUSED_NOTES));
    summary.put("outside_note_count", tally.getCount(Metric.OUTSIDE_NOTES));
    Histogram peaks = tally.getHistogram(Metric.PEAK_COPIES, Tally.ALL);
    boolean hasPeaks = peaks.getTotalCount() > 0;
    Json.putNumber(summary, "peak_copies_mean", hasPeaks ? peaks.getMean() : Double.NaN);
    Json.putNumber(summary, "peak_copies_max", hasPeaks ? peaks.getMaxValueAsDouble() : Double.NaN);
    Json.putNumber(
        summary,
        "copies_made_per_note",
        tally.computeShare(Metric.COPIES_MADE, Metric.SAVED_NOTES, Tally.ALL));
  }

  private void putShares(String key, Metric metric, String group) {
    putShares(key, metric, Metric.NOTES, group);
  }

  private void putShares(String key, Metric metric, Metric total, String group) {
    double share = tally.computeShare(metric, total, group);
    double oracleShare = tally.computeShare(metric, total, NoteFigures.toOracleGroup(group));
    Json.putNumber(summary, key + "_share", share);
    Json.putNumber(summary, key + "_oracle_share", oracleShare);
    Json.putNumber(summary, key + "_ratio", share / oracleShare);
  }

  private void putPercentiles(String key, Metric metric, String group) {
    for (int percentile : PERCENTILES) {
      Json.putNumber(
          summary,
          key + "_p" + percentile + "_s",
          computePercentile(metric, Metric.NOTES, group, percentile));
      Json.putNumber(
          summary,
          key + "_p" + percentile + "_oracle_s",
          computePercentile(metric, Metric.NOTES, NoteFigures.toOracleGroup(group), percentile));
    }
  }

  private double computeShare(Metric metric, String group) {
    return tally.computeShare(metric, Metric.NOTES, group);
  }

  /** The histogram holds finite waits only; the group's other notes wait forever. */
  private double computePercentile(Metric metric, Metric total, String group, double percentile) {
    Histogram finiteWaits = tally.getHistogram(metric, group);
    double rescaled =
        percentile * (double) tally.getCount(total, group) / (double) finiteWaits.getTotalCount();
    return rescaled <= 100
        ? (double) finiteWaits.medianEquivalentValue(finiteWaits.getValueAtPercentile(rescaled))
        : Double.POSITIVE_INFINITY;
  }
}
