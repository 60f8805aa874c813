package org.vikela.scenario.io;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.ScenarioException;

/** The columns of a CSV file, each list comma-separated. Other columns of a file are ignored. */
public record CsvSchema(String requiredColumns, String optionalColumns) {
  /**
   * Streams the non-blank data rows of {@code file}. Bad input throws {@link ScenarioException}.
   */
  public void forEachRow(Path file, Consumer<CsvRow> consumer) {
    try {
      TextFiles.readText(file, reader -> readRows(file, reader, consumer));
    } catch (CsvParseException exception) {
      throw new ScenarioException(
          file.toString(), "a row is too large; check for an unclosed quote");
    }
  }

  List<String> getRequiredColumns() {
    return List.of(requiredColumns.split(","));
  }

  List<String> getAllColumns() {
    return List.of((requiredColumns + "," + optionalColumns).split(","));
  }

  private void readRows(Path file, BufferedReader reader, Consumer<CsvRow> consumer)
      throws IOException {
    CsvHeader header = CsvHeader.readHeader(reader, file, this);
    int rowIndex = 0;
    for (CsvRecord fields :
        CsvReader.builder().fieldSeparator(header.delimiter()).ofCsvRecord(reader)) {
      CsvRow row = new CsvRow(file, header, fields, rowIndex);
      if (!row.isBlank()) {
        row.validateShape();
        consumer.accept(row);
        rowIndex++;
      }
    }
  }
}
