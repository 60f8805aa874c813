package org.vikela.plan.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.dhatim.fastexcel.reader.CellRangeAddress;

/** Reads the merged ranges of an XLSX sheet, which the workbook library does not report. */
final class MergedRanges {
  private MergedRanges() {}

  static List<CellRangeAddress> readRanges(Path file, String sheetId) throws IOException {
    try {
      return SheetXml.readAttributes(
              file, sheetId, xml -> xml.getLocalName().equals("mergeCell"), "ref")
          .stream()
          .map(CellRangeAddress::valueOf)
          .toList();
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
