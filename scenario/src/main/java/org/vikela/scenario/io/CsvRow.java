package org.vikela.scenario.io;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/** A data row. Its accessors throw {@link ScenarioException} with the file, line and column. */
public final class CsvRow {
  /** About 127 years: sums of times cannot overflow, and a double holds every microsecond. */
  static final long MAX_SECONDS = 4_000_000_000L;

  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern FORMULA_ERROR = Pattern.compile("#(N/A|[\\p{Lu}/0]{2,20}[!?])");

  private final CsvFile file;
  private final CsvHeader header;
  private final CsvRecord fields;
  private final int rowIndex;

  CsvRow(CsvFile file, CsvHeader header, CsvRecord fields, int rowIndex) {
    this.file = file;
    this.header = header;
    this.fields = fields;
    this.rowIndex = rowIndex;
  }

  /** Returns the number of non-blank data rows before this one. */
  public int getRowIndex() {
    return rowIndex;
  }

  public boolean hasColumn(String column) {
    return header.columns().contains(column);
  }

  /** Returns the named columns of the header that {@code schema} lacks. */
  public List<String> listUnknownColumns(CsvSchema schema) {
    return header.columns().stream()
        .filter(column -> !column.isEmpty() && !schema.getAllColumns().contains(column))
        .toList();
  }

  public boolean hasValue(String column) {
    return !getOptionalText(column).isEmpty();
  }

  /** Returns the stripped field, which is empty if the column or the field is absent. */
  public String getOptionalText(String column) {
    int index = header.columns().indexOf(column);
    String text =
        index < 0 || index >= fields.getFieldCount() ? "" : fields.getField(index).strip();
    if (isFailedFormula(text)) {
      throw createError("%s '%s' is a failed formula".formatted(column, text));
    }
    return text;
  }

  /** Rejects a row that may be truncated, where a blank {@code column} would remove a value. */
  public void requireField(String column) {
    if (header.columns().indexOf(column) >= fields.getFieldCount()) {
      throw createError(
          "the row ends before the column " + column + "; add its cell, even if blank");
    }
  }

  public String getText(String column) {
    String text = getOptionalText(column);
    if (text.isEmpty()) {
      throw createError(column + " is empty");
    }
    return text;
  }

  String getName(String column, int maxLength) {
    String text = getText(column);
    if (text.length() > maxLength) {
      throw createFieldError(column, "has more than " + maxLength + " characters");
    }
    return text;
  }

  /** Returns the element of {@code choices} whose string form the field equals, ignoring case. */
  public <T> T getChoice(String column, List<T> choices) {
    String text = getText(column);
    for (T choice : choices) {
      if (text.equalsIgnoreCase(choice.toString())) {
        return choice;
      }
    }
    throw createFieldError(column, "is not one of " + choices);
  }

  public double getNumber(String column, long minimum, long maximum) {
    return parseNumber(column, minimum, maximum, file::findDecimalMark);
  }

  private double parseNumber(
      String column, long minimum, long maximum, Supplier<Optional<Character>> decimalMark) {
    double value;
    try {
      value = Numbers.parseNumber(getText(column), header.delimiter(), decimalMark);
    } catch (NumberFormatException exception) {
      throw createFieldError(column, String.valueOf(exception.getMessage()));
    }
    if (value < minimum || value > maximum) {
      throw createFieldError(column, "is not between " + minimum + " and " + maximum);
    }
    return value;
  }

  public long getInteger(String column, long minimum, long maximum) {
    // In an integer column, the mark in a value like 1,500 or 1.500 can only group thousands.
    double value =
        parseNumber(
            column, minimum, maximum, () -> Optional.of(getText(column).contains(",") ? '.' : ','));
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

  public ScenarioException createFieldError(String column, String problem) {
    String text = getOptionalText(column);
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return createError(column + " '" + quoted + "' " + problem);
  }

  public ScenarioException createError(String problem) {
    return new ScenarioException(
        file.getPath(), header.lineNumber() + fields.getStartingLineNumber(), problem);
  }

  /** A failed formula in an ignored column, such as an uncalculated total, is no value. */
  boolean isBlank(CsvSchema schema) {
    List<String> columns = header.columns();
    for (int index = 0; index < Math.min(columns.size(), fields.getFieldCount()); index++) {
      String text = fields.getField(index).strip();
      if (!text.isEmpty()
          && (!isFailedFormula(text) || schema.getAllColumns().contains(columns.get(index)))) {
        return false;
      }
    }
    return isBlankFrom(columns.size());
  }

  private static boolean isFailedFormula(String text) {
    return text.startsWith("#") && FORMULA_ERROR.matcher(text).matches();
  }

  /** Rejects rows whose fields may be misaligned or may have absorbed the following rows. */
  void validateShape() {
    for (int index = 0; index < fields.getFieldCount(); index++) {
      if (fields.getField(index).indexOf('\n') >= 0) {
        throw createError("field " + (index + 1) + " has a line break or an unclosed quote");
      }
    }
    int columnCount = header.columns().size();
    if (!isBlankFrom(columnCount)) {
      throw createError(fields.getFieldCount() + " fields, but the header has " + columnCount);
    }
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
