package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.vikela.analysis.check.CopyCheck;
import org.vikela.analysis.figure.GatheringResult;
import org.vikela.analysis.figure.Metric;
import org.vikela.analysis.figure.RadioFigures;
import org.vikela.analysis.figure.Tally;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.history.RunManifest.RunInfo;
import org.vikela.scenario.Micros;

/** Builds {@code summary.json}. An undefined or infinite figure is null. */
public final class Summary {
  public static final String FILE_NAME = "summary.json";

  private static final double MILLIWATTS_PER_WATT = 1000;
  private static final List<Integer> PERCENTILES = List.of(50, 99);

  private final MergedRun merged;
  private final ObjectNode summary = Json.createObject();

  private Summary(MergedRun merged) {
    this.merged = merged;
  }

  public static JsonNode buildSummary(MergedRun merged) {
    Summary builder = new Summary(merged);
    builder.putRun();
    builder.putVerdicts();
    new NoteSummary(merged, builder.summary).putFigures();
    builder.putRadio();
    LinkResult.putTotals(merged, builder.summary);
    FileSummary.putFigures(merged, builder.summary);
    new AssignmentSummary(merged.tally()).putFigures(builder.summary);
    builder.putGatherings();
    builder.putDevices();
    Verdicts.putStatements(builder.summary);
    Warnings.putWarnings(builder.summary);
    merged.run().settings().forEach(builder.summary.putObject("settings")::put);
    return builder.summary;
  }

  private void putRun() {
    RunInfo run = merged.run();
    summary.put("scenario", run.scenarioName()).put("mode", run.mode()).put("seed", run.seed());
    summary
        .put("device_count", merged.devices().size())
        .put("host_count", run.hostCount())
        .put("file_scale", run.fileScale());
    ObjectNode overrides = summary.putObject("overrides");
    run.overriddenDefaults()
        .forEach(
            (key, defaultValue) ->
                overrides
                    .putObject(key)
                    .put("value", run.settings().get(key))
                    .put("default", defaultValue));
    summary.put("fault_count", merged.tally().getCount(Metric.FAULTS));
    Json.putNumber(summary, "duration_s", Micros.toSeconds(run.durationMicros()));
    Json.putNumber(summary, "warmup_s", Micros.toSeconds(run.warmupMicros()));
    Json.putNumber(summary, "wall_s", merged.wallSeconds());
    long digest =
        streamDevices()
            .mapToLong(
                device -> HashCommon.murmurHash3((long) device.commitDigest() + device.getDevice()))
            .sum();
    summary.put("commit_digest", HexFormat.of().toHexDigits(digest));
  }

  private void putVerdicts() {
    summary.put("violation_count", merged.findings().countViolations());
    summary.put("history_complete", merged.findings().unchecked().isEmpty());
    summary.put("copy_limit_checked", !CopyCheck.isFlooding(merged.run()));
    ArrayNode verdicts = summary.putArray("verdicts");
    for (Findings.RuleResult result : merged.findings().rules()) {
      ArrayNode examples =
          verdicts
              .addObject()
              .put("rule", result.rule().getDescription())
              .put("violation_count", result.violationCount())
              .putArray("examples");
      result.examples().forEach(violation -> examples.add(merged.formatViolation(violation)));
    }
    ArrayNode unchecked = summary.putArray("unchecked");
    merged
        .findings()
        .unchecked()
        .forEach(item -> unchecked.add(item.count() + " " + item.subject()));
    summary.put("fence_count", streamDevices().mapToInt(device -> device.fences().size()).sum());
    summary.put(
        "unexplained_fence_count",
        streamDevices().mapToInt(DeviceResult::unexplainedFenceCount).sum());
    summary.put("erased_note_count", streamDevices().mapToInt(DeviceResult::erasedNoteCount).sum());
  }

  private void putRadio() {
    Tally tally = merged.tally();
    summary.put("contact_count", tally.getCount(Metric.CONTACTS));
    for (String group :
        List.of(Tally.ALL, RadioFigures.SHORT_CONTACTS, RadioFigures.NIGHT_CONTACTS)) {
      Json.putNumber(
          summary,
          group + "contact_capture_ratio",
          tally.computeShare(Metric.CAPTURED_CONTACTS, Metric.CONTACTS, group));
    }
    putMeanPower("discovery_mw_mean", device -> device.totals().discoveryJoules());
    putMeanPower("transfer_mw_mean", device -> device.totals().transferJoules());
    Json.putNumber(
        summary,
        "not_scanning_share",
        DeviceDistribution.of(merged, device -> (double) device.totals().notScanningMicros())
                .computeMean()
            / (double) merged.run().durationMicros());
    summary.put("flat_radio_count", streamDevices().filter(DeviceResult::ranFlat).count());
    LongSummaryStatistics exhaustedMicros =
        streamDevices()
            .mapToLong(device -> device.totals().exhaustedMicros())
            .filter(micros -> micros > 0)
            .summaryStatistics();
    summary.put("exhausted_radio_count", exhaustedMicros.getCount());
    Json.putNumber(
        summary,
        "exhausted_time_share",
        exhaustedMicros.getAverage() / (double) merged.run().durationMicros());
    Histogram controlBytes = tally.getHistogram(Metric.SESSION_CONTROL_BYTES, Tally.ALL);
    summary.put("session_count", controlBytes.getTotalCount());
    for (int percentile : PERCENTILES) {
      Json.putNumber(
          summary,
          "session_control_bytes_p" + percentile,
          controlBytes.getTotalCount() == 0
              ? Double.NaN
              : (double) controlBytes.getValueAtPercentile(percentile));
    }
    putShare("link_utilisation", Metric.BULK_PAYLOAD_MICROS, Metric.BULK_LINK_MICROS);
  }

