package org.vikela.scenario.io;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/**
 * A data row. Its accessors throw {@link ScenarioException} with the file, line and column.
 *
 * @param rowIndex the number of non-blank data rows before this one
 */
record CsvRow(Path file, CsvHeader header, CsvRecord fields, int rowIndex) {
  /** About 127 years: sums of times cannot overflow, and a double holds every microsecond. */
  static final long MAX_SECONDS = 4_000_000_000L;

  private static final int MAX_QUOTED_LENGTH = 60;

  /** Streams the non-blank data rows of {@code file}. */
  static void forEachRow(Path file, Table table, Consumer<CsvRow> consumer) {
    try {
      TextFiles.readText(
          file,
          reader -> readRows(file, CsvHeader.readHeader(reader, file, table), reader, consumer));
    } catch (CsvParseException exception) {
      throw new ScenarioException(
          file.toString(), "a field is too large; check for an unclosed quote");
    }
  }

  private static void readRows(
      Path file, CsvHeader header, BufferedReader reader, Consumer<CsvRow> consumer) {
    int rowIndex = 0;
    for (CsvRecord fields :
        CsvReader.builder().fieldSeparator(header.delimiter()).ofCsvRecord(reader)) {
      CsvRow row = new CsvRow(file, header, fields, rowIndex);
      int columnCount = header.columns().size();
      if (!row.isBlankFrom(columnCount)) {
        throw row.createError(
            "%d fields, but the header has %d".formatted(fields.getFieldCount(), columnCount));
      }
      if (!row.isBlankFrom(0)) {
        consumer.accept(row);
        rowIndex++;
      }
    }
  }

  boolean hasValue(String column) {
    return !getOptionalText(column).isEmpty();
  }

  /** Returns the stripped field, which is empty if the column or the field is absent. */
  String getOptionalText(String column) {
    int index = header.columns().indexOf(column);
    String text =
        index < 0 || index >= fields.getFieldCount() ? "" : fields.getField(index).strip();
    if (text.indexOf('\n') >= 0) {
      throw createError(column + " spans several lines; check for an unclosed quote");
    }
    return text;
  }

  String getText(String column) {
    String text = getOptionalText(column);
    if (text.isEmpty()) {
      throw createError(column + " is empty");
    }
    return text;
  }

  /** Returns the element of {@code choices} whose string form the field equals, ignoring case. */
  <T> T getChoice(String column, List<T> choices) {
    String text = getText(column);
    for (T choice : choices) {
      if (text.equalsIgnoreCase(choice.toString())) {
        return choice;
      }
    }
    throw createFieldError(column, "is not one of " + choices);
  }

  double getNumber(String column, long minimum, long maximum) {
    double value;
    try {
      value = Numbers.parseNumber(getText(column), header.delimiter() == ';' ? ',' : '.');
    } catch (NumberFormatException exception) {
      throw createFieldError(column, String.valueOf(exception.getMessage()));
    }
    if (value < minimum || value > maximum) {
      throw createFieldError(column, "is not between " + minimum + " and " + maximum);
    }
    return value;
  }

  long getInteger(String column, long minimum, long maximum) {
    double value = getNumber(column, minimum, maximum);
    if (value != Math.rint(value)) {
      throw createFieldError(column, "is not an integer");
    }
    return (long) value;
  }

  /** Returns a non-negative number of seconds in microseconds. */
  long getMicros(String column) {
    return Micros.fromSeconds(getNumber(column, 0, MAX_SECONDS));
  }

  long getSignedMicros(String column) {
    return Micros.fromSeconds(getNumber(column, -MAX_SECONDS, MAX_SECONDS));
  }

  ScenarioException createFieldError(String column, String problem) {
    String text = getOptionalText(column);
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return createError(column + " '" + quoted + "' " + problem);
  }

  private ScenarioException createError(String problem) {
    return new ScenarioException(
        file, header.lineNumber() + fields.getStartingLineNumber(), problem);
  }

  private boolean isBlankFrom(int firstIndex) {
    for (int index = firstIndex; index < fields.getFieldCount(); index++) {
      if (!fields.getField(index).isBlank()) {
        return false;
      }
    }
    return true;
  }
}
