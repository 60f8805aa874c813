package org.vikela.scenario.io;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.scenario.ScenarioException;

/** One CSV file while it is being read. Not thread-safe. */
final class CsvFile {
  private static final int SAMPLE_ROW_COUNT = 1_000;

  /** The name of a numeric column ends with its unit, or is a coordinate. */
  private static final Pattern NUMERIC_COLUMN =
      Pattern.compile(".*_(s|bytes|ppm)|km|latitude|longitude");

  private final Path path;
  private final @Nullable String text;
  private final CsvSchema schema;
  private @Nullable Set<Character> decimalMarks;

  CsvFile(Path path, @Nullable String text, CsvSchema schema) {
    this.path = path;
    this.text = text;
    this.schema = schema;
  }

  Path getPath() {
    return path;
  }

  void readRows(int maxRowCount, Consumer<CsvRow> consumer) {
    try {
      if (text == null) {
        TextFiles.readText(path, reader -> parseRows(reader, maxRowCount, consumer));
      } else {
        parseRows(new BufferedReader(new StringReader(text)), maxRowCount, consumer);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (CsvParseException exception) {
      throw new ScenarioException(
          path.toString(), "a row is too large; check for an unclosed quote");
    }
  }

  /** Returns the decimal mark of the first rows' unambiguous numbers, if they have exactly one. */
  Optional<Character> findDecimalMark() {
    if (decimalMarks == null) {
      Set<Character> marks = new TreeSet<>();
      readRows(SAMPLE_ROW_COUNT, row -> collectDecimalMarks(row, marks));
      decimalMarks = marks;
    }
    return decimalMarks.size() == 1 ? decimalMarks.stream().findFirst() : Optional.empty();
  }

  private void collectDecimalMarks(CsvRow row, Set<Character> marks) {
    for (String column : schema.getAllColumns()) {
      if (NUMERIC_COLUMN.matcher(column).matches()) {
        Numbers.inferDecimalMark(row.getOptionalText(column)).ifPresent(marks::add);
      }
    }
  }

  private void parseRows(BufferedReader reader, int maxRowCount, Consumer<CsvRow> consumer)
      throws IOException {
    CsvHeader header = CsvHeader.readHeader(reader, path, schema);
    int rowIndex = 0;
    for (CsvRecord fields :
        CsvReader.builder().fieldSeparator(header.delimiter()).ofCsvRecord(reader)) {
      if (rowIndex == maxRowCount) {
        return;
      }
      CsvRow row = new CsvRow(this, header, fields, rowIndex);
      if (!row.isBlank(schema)) {
        consumer.accept(row);
        rowIndex++;
      }
    }
  }
}
