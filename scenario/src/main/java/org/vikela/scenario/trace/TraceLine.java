package org.vikela.scenario.trace;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/** A non-blank line, split at commas, semicolons or white space. */
record TraceLine(Path file, long lineNumber, List<String> fields) {
  private static final Pattern DELIMITER = Pattern.compile("[,;]\\s*+|\\s++(?:[,;]\\s*+)?");
  private static final Pattern SECONDS = Pattern.compile("\\d++(\\.\\d*+)?([eE][-+]?\\d++)?");

  /** Excludes the characters that start a spreadsheet formula. */
  private static final Pattern DEVICE_ID = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.:-]*+");

  /** Unix time in 2096. A larger value is probably in milliseconds. */
  private static final double MAX_SECONDS = 4e9;

  static TraceLine splitLine(Path file, long lineNumber, String text) {
    return new TraceLine(
        file, lineNumber, List.of(DELIMITER.split(text.replace("\"", "").strip(), -1)));
  }

  boolean isTime(int index) {
    return index < fields.size() && SECONDS.matcher(fields.get(index)).matches();
  }

  boolean hasKeyword(int index, String keyword) {
    return index < fields.size() && fields.get(index).equalsIgnoreCase(keyword);
  }

  /** Returns whether no field is a number. */
  boolean isHeader() {
    return IntStream.range(0, fields.size()).noneMatch(this::isTime);
  }

  /** Returns the index of the first field that is one of the lower-case {@code names}, or -1. */
  int findColumn(Set<String> names) {
    return IntStream.range(0, fields.size())
        .filter(index -> names.contains(fields.get(index).toLowerCase(Locale.ROOT)))
        .findFirst()
        .orElse(-1);
  }

  long getMicros(int index) {
    String text = getField(index);
    if (!isTime(index) || Double.parseDouble(text) > MAX_SECONDS) {
      throw createFieldError(index, "is not a time in seconds from 0 to " + (long) MAX_SECONDS);
    }
    return Micros.fromSeconds(Double.parseDouble(text));
  }

  String getDeviceId(int index) {
    if (!DEVICE_ID.matcher(getField(index)).matches()) {
      throw createFieldError(index, "is not a device id of letters, digits and _.:-");
    }
    return getField(index);
  }

  ScenarioException createFieldError(int index, String problem) {
    return new ScenarioException(
        file, lineNumber, "column %d '%.60s' %s".formatted(index + 1, getField(index), problem));
  }

  private String getField(int index) {
    if (index >= fields.size()) {
      throw new ScenarioException(file, lineNumber, "column " + (index + 1) + " is missing");
    }
    return fields.get(index);
  }
}
