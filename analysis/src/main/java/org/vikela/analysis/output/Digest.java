package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The text that commands print about a run. */
public final class Digest {
  private static final String SCENARIO_TEMPLATE =
      "{mode:text} {scenario:text}, seed {seed:text}: {device_count:count} devices, {duration_s:days}, "
          + "file scale {file_scale:text}";

  /** Names a run that has figures. */
  public static final String RUN_TEMPLATE =
      SCENARIO_TEMPLATE + ", warm-up {warmup_s:days}, {fault_count:count} injected fault(s)";

  private static final String RADIO_PREFIX = "radio.";
  private static final String RADIO_SOURCE_KEY = RADIO_PREFIX + "source";
  private static final int MAX_EXAMPLES_PER_RULE = 5;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  private static final String DELIVERY_TEMPLATE =
      """
      Scored         what is sent after the warm-up and expires within the run; \
      {unscored_urgent_note_count:count} urgent note(s) unscored
      Urgent 24 h    {urgent_24h_share:percent} (oracle {urgent_24h_oracle_share:percent}, \
      ratio {urgent_24h_ratio:ratio}) of {urgent_note_count:count}; \
      avoidable late {avoidable_late_share:percent}
      Urgent 2 h     {urgent_2h_share:percent} (oracle {urgent_2h_oracle_share:percent}); \
      6 h {urgent_6h_share:percent} (oracle {urgent_6h_oracle_share:percent})
      Urgent 72 h    {urgent_72h_share:percent} (oracle {urgent_72h_oracle_share:percent}, \
      ratio {urgent_72h_ratio:ratio})
      Worst village  {worst_village:text}: {worst_village_24h_share:percent} in 24 h \
      (oracle {worst_village_24h_oracle_share:percent}), {worst_village_72h_share:percent} in 72 h \
      (oracle {worst_village_72h_oracle_share:percent})
      First 3 days   {first_3d_urgent_24h_share:percent} of urgent in 24 h \
      (oracle {first_3d_urgent_24h_oracle_share:percent}, ratio {first_3d_urgent_24h_ratio:ratio})
      Routine        {routine_before_expiry_share:percent} before expiry \
      (oracle {routine_before_expiry_oracle_share:percent}, \
      ratio {routine_before_expiry_ratio:ratio})
      """;

  private static final String WAITS_TEMPLATE =
      """
      Urgent wait    p50/p90/p99 {urgent_wait_p50_s:wait} / {urgent_wait_p90_s:wait} / \
      {urgent_wait_p99_s:wait} (oracle {urgent_wait_p50_oracle_s:wait} / \
      {urgent_wait_p90_oracle_s:wait} / {urgent_wait_p99_oracle_s:wait})
      Urgent receipt p50/p90 {urgent_receipt_p50_s:wait} / {urgent_receipt_p90_s:wait} \
      (oracle {urgent_receipt_p50_oracle_s:wait} / {urgent_receipt_p90_oracle_s:wait})
      """;

  private static final String FIGURES_TEMPLATE =
      """
      Copies         per note: peak {peak_copies_mean:number} (max {peak_copies_max:count}), \
      {copies_made_per_note:number} made; {refused_note_count:count} notes refused
      Capture        {contact_capture_ratio:percent}; under 30 s \
      {short_contact_capture_ratio:percent}; night {night_contact_capture_ratio:percent}
      Energy         discovery {discovery_mw_mean:number} mW, transfer {transfer_mw_mean:number} mW; \
      {flat_radio_count:count} radio(s) ran flat, {exhausted_radio_count:count} exhausted
      Sessions       {session_count:count}; control bytes p50 {session_control_bytes_p50:count}, \
      p99 {session_control_bytes_p99:count}; link utilisation {link_utilisation:percent}
      Titles         {lost_title_count:count} of {title_count:count} lost; \
      {replicated_title_share:percent} on 3 devices in 2 villages \
      after {replication_checkpoint_s:days}
      Requests       {unmet_request_count:count} of {request_count:count} scored unmet; less popular half \
      {unpopular_unmet_request_count:count} of {unpopular_request_count:count}
                     {unscored_failed_request_count:count} of {unscored_request_count:count} \
      unscored failed, {open_request_count:count} still open
      Gatherings     control at most {gathering_control_byte_share_max:percent} of bytes; urgent in 120 s \
      {gathering_handover_120s_share:percent} of {gathering_handover_count:count}
                     {gathering_completed_bytes:gigabytes} of requested files completed; top title met \
      {gathering_top_title_met_share:percent} of {gathering_top_title_request_count:count}
      Device p50/p99 state {per_device/peak_state_bytes/p50:megabytes} / \
      {per_device/peak_state_bytes/p99:megabytes}; \
      control {per_device/control_bytes/p50:megabytes} / {per_device/control_bytes/p99:megabytes}; \
      period {per_device/max_period_energy_j/p50:count} / \
      {per_device/max_period_energy_j/p99:count} J
      Wall time      {wall_s:number} s
      """;

  private static final String FACILITY_TEMPLATE =
      """
      Facilities     urgent at a second member after p50/p99 {facility_urgent_window_p50_s:count} / \
      {facility_urgent_window_p99_s:count} s; {facility_urgent_lost_count:count} of \
      {facility_urgent_shown_count:count} lost with their only member
      """;

  private static final String ALERT_TEMPLATE =
      """
      Alerts         {alert_24h_share:percent} of {alert_addressee_count:count} addressee(s) in 24 h \
      (oracle {alert_24h_oracle_share:percent}), {alert_72h_share:percent} in 72 h \
      (oracle {alert_72h_oracle_share:percent})
      """;

