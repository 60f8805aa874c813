package org.vikela.plan.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkbooksTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "<c r='B1'><f>A1</f><v/></c> | id,#UNCALCULATED!",
        "<c r='B1'><f>A1</f></c> | id,#UNCALCULATED!",
        "<c r='B1' t='str'><f>A1</f></c> | id,#UNCALCULATED!",
        "<c r='B1'><f>A1</f><v>0</v></c> | id,#UNCALCULATED!",
        "<c r='B1'><v>0</v></c> | id,0",
        "<c r='B1' t='str'><f>A2</f><v/></c> | id,#UNCALCULATED!",
        "<c r='B1'><f>A1</f><v>0.0</v></c> | id,#UNCALCULATED!",
        "<c r='B1' t='str'><f>A1</f><v>id</v></c> | id,id"
      })
  void formulaWithNoStoredResultIsAFailedFormula(String cell, String expected) throws IOException {
    assertThat(convertSheet("General", List.of(), "id," + cell)).containsExactly(expected);
  }

  @Test
  void zeroAndEmptyTextAreResultsOnceTheWorkbookIsCalculated() throws IOException {
    convertSheet(
        "General",
        List.of(),
        "id,<c r='B1'><f>A2</f><v>0</v></c>,<c r='C1' t='str'><f>A2</f><v/></c>");
    Path file = directory.resolve("test.xlsx");
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Path part = archive.getPath("xl/workbook.xml");
      Files.writeString(part, Files.readString(part).replace("fullCalcOnLoad=\"1\"", ""));
    }

    assertThat(Workbooks.convertSheets(file).values().iterator().next().lines())
        .containsExactly("id,0");
  }

  @Test
  void mergedCellAppliesToEachRowAndColumnThatItCovers() throws IOException {
    assertThat(convertSheet("General", List.of("B2:C3"), "id,a,b", "grace,ward", "joy", "amina,,"))
        .containsExactly("id,a,b", "grace,ward,ward", "joy,ward,ward", "amina,,");
  }

  @Test
  void mergedTitleAndTallHeaderAreNotRepeated() throws IOException {
    assertThat(
            convertSheet(
                "General", List.of("A1:B1", "A2:A3", "B2:B3"), "Title", "id,name", ",", "a,b"))
        .containsExactly("Title,", "id,name", ",", "a,b");
  }

  @Test
  void mergeAddsNoColumnWithoutAHeading() throws IOException {
    assertThat(convertSheet("General", List.of("A1:XFD1", "B2:C2"), "Title", "id,name,,village"))
        .containsExactly("Title,,,", "id,name,,village");
  }

  @Test
  void stylesAreOptional() throws IOException {
    List<String> expected = convertSheet("General", List.of(), "id", "7");
    Path file = directory.resolve("test.xlsx");
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Files.delete(archive.getPath("xl/styles.xml"));
      for (String name : List.of("[Content_Types].xml", "xl/_rels/workbook.xml.rels")) {
        Path part = archive.getPath(name);
        Files.writeString(part, Files.readString(part).replaceAll("<[^<>]*styles[^<>]*>", ""));
      }
    }

    assertThat(Workbooks.convertSheets(file).values().iterator().next().lines())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "000, 7, 007",
    "000, 1234, 1234",
    "&quot;CHW0&quot;00, 7, CHW007",
    "00\\-00, 107, 01-07",
    "0, 7.5, 7.5",
    "0&quot; km&quot;, 7, 7",
    "&quot;$&quot;#, 7, 7",
    "0.00, 7, 7"
  })
  void identifierFormatIsApplied(String format, String value, String expected) throws IOException {
    assertThat(convertSheet(format, List.of(), value)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "&quot;CHW-&quot;#, 7, CHW-7",
    "&quot;CHW-&quot;General, 17, CHW-17",
    "&quot;CHW&quot;#000, 7, CHW007",
    "000&quot;K&quot;, 7, 007K",
    "000_), 7, 007",
    "000;@, 7, 007",
    "[Red]##\\-00, 107, 1-07",
    "General, 70, 70",
    "@, 7, 7",
    "0.00, 7, 7",
    "yyyy\\-mm, 7, 7"
  })
  void identifierIsReadAsShown(String format, String value, String expected) throws IOException {
    convertSheet(format, List.of(), value);

    assertThat(
            Workbooks.convertIdentifierSheets(directory.resolve("test.xlsx"))
                .values()
                .iterator()
                .next()
                .lines())
        .containsExactly(expected);
  }

  /** Replaces the first sheet of the example workbook, whose numbers then have {@code format}. */
  private List<String> convertSheet(String format, List<String> mergedRanges, String... rows)
      throws IOException {
    StringBuilder sheet = new StringBuilder("<worksheet><sheetData>");
    for (int rowNumber = 1; rowNumber <= rows.length; rowNumber++) {
      sheet.append("<row r='%s'>".formatted(rowNumber));
      char column = 'A';
      for (String value : rows[rowNumber - 1].split(",")) {
        String cell =
            value.matches("[\\d.]+")
                ? "<c r='%s%s' s='0'><v>%s</v></c>"
                : "<c r='%s%s' t='inlineStr'><is><t>%s</t></is></c>";
        sheet.append(value.startsWith("<c ") ? value : cell.formatted(column++, rowNumber, value));
      }
      sheet.append("</row>");
    }
    sheet.append("</sheetData><mergeCells>");
    mergedRanges.forEach(range -> sheet.append("<mergeCell ref='%s'/>".formatted(range)));
    Path file = Files.copy(Path.of("../examples/programme.xlsx"), directory.resolve("test.xlsx"));
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Files.writeString(
          archive.getPath("xl/worksheets/sheet1.xml"), sheet + "</mergeCells></worksheet>");
      Files.writeString(
          archive.getPath("xl/styles.xml"),
          "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='%s'/></numFmts><cellXfs><xf numFmtId='164'/></cellXfs></styleSheet>"
              .formatted(format));
    }
    return Workbooks.convertSheets(file).values().iterator().next().lines().toList();
  }
}
