package org.vikela.plan.input;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies a spreadsheet's number formats that make an identifier, but none that rounds. */
final class NumberFormats {
  /** A digit placeholder, a literal, padding, a colour, a locale or a section separator. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\"[^\"]*\"|[\\\\_*].|\\[(\\p{Alpha}\\w*|\\$-\\w+)]|(?i:General)|[-0#?;+() ]");

  private static final Pattern PLACEHOLDER = Pattern.compile("[0#?]|(?i:General)");
  private static final Pattern ZEROS_AND_LITERALS = Pattern.compile("([-0]|\"[^\"]*\"|\\\\.)*0");

  private NumberFormats() {}

  /** Applies only a format such as {@code "CHW"000}, so that a quantity does not get its unit. */
  static String formatValue(String digits, @Nullable String format) {
    return format != null && ZEROS_AND_LITERALS.matcher(format).matches()
        ? formatIdentifier(digits, format)
        : digits;
  }

  /** Returns {@code digits} as they are shown, or unchanged if {@code format} is unsupported. */
  static String formatIdentifier(String digits, @Nullable String format) {
    if (format == null || !digits.matches("\\d+")) {
      return digits;
    }
    // The first section applies to positive numbers.
    List<String> tokens =
        TOKEN
            .matcher(format)
            .results()
            .map(MatchResult::group)
            .takeWhile(token -> !token.equals(";"))
            .toList();
    String section = String.join("", tokens);
    int placeholderCount = (int) tokens.stream().filter(PLACEHOLDER.asMatchPredicate()).count();
    if (placeholderCount == 0 || !(format + ";").startsWith(section + ";")) {
      return digits;
    }
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (String token : tokens) {
      if (PLACEHOLDER.matcher(token).matches()) {
        int endOffset = digits.length() - --placeholderCount;
        if (endOffset > 0) {
          text.append(digits, offset, endOffset);
          offset = endOffset;
        } else if (token.equals("0")) {
          text.append('0');
        }
      } else if ("_*[".indexOf(token.charAt(0)) < 0) {
        text.append(token.replaceAll("^\\\\|\"", ""));
      }
    }
    return text.toString();
  }
}
