package org.vikela.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats the answer of {@code GET /v1/fleet} as tables, in its order: the worst first. */
final class FleetFormat {
  private static final int MAX_DEVICE_COUNT = 30;
  private static final String UNKNOWN = "-";

  /** The releases before 0.5.0, which a session cannot tell from it. */
  private static final Pattern UNSUPPORTED_VERSION = Pattern.compile("0\\.[0-4]\\.");

  private static final Map<String, String> STATE_TEXTS =
      Map.of(
          "silent",
          "SILENT: check the handset",
          "never_heard",
          "never heard of",
          "cut_off",
          "CUT OFF: check the route",
          "low_battery",
          "battery low",
          "reporting",
          "reporting");

  private FleetFormat() {}

  static String formatFleet(JsonNode fleet, boolean listsAll) {
    JsonNode selected =
        fleet
            .path("assignments")
            .valueStream()
            .filter(item -> item.path("selected").asBoolean())
            .findFirst()
            .orElse(null);
    List<JsonNode> devices =
        fleet
            .path("devices")
            .valueStream()
            .filter(device -> selected == null || device.has("received"))
            .sorted(
                Comparator.comparingInt(FleetFormat::rankDevice)
                    .thenComparing(device -> !device.has("outage_s")))
            .toList();
    Stream<JsonNode> listed = devices.stream().limit(listsAll ? devices.size() : MAX_DEVICE_COUNT);
    StringJoiner text = new StringJoiner("\n\n");
    if (selected != null) {
      text.add(formatAssignments(Stream.of(selected)))
          .add(
              formatTable(
                  selected.path("villages").valueStream(),
                  row ->
                      List.of(
                          row.path("village").asText(),
                          formatShare(row, "received_count"),
                          formatShare(row, "opened_count")),
                  "VILLAGE",
                  "HAVE IT",
                  "OPENED"))
          .add(
              formatTable(
                  listed,
                  FleetFormat::formatHolder,
                  "ID",
                  "NAME",
                  "VILLAGE",
                  "HAS IT",
                  "LAST HEARD"));
    } else {
      text.add(formatSummary(fleet))
          .add(
              formatTable(
                  fleet.path("villages").valueStream(),
                  FleetFormat::formatVillage,
                  "VILLAGE",
                  "STATE",
                  "LAST HEARD",
                  "DEVICES",
                  "SILENT",
                  "NEVER HEARD",
                  "REPORT DELAY",
                  "RECEIPT DELAY",
                  "BACKLOG"))
          .add(
              formatTable(
                  listed,
                  FleetFormat::formatDevice,
                  "ID",
                  "NAME",
                  "VILLAGE",
                  "STATE",
                  "LAST HEARD",
                  "BATTERY",
                  "VERSION",
                  "BACKLOG"));
    }
    if (!listsAll && devices.size() > MAX_DEVICE_COUNT) {
      text.add(
          "Devices not listed: "
              + (devices.size() - MAX_DEVICE_COUNT)
              + "; use --all or --village.");
    }
    if (selected == null && !fleet.path("assignments").isEmpty()) {
      text.add(formatAssignments(fleet.path("assignments").valueStream()));
    }
    return text.toString();
  }

  /** Uses only the reported versions, so it also works before headquarters is upgraded. */
  private static String formatOutdatedDevices(JsonNode devices) {
    List<String> deviceIds =
        devices
            .valueStream()
            .filter(
                device -> UNSUPPORTED_VERSION.matcher(device.path("version").asText()).lookingAt())
            .map(device -> device.path("device_id").asText())
            .toList();
    return deviceIds.isEmpty()
        ? ""
        : "\nTOO OLD to exchange notes safely with this release; install 0.5.0 first on: "
            + String.join(", ", deviceIds);
  }

  /** The villages' table already shows the devices that are cut off. */
  private static int rankDevice(JsonNode device) {
    return device.has("received")
        ? device.path("received").asInt() + device.path("opened").asInt()
        : List.of("silent", "never_heard", "low_battery", "cut_off", "reporting")
            .indexOf(device.path("state").asText());
  }

