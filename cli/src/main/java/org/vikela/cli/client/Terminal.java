package org.vikela.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats values for a person at a terminal. */
public final class Terminal {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");
  private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB");
  private static final int UNIT_FACTOR = 1000;

  private Terminal() {}

  /** Replaces control characters, so that other people's text cannot command the terminal. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER.matcher(text.replace("\r\n", "\n")).replaceAll("?");
  }

  public static String formatRoster(JsonNode roster) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "NAME", "VILLAGE", "STATE"));
    for (JsonNode device : roster.path("devices")) {

      rows.add(
          List.of(
              device.path("device_id").asText(),
              device.path("name").asText(),
              device.path("village").asText()
                  + (device.has("district") ? ", " + device.path("district").asText() : ""),
              formatState(device)));
    }
    return formatTable(rows);
  }

  /**
   * Returns a paragraph to append to other output, or nothing if there are no {@code conflicts}.
   */
  public static String formatConflicts(JsonNode conflicts) {
    return conflicts.isEmpty()
        ? ""
        : conflicts
            .valueStream()
            .map(conflict -> escapeControls(conflict.path("message").asText()))
            .collect(Collectors.joining("\n", "\n\nThe roster has CONFLICTS:\n", ""));
  }

  private static String formatState(JsonNode entry) {
    if (entry.path("revoked").asBoolean()) {
      return entry.path("retired").asBoolean() ? "retired" : "revoked";
    } else if (!entry.has("members")) {
      return entry.path("publisher").asBoolean() ? "publisher" : "enrolled";
    }
    JsonNode aliases = entry.path("aliases");
    return "facility of "
        + joinIds(entry.path("members"))
        + (aliases.isEmpty() ? "" : "; also addressed as " + joinIds(aliases));
  }

  private static String joinIds(JsonNode ids) {
    return ids.isEmpty()
        ? "no device"
        : ids.valueStream().map(JsonNode::asText).sorted().collect(Collectors.joining(", "));
  }

  /** Returns {@code rows} as lines with aligned columns. */
  public static String formatTable(List<List<String>> rows) {
    int[] widths = new int[rows.get(0).size()];
    rows.forEach(
        row -> Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length())));
    return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
  }

  public static String formatBytes(JsonNode byteCount) {
    double value = byteCount.asDouble();
    int unitIndex = 0;
    while (value >= UNIT_FACTOR && unitIndex < BYTE_UNITS.size() - 1) {
      value /= UNIT_FACTOR;
      unitIndex++;
    }
    return String.format(
        Locale.ROOT, unitIndex == 0 ? "%.0f %s" : "%.1f %s", value, BYTE_UNITS.get(unitIndex));
  }

  public static String formatSeconds(JsonNode seconds) {
    Duration duration = Duration.ofSeconds(seconds.asLong());
    if (duration.toDays() > 1) {
      return duration.toDays() + " d " + duration.toHoursPart() + " h";
    } else if (duration.toHours() > 1) {
      return duration.toHours() + " h";
    }
    return duration.toMinutes() > 1 ? duration.toMinutes() + " min" : duration.toSeconds() + " s";
  }

  private static String formatRow(List<String> row, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      line.append(row.get(column).replace('\n', ' '))
          .append(" ".repeat(widths[column] - row.get(column).length() + 2));
    }
    return line.toString().stripTrailing();
  }
}