  private void putGatherings() {
    List<GatheringResult> gatherings = merged.gatherings();
    summary.put("gathering_count", gatherings.size());
    Json.putNumber(
        summary,
        "gathering_control_share_max",
        gatherings.stream()
            .mapToDouble(GatheringResult::computeControlShare)
            .max()
            .orElse(Double.NaN));
    summary.put(
        "gathering_requested_bytes",
        gatherings.stream().mapToLong(GatheringResult::requestedBytes).sum());
    summary.put(
        "gathering_completed_bytes",
        gatherings.stream().mapToLong(GatheringResult::completedBytes).sum());
    Json.putNumber(
        summary,
        "gathering_control_byte_share_max",
        gatherings.stream()
            .mapToDouble(GatheringResult::computeControlByteShare)
            .max()
            .orElse(Double.NaN));
    summary.put("gathering_handover_count", merged.tally().getCount(Metric.HANDOVERS));
    putShare("gathering_handover_120s_share", Metric.TIMELY_HANDOVERS, Metric.HANDOVERS);
    summary.put("attendee_note_count", merged.tally().getCount(Metric.ATTENDEE_NOTES));
    putShare("attendee_note_15s_share", Metric.ATTENDEE_NOTES_15S, Metric.ATTENDEE_NOTES);
    putShare("attendee_note_60s_share", Metric.ATTENDEE_NOTES_60S, Metric.ATTENDEE_NOTES);
    summary.put("gathering_request_count", merged.tally().getCount(Metric.GATHERING_REQUESTS));
    putShare(
        "gathering_request_met_share", Metric.GATHERING_REQUESTS_MET, Metric.GATHERING_REQUESTS);
    summary.put(
        "gathering_top_title_request_count", merged.tally().getCount(Metric.TOP_TITLE_REQUESTS));
    putShare(
        "gathering_top_title_met_share", Metric.TOP_TITLE_REQUESTS_MET, Metric.TOP_TITLE_REQUESTS);
  }

  private void putDevices() {
    ObjectNode perDevice = summary.putObject("per_device");
    putDistribution(perDevice.putObject("max_period_energy_j"), DeviceResult::maxPeriodJoules);
    putDistribution(
        perDevice.putObject("discovery_j"), device -> device.totals().discoveryJoules());
    putDistribution(perDevice.putObject("transfer_j"), device -> device.totals().transferJoules());
    putDistribution(
        perDevice.putObject("control_bytes"), device -> (double) device.totals().controlBytes());
    putDistribution(
        perDevice.putObject("peak_state_bytes"),
        device -> (double) device.totals().peakStateBytes());
    putDistribution(
        perDevice.putObject("uplink_bytes"), device -> (double) device.utilities().uplinkBytes());
  }

  private void putDistribution(ObjectNode object, ToDoubleFunction<DeviceResult> value) {
    DeviceDistribution distribution = DeviceDistribution.of(merged, value);
    PERCENTILES.forEach(
        percentile ->
            Json.putNumber(object, "p" + percentile, distribution.getPercentile(percentile)));
    Json.putNumber(object, "max", distribution.getPercentile(DeviceDistribution.MAX_PERCENTILE));
    object.put(
        "max_device",
        DeviceDistribution.streamHandsets(merged)
            .max(Comparator.comparingDouble(value))
            .map(device -> device.info().id())
            .orElse(null));
  }

  private void putMeanPower(String key, ToDoubleFunction<DeviceResult> joules) {
    Json.putNumber(
        summary,
        key,
        MILLIWATTS_PER_WATT
            * DeviceDistribution.of(merged, joules).computeMean()
            / Micros.toSeconds(merged.run().durationMicros()));
  }

  private void putShare(String key, Metric numerator, Metric denominator) {
    Json.putNumber(summary, key, merged.tally().computeShare(numerator, denominator, Tally.ALL));
  }

  private Stream<DeviceResult> streamDevices() {
    return merged.devices().values().stream();
  }
}
