package org.vikela.plan.input;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.zip.ZipFile;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.CellType;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;
import org.vikela.scenario.ScenarioException;

/** Converts the sheets of an XLSX file to CSV text, so that one parser reads both formats. */
public final class Workbooks {
  /** The text of a formula with no stored result, which the parser rejects as a failed one. */
  private static final String UNCALCULATED_FORMULA = "#UNCALCULATED!";

  private Workbooks() {}

  /** Returns the text of each visible sheet by name. Line n of a text is row n of its sheet. */
  public static Map<String, String> convertSheets(Path file) {
    return convertSheets(file, NumberFormats::formatValue);
  }

  private static Map<String, String> convertSheets(
      Path file, BiFunction<String, @Nullable String, String> numberFormatter) {
    Map<String, String> texts = new LinkedHashMap<>();
    try (ReadableWorkbook workbook =
        new ReadableWorkbook(file.toFile(), new ReadingOptions(hasStyles(file), false))) {
      for (Sheet sheet : workbook.getSheets().filter(Workbooks::isVisible).toList()) {
        texts.put(
            sheet.getName(),
            convertRows(
                sheet.read(),
                MergedRanges.readRanges(file, sheet.getId()),
                FormulaResults.readSheet(file, sheet.getId()),
                numberFormatter));
      }
    } catch (IOException | ExcelReaderException e) {
      throw new ScenarioException(
          file.toString(),
          "cannot be read; save it as XLSX with no password (" + e.getMessage() + ")");
    }
    return texts;
  }

  /** As {@link #convertSheets(Path)}, for a workbook whose numbers are identifiers. */
  public static Map<String, String> convertIdentifierSheets(Path file) {
    return convertSheets(file, NumberFormats::formatIdentifier);
  }

  private static boolean isVisible(Sheet sheet) {
    return sheet.getVisibility() == SheetVisibility.VISIBLE;
  }

  private static String convertRows(
      List<Row> rows,
      List<CellRangeAddress> mergedRanges,
      FormulaResults formulas,
      BiFunction<String, @Nullable String, String> numberFormatter)
      throws IOException {
    int columnCount =
        rows.stream()
                .flatMap(Row::stream)
                .filter(cell -> !formatCell(cell, formulas, numberFormatter).isEmpty())
                .mapToInt(Cell::getColumnIndex)
                .max()
                .orElse(0)
            + 1;
    NavigableMap<Integer, String[]> cellsByRow = new TreeMap<>();
    for (Row row : rows) {
      String[] cells = new String[columnCount];
      Arrays.setAll(
          cells,
          column ->
              formatCell(row.getOptionalCell(column).orElse(null), formulas, numberFormatter));
      cellsByRow.put(row.getRowNum() - 1, cells);
    }
    mergedRanges.forEach(range -> fillRange(cellsByRow, range));
    StringWriter text = new StringWriter();
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      for (int index = 0; cellsByRow.ceilingKey(index) != null; index++) {
        writer.writeRecord(cellsByRow.getOrDefault(index, new String[] {""}));
      }
    }
    return text.toString();
  }

  /**
   * Skips a row with no value outside {@code range}, such as a title or a tall row's lower part,
   * and a further column with no heading above it.
   */
  private static void fillRange(
      NavigableMap<Integer, String[]> cellsByRow, CellRangeAddress range) {
    String[] firstRow = cellsByRow.get(range.getFirstRow());
    if (firstRow == null) {
      return;
    }
    Collection<String[]> rowsAbove = cellsByRow.headMap(range.getFirstRow()).values();
    int[] columns =
        IntStream.range(0, firstRow.length)
            .filter(range::containsColumn)
            .filter(
                column ->
                    column == range.getFirstColumn()
                        || rowsAbove.stream().anyMatch(cells -> !cells[column].isBlank()))
            .toArray();
    for (String[] cells : cellsByRow.subMap(range.getFirstRow(), range.getLastRow() + 1).values()) {
      if (IntStream.range(0, cells.length)
          .anyMatch(column -> !range.containsColumn(column) && !cells[column].isBlank())) {
        for (int column : columns) {
          cells[column] = firstRow[range.getFirstColumn()];
        }
      }
    }
  }

  /** The library fails if it is to read formats from a workbook without this optional part. */
  private static boolean hasStyles(Path file) throws IOException {
    try (ZipFile archive = new ZipFile(file.toFile())) {
      return archive.stream().anyMatch(entry -> entry.getName().endsWith("styles.xml"));
    }
  }

  private static String formatCell(
      @Nullable Cell cell,
      FormulaResults formulas,
      BiFunction<String, @Nullable String, String> numberFormatter) {
    if (cell == null) {
      return "";
    }
    if (cell.getType() == CellType.ERROR) {
      return cell.getRawValue();
    }
    if (cell.getType() == CellType.FORMULA && formulas.lacksResult(cell)) {
      return UNCALCULATED_FORMULA;
    }
    return cell.getValue() instanceof BigDecimal number
        ? numberFormatter.apply(
            number.stripTrailingZeros().toPlainString(), cell.getDataFormatString())
        : cell.getText().replaceAll("\\R", " ");
  }
}