  private static String formatSummary(JsonNode fleet) {
    JsonNode devices = fleet.path("devices");
    return "Villages cut off: %d of %d. Handsets silent while their village reports: %d of %d. Never heard of: %d."
            .formatted(
                countState(fleet.path("villages"), "cut_off"),
                fleet.path("villages").size(),
                countState(devices, "silent"),
                devices.size(),
                countState(devices, "never_heard"))
        + formatOutdatedDevices(devices);
  }

  private static long countState(JsonNode rows, String state) {
    return rows.valueStream().filter(row -> row.path("state").asText().equals(state)).count();
  }

  private static List<String> formatVillage(JsonNode village) {
    return List.of(
        village.path("village").asText(),
        formatState(village),
        formatAge(village),
        village.path("device_count").asText(),
        village.at("/state_counts/silent").asText(),
        village.at("/state_counts/never_heard").asText(),
        formatDuration(village.path("report_delay_s")),
        formatDuration(village.path("receipt_delay_s")),
        formatBacklog(village));
  }

  private static List<String> formatDevice(JsonNode device) {
    String battery =
        device.has("battery_percent") ? device.path("battery_percent").asText() + "%" : "mains";
    return List.of(
        device.path("device_id").asText(),
        device.path("name").asText(),
        device.path("village").asText(),
        formatState(device),
        formatAge(device),
        device.has("heard_age_s") ? battery : UNKNOWN,
        device.path("version").asText(UNKNOWN),
        formatBacklog(device));
  }

  private static List<String> formatHolder(JsonNode device) {
    String held = device.path("opened").asBoolean(true) ? "yes" : "not opened";
    return List.of(
        device.path("device_id").asText(),
        device.path("name").asText(),
        device.path("village").asText(),
        device.path("received").asBoolean() ? held : "not confirmed",
        formatAge(device));
  }

  private static String formatAssignments(Stream<JsonNode> items) {
    return formatTable(
        items,
        item ->
            List.of(
                item.path("id").asText(),
                item.path("kind").asText(),
                formatShare(item, "received_count"),
                formatShare(item, "opened_count"),
                item.path("label").asText()),
        "ASSIGNMENT",
        "KIND",
        "HAVE IT",
        "OPENED",
        "NAME");
  }

  private static String formatShare(JsonNode row, String field) {
    return row.has(field)
        ? row.path(field).asText() + " of " + row.path("device_count").asText()
        : UNKNOWN;
  }

  private static String formatState(JsonNode row) {
    String state = row.path("state").asText();
    return STATE_TEXTS.getOrDefault(state, state)
        + (row.has("outage_s") ? "; did not run for " + formatDuration(row.path("outage_s")) : "");
  }

  private static String formatAge(JsonNode row) {
    String suffix = row.path("heard_age_uncertain").asBoolean() ? " ago or more" : " ago";
    return row.has("heard_age_s") ? formatDuration(row.path("heard_age_s")) + suffix : UNKNOWN;
  }

  private static String formatBacklog(JsonNode row) {
    long failedCount = row.path("urgent_failed_count").asLong();
    long unseenCount = row.path("urgent_unseen_count").asLong();
    return formatPending(row)
        + (failedCount == 0 ? "" : "; " + failedCount + " urgent FAILED")
        + (unseenCount == 0 ? "" : "; " + unseenCount + " urgent NOT SEEN");
  }

  private static String formatPending(JsonNode row) {
    if (!row.has("oldest_pending_s")) {
      return row.has("heard_age_s") ? "0" : UNKNOWN;
    }
    return "%d (%d urgent), oldest %s"
        .formatted(
            row.path("pending_count").asLong(),
            row.path("urgent_pending_count").asLong(),
            formatDuration(row.path("oldest_pending_s")));
  }

  private static String formatDuration(JsonNode seconds) {
    return seconds.isMissingNode() ? UNKNOWN : Terminal.formatSeconds(seconds);
  }

  private static String formatTable(
      Stream<JsonNode> rows, Function<JsonNode, List<String>> formatter, String... columns) {
    return Terminal.formatTable(
        Stream.concat(Stream.of(List.of(columns)), rows.map(formatter)).toList());
  }
}
