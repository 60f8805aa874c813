package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.vikela.analysis.figure.GatheringResult;
import org.vikela.analysis.figure.LateCause;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.NoteFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.figure.TitleDemand;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.scenario.Micros;

/**
 * Builds {@code details.json}: the curves and tables that the report draws. Curves are [x, y]
 * pairs.
 */
public final class Details {
  public static final String FILE_NAME = "details.json";

  private static final int URGENT_CURVE_HOURS = 72;
  private static final int ROUTINE_CURVE_HOURS = 168;
  private static final int MAX_TABLE_ROWS = 12;
  private static final int MAX_LINK_ROWS = 40;
  private static final double PERCENT = 100;
  private static final long SECONDS_PER_HOUR = Micros.PER_HOUR / Micros.PER_SECOND;

  private Details() {}

  public static JsonNode buildDetails(MergedRun merged, JsonNode summary) {
    ObjectNode details = Json.createObject();
    putWaitCurves(details, merged.tally(), NoteFigures.URGENT, URGENT_CURVE_HOURS);
    putWaitCurves(details, merged.tally(), NoteFigures.ROUTINE, ROUTINE_CURVE_HOURS);
    putCurve(
        details.putArray("energy_curve"),
        DeviceDistribution.MAX_PERCENTILE,
        DeviceDistribution.of(merged, DeviceResult::maxPeriodJoules)::getPercentile);
    Histogram peaks = merged.tally().getHistogram(Metric.PEAK_COPIES, Tally.ALL);
    putCurve(
        details.putArray("copies_curve"),
        (int) peaks.getMaxValue(),
        copies -> computePercent(peaks, copies, peaks.getTotalCount()));
    putReplicas(details.putArray("replicas_by_request_count"), merged);
    ArrayNode villages = details.putArray("worst_villages");
    VillageResult.rankVillages(merged).stream()
        .limit(MAX_TABLE_ROWS)
        .forEach(village -> putVillage(villages.addObject(), village));
    ArrayNode gatherings = details.putArray("largest_gatherings");
    merged.gatherings().stream()
        .sorted(Comparator.comparingInt(GatheringResult::deviceCount).reversed())
        .limit(MAX_TABLE_ROWS)
        .forEach(gathering -> putGathering(gatherings.addObject(), gathering));
    ArrayNode links = details.putArray("busiest_links");
    LinkResult.collectResults(merged).stream()
        .limit(MAX_LINK_ROWS)
        .forEach(link -> link.putRow(links.addObject(), merged.run().durationMicros()));
    new FileFailures(merged).putTables(details, MAX_TABLE_ROWS);
    summary
        .path("assignments")
        .valueStream()
        .sorted(
            Comparator.comparing((JsonNode row) -> !row.path("alert").asBoolean())
                .thenComparingDouble(row -> row.path("72h_share").asDouble()))
        .limit(MAX_TABLE_ROWS)
        .forEach(details.putArray("worst_assignments")::add);
    return details;
  }

  private static void putWaitCurves(ObjectNode details, Tally tally, String group, int hourCount) {
    long noteCount = tally.getCount(Metric.NOTES, group);
    Histogram waits = tally.getHistogram(Metric.WAIT, group);
    Histogram oracleWaits = tally.getHistogram(Metric.WAIT, NoteFigures.toOracleGroup(group));
    putCurve(
        details.putArray(group + "_wait_curve"),
        hourCount,
        hour -> computePercent(waits, hour * SECONDS_PER_HOUR, noteCount));
    putCurve(
        details.putArray(group + "_oracle_wait_curve"),
        hourCount,
        hour -> computePercent(oracleWaits, hour * SECONDS_PER_HOUR, noteCount));
  }

  private static double computePercent(Histogram histogram, long maxValue, long totalCount) {
    return PERCENT
        * (double) histogram.getCountBetweenValues(0, Math.min(maxValue, histogram.getMaxValue()))
        / (double) totalCount;
  }

  private static void putCurve(ArrayNode curve, int maxX, IntToDoubleFunction function) {
    for (int x = 0; x <= maxX; x++) {
      double y = function.applyAsDouble(x);
      if (Double.isFinite(y)) {
        curve.addArray().add(x).add((float) y);
      }
    }
  }

  private static void putReplicas(ArrayNode points, MergedRun merged) {
    Map<Long, Integer> requestCounts =
        merged.demand().stream()
            .collect(Collectors.toMap(TitleDemand::title, TitleDemand::requestCount, Integer::sum));
    merged.titles().stream()
        .filter(title -> title.history().isLive(merged.run().durationMicros()))
        .forEach(
            title ->
                points
                    .addArray()
                    .add(requestCounts.getOrDefault(title.history().title(), 0))
                    .add(title.finalCount()));
  }

  private static void putVillage(ObjectNode row, VillageResult village) {
    row.put("village", village.name()).put("note_count", village.countNotes());
    Json.putNumber(row, "24h_share", village.computeShare(Metric.SHOWN_24H));
    Json.putNumber(row, "24h_oracle_share", village.computeOracleShare(Metric.SHOWN_24H));
    Json.putNumber(row, "72h_share", village.computeShare(Metric.SHOWN_72H));
    Json.putNumber(row, "72h_oracle_share", village.computeOracleShare(Metric.SHOWN_72H));
    Map<LateCause, Long> lateCounts = village.countLateNotes();
    row.put("cut_off", village.isCutOff())
        .put("late_count", lateCounts.values().stream().mapToLong(Long::longValue).sum())
        .put("no_route_count", lateCounts.getOrDefault(LateCause.NO_ROUTE, 0L));
    row.put(
        "main_cause",
        lateCounts.keySet().stream()
            .filter(cause -> cause != LateCause.NO_ROUTE)
            .findFirst()
            .map(LateCause::getDescription)
            .orElse(null));
  }

  private static void putGathering(ObjectNode row, GatheringResult gathering) {
    row.put("place", gathering.place()).put("day", gathering.startMicros() / Micros.PER_DAY + 1);
    row.put("device_count", gathering.deviceCount())
        .put("requested_bytes", gathering.requestedBytes())
        .put("completed_bytes", gathering.completedBytes());
    Json.putNumber(row, "control_byte_share", gathering.computeControlByteShare());
  }
}
