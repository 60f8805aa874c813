package org.vikela.scenario.io;

import java.util.regex.Pattern;

/** Parses numbers as programs and spreadsheets write them. */
final class Numbers {
  private static final Pattern PLAIN =
      Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
  private static final Pattern COMMA_GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(,\\d{3})++(\\.\\d++)?");
  private static final Pattern POINT_GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(\\.\\d{3})++(,\\d++)?");
  private static final Pattern SPACE_GROUPING = Pattern.compile("(?<=\\d)\\h(?=\\d{3}(?!\\d))");
  private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  private Numbers() {}

  /**
   * Parses {@code text} with either decimal mark and optional digit grouping.
   *
   * @param decimalMark the mark implied by the file's delimiter; it decides values like 1.234
   * @throws NumberFormatException if {@code text} is not a number or has two readings
   */
  static double parseNumber(String text, char decimalMark) {
    char groupingMark = decimalMark == '.' ? ',' : '.';
    if (text.indexOf(groupingMark) >= 0 && AMBIGUOUS.matcher(text).matches()) {
      throw new NumberFormatException(
          "is ambiguous: remove '%s' if it groups thousands, or write the decimal mark as '%s'"
              .formatted(groupingMark, decimalMark));
    }
    if (PLAIN.matcher(text).matches()) {
      return Double.parseDouble(text);
    }
    String normalized = removeGrouping(text).replace(',', '.');
    if (!PLAIN.matcher(normalized).matches()) {
      throw new NumberFormatException("is not a number");
    }
    return Double.parseDouble(normalized);
  }

  private static String removeGrouping(String text) {
    if (COMMA_GROUPED.matcher(text).matches()) {
      return text.replace(",", "");
    }
    if (POINT_GROUPED.matcher(text).matches()) {
      return text.replace(".", "");
    }
    return SPACE_GROUPING.matcher(text).replaceAll("");
  }
}
