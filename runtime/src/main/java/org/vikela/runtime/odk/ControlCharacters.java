package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the control characters that JavaRosa serializes although XML 1.0 forbids them. */
final class ControlCharacters {
  /** Matches a start tag's name, a decimal or hexadecimal reference, or a literal control. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "<([^\\x00-\\x20<>/!?&]{1,100})|&#0*([0-9]{1,2});|&#x0*([0-9a-fA-F]{1,2});|[\\x00-\\x1f]");

  private ControlCharacters() {}

  /** Returns a message for the worker, if {@code document} has such a character in a field. */
  static Optional<String> describeFirst(byte[] document) {
    Matcher token = TOKEN.matcher(new String(document, UTF_8));
    String fieldName = "";
    while (token.find()) {
      if (token.group(1) != null) {
        fieldName = token.group(1);
        continue;
      }
      int codePoint = decodeCharacter(token);
      if (codePoint < ' ' && "\t\n\r".indexOf(codePoint) < 0) {
        return fieldName.isEmpty()
            ? Optional.empty()
            : Optional.of(formatMessage(fieldName, codePoint));
      }
    }
    return Optional.empty();
  }

  private static int decodeCharacter(Matcher token) {
    if (token.group(2) != null) {
      return Integer.parseInt(token.group(2));
    }
    return token.group(3) != null ? Integer.parseInt(token.group(3), 16) : token.group().charAt(0);
  }

  private static String formatMessage(String fieldName, int codePoint) {
    return String.format(
        Locale.ROOT,
        "NOT SENT: the answer to '%s' has the invisible control character U+%04X, which is not valid"
            + " XML. Fill in the form again, and type that answer instead of pasting or scanning it."
            + " If it is urgent, write a note in Vikela now.",
        fieldName,
        codePoint);
  }
}
