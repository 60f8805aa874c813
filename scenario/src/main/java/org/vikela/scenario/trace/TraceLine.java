package org.vikela.scenario.trace;

import de.siegmar.fastcsv.reader.CsvReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.Numbers;

/** A non-blank line, split at white space and at its semicolons, or else its tabs or commas. */
record TraceLine(Path file, long lineNumber, char delimiter, List<String> fields) {
  private static final Pattern WHITE_SPACE = Pattern.compile("\\s++");
  private static final Pattern SECONDS = Pattern.compile("\\d[\\d.,\\h]*+([eE][-+]?\\d++)?");

  /** Excludes the characters that start a spreadsheet formula. */
  private static final Pattern DEVICE_ID = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.:-]*+");

  /** Unix time in 2096. A larger value is probably in milliseconds. */
  private static final double MAX_SECONDS = 4e9;

  static TraceLine splitLine(Path file, long lineNumber, String text) {
    char delimiter = chooseDelimiter(text);
    Stream<String> cells =
        delimiter == ' '
            ? Stream.of(text)
            : CsvReader.builder().fieldSeparator(delimiter).ofCsvRecord(text).stream()
                .flatMap(record -> record.getFields().stream());
    return new TraceLine(
        file,
        lineNumber,
        delimiter,
        cells.flatMap(cell -> WHITE_SPACE.splitAsStream(cell.replace("\"", "").strip())).toList());
  }

  /** Between semicolons or tabs, a comma is part of a number. */
  private static char chooseDelimiter(String text) {
    if (text.contains(";")) {
      return ';';
    }
    return text.contains(text.strip().contains("\t") ? ",\t" : ",") ? ',' : ' ';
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
    double seconds;
    try {
      seconds = isTime(index) ? Numbers.parseNumber(text, delimiter) : -1;
    } catch (NumberFormatException exception) {
      throw createFieldError(index, String.valueOf(exception.getMessage()));
    }
    if (seconds < 0 || seconds > MAX_SECONDS) {
      throw createFieldError(index, "is not a time in seconds from 0 to " + (long) MAX_SECONDS);
    }
    return Micros.fromSeconds(seconds);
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
