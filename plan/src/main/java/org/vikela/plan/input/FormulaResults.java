package org.vikela.plan.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.dhatim.fastexcel.reader.Cell;

/**
 * Tells which formulas of an XLSX sheet have no calculated result.
 *
 * @param textAddresses the formulas whose result is text, which may be empty
 * @param needsCalculation set by a library that cannot calculate, and stores 0 or nothing as each
 *     result
 */
record FormulaResults(Set<String> textAddresses, boolean needsCalculation) {
  static FormulaResults readSheet(Path file, String sheetId) throws IOException {
    return new FormulaResults(
        Set.copyOf(
            SheetXml.readAttributes(
                file, sheetId, xml -> "str".equals(xml.getAttributeValue(null, "t")), "r")),
        SheetXml.readAttributes(
                file, null, xml -> xml.getLocalName().equals("calcPr"), "fullCalcOnLoad")
            .stream()
            .anyMatch(Set.of("1", "true")::contains));
  }

  boolean lacksResult(Cell formula) {
    String result = formula.getRawValue();
    return result == null
        || (result.isEmpty() && !textAddresses.contains(formula.getAddress().toString()))
        || (needsCalculation && result.matches("|0|0\\.0"));
  }
}