  private static final String ASSIGNMENT_TEMPLATE =
      """
      Worst assigned {file_id:text}: {72h_share:percent} of {addressee_count:count} addressee(s) in 72 h \
      (oracle {72h_oracle_share:percent})
      """;

  private Digest() {}

  /** Returns the figures and the verdict. */
  public static String formatRun(JsonNode summary) {
    String waits = summary.path("urgent_note_count").asLong() > 0 ? WAITS_TEMPLATE : "";
    StringBuilder text =
        new StringBuilder(
            FigureTemplate.fillTemplate(
                RUN_TEMPLATE + "\n" + DELIVERY_TEMPLATE + waits + FIGURES_TEMPLATE, summary));
    if (summary.has("facility_urgent_shown_count")) {
      text.append(FigureTemplate.fillTemplate(FACILITY_TEMPLATE, summary));
    }
    if (summary.path("alert_addressee_count").asLong() > 0) {
      text.append(FigureTemplate.fillTemplate(ALERT_TEMPLATE, summary));
    }
    summary
        .path("assignments")
        .valueStream()
        .min(Comparator.comparingDouble(row -> row.path("72h_share").asDouble()))
        .ifPresent(row -> text.append(FigureTemplate.fillTemplate(ASSIGNMENT_TEMPLATE, row)));
    if (summary.path("problem_title_count").asLong() + summary.path("failed_request_count").asLong()
        > 0) {
      text.append(
          "Failed files   named in report.html, file_problems.csv and failed_requests.csv\n");
    }
    describeRadio(summary)
        .ifPresent(radio -> text.append("Radio          ").append(radio).append('\n'));
    JsonNode causes = summary.path("late_cause_counts");
    if (!causes.isEmpty()) {
      text.append(
          FigureTemplate.fillTemplate(
              "Late urgent    {late_urgent_note_count:count} not shown in 24 h\n", summary));
      text.append(
          causes.properties().stream()
              .map(cause -> cause.getKey() + " " + cause.getValue())
              .collect(Collectors.joining(", ", "Late causes    ", "\n")));
    }
    summary
        .path("warnings")
        .forEach(warning -> text.append("Warning: ").append(warning.asText()).append('\n'));
    return finishText(text, summary, false);
  }

  /** Returns the settings that a file or an option gave, each beside its default. */
  public static Optional<String> describeOverrides(JsonNode summary) {
    return summary
        .path("overrides")
        .propertyStream()
        .map(
            entry ->
                entry.getKey()
                    + FigureTemplate.fillTemplate(
                        "={value:text} (default {default:text})", entry.getValue()))
        .reduce((first, second) -> first + ", " + second);
  }

  /** Returns the source and the values of the radio settings, if the run names a source. */
  public static Optional<String> describeRadio(JsonNode summary) {
    JsonNode settings = summary.path("settings");
    String values =
        settings.properties().stream()
            .filter(
                entry ->
                    entry.getKey().startsWith(RADIO_PREFIX)
                        && !entry.getKey().equals(RADIO_SOURCE_KEY))
            .map(
                entry ->
                    entry.getKey().substring(RADIO_PREFIX.length())
                        + " "
                        + entry.getValue().asText())
            .collect(Collectors.joining(", "));
    return Optional.ofNullable(settings.get(RADIO_SOURCE_KEY))
        .map(source -> source.asText() + "; effective values: " + values);
  }

  /** Returns the verdict on each rule. */
  public static String formatCheck(JsonNode summary) {
    return finishText(
        new StringBuilder(FigureTemplate.fillTemplate(SCENARIO_TEMPLATE + "\n", summary)),
        summary,
        true);
  }

  /** Returns what limits the verdicts, one sentence each. */
  public static List<String> listCaveats(JsonNode summary) {
    List<String> caveats = new ArrayList<>();
    summary.path("unchecked").forEach(item -> caveats.add("Not checked: " + item.asText() + "."));
    if (!summary.path("copy_limit_checked").asBoolean()) {
      caveats.add("Not checked: the copy limit, which epidemic routing does not have.");
    }
    if (summary.path("fence_count").asLong() > 0 && !summary.path("history_complete").asBoolean()) {
      caveats.add(
          FigureTemplate.fillTemplate(
              "Old or empty disks: {fence_count:count} ({unexplained_fence_count:count} with no recorded fault);"
                  + " they erased at least {erased_note_count:count} saved note(s).",
              summary));
    }
    return caveats;
  }

  /** Appends the verdicts, and replaces characters of ids that a terminal would interpret. */
  private static String finishText(StringBuilder text, JsonNode summary, boolean listsAllRules) {
    describeOverrides(summary)
        .ifPresent(
            overrides -> text.append("Overridden settings: ").append(overrides).append('\n'));
    for (JsonNode verdict : summary.path("verdicts")) {
      if (listsAllRules || Verdicts.Status.of(verdict) != Verdicts.Status.KEPT) {
        text.append(FigureTemplate.fillTemplate("{rule:text}: {statement:text}\n", verdict));
        verdict
            .path("examples")
            .valueStream()
            .limit(MAX_EXAMPLES_PER_RULE)
            .forEach(example -> text.append("    ").append(example.asText()).append('\n'));
      }
    }
    long exhaustedCount = summary.path("exhausted_radio_count").asLong();
    listCaveats(summary).forEach(caveat -> text.append(caveat).append('\n'));
    String energyResult = exhaustedCount > 0 ? "EXHAUSTED" : "PASSED";
    String result = summary.path("history_complete").asBoolean() ? energyResult : "INCOMPLETE";
    text.append(summary.path("violation_count").asLong() > 0 ? "FAILED" : result);
    text.append(FigureTemplate.fillTemplate(": {violation_count:count} violations", summary));
    return CONTROL_CHARACTER.matcher(text).replaceAll("?");
  }
}
