package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes registers as XLSX files. */
final class TestWorkbooks {
  private TestWorkbooks() {}

  /** Each field of {@code csv} that is all digits becomes a number with {@code format}. */
  static Path writeWorkbook(Path directory, String csv, String format) throws IOException {
    StringBuilder sheet = new StringBuilder("<worksheet><sheetData>");
    int rowNumber = 0;
    for (String line : csv.lines().toList()) {
      sheet.append("<row r='%d'>".formatted(++rowNumber));
      char column = 'A';
      for (String field : line.split(",", -1)) {
        String cell =
            field.matches("\\d+")
                ? "<c r='%c%d' s='1'><v>%s</v></c>"
                : "<c r='%c%d' t='inlineStr'><is><t>%s</t></is></c>";
        sheet.append(cell.formatted(column++, rowNumber, field));
      }
      sheet.append("</row>");
    }
    Path file =
        Files.copy(Path.of("src/test/resources/register.xlsx"), directory.resolve("test.xlsx"));
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Files.writeString(
          archive.getPath("xl/worksheets/sheet2.xml"), sheet + "</sheetData></worksheet>");
      Files.writeString(
          archive.getPath("xl/styles.xml"),
          """
          <styleSheet><numFmts><numFmt numFmtId='164' formatCode='%s'/></numFmts>
          <cellXfs><xf numFmtId='0'/><xf numFmtId='164'/></cellXfs></styleSheet>"""
              .formatted(format));
    }
    return file;
  }
}
