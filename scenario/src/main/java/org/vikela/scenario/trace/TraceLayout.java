package org.vikela.scenario.trace;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The format of a trace and the zero-based columns of a SocioPatterns row, which a header may
 * reorder.
 */
record TraceLayout(
    TraceFormat format, int timeColumn, int firstDeviceColumn, int secondDeviceColumn) {
  private static final Set<String> TIME_NAMES = Set.of("t", "time", "timestamp", "contact_time");
  private static final Set<String> FIRST_DEVICE_NAMES = Set.of("i", "id1", "node_a", "user_a");
  private static final Set<String> SECOND_DEVICE_NAMES = Set.of("j", "id2", "node_b", "user_b");

  /**
   * Derives the layout from the first lines of a file, and its format too if {@code format} is
   * null.
   */
  static TraceLayout fromSample(List<TraceLine> lines, @Nullable TraceFormat format) {
    for (TraceLine header : lines.stream().takeWhile(TraceLine::isHeader).toList()) {
      int timeColumn = header.findColumn(TIME_NAMES);
      int firstColumn = header.findColumn(FIRST_DEVICE_NAMES);
      int secondColumn = header.findColumn(SECOND_DEVICE_NAMES);
      if (timeColumn >= 0 && firstColumn >= 0 && secondColumn >= 0) {
        return new TraceLayout(
            Objects.requireNonNullElse(format, TraceFormat.SOCIOPATTERNS),
            timeColumn,
            firstColumn,
            secondColumn);
      }
    }
    return new TraceLayout(
        format == null
            ? inferFormat(lines.stream().dropWhile(TraceLine::isHeader).toList())
            : format,
        0,
        1,
        2);
  }

  private static TraceFormat inferFormat(List<TraceLine> rows) {
    if (rows.stream().anyMatch(row -> row.hasKeyword(1, "CONN"))) {
      return TraceFormat.ONE;
    }
    List<TraceLine> intervals =
        rows.stream().filter(row -> row.isTime(2) && row.isTime(3)).toList();
    // A column of times has more distinct values than a column of ids.
    boolean startsWithTime = countDistinctValues(intervals, 0) > countDistinctValues(intervals, 2);
    for (TraceLine row : intervals) {
      if (startsWithTime || row.getMicros(3) < row.getMicros(2)) {
        throw row.createFieldError(
            3, "is a Haggle end time or an extra SocioPatterns column; pass --format");
      }
    }
    return intervals.isEmpty() ? TraceFormat.SOCIOPATTERNS : TraceFormat.HAGGLE;
  }

  private static long countDistinctValues(List<TraceLine> rows, int column) {
    return rows.stream().map(row -> row.fields().get(column)).distinct().count();
  }
}
