package org.vikela.cli.device;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A new id of a register, which may be a known id with another number format. */
final class FormattedId {
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<!\\d)0+(?=\\d)");

  private final String text;
  private final String unpaddedText;
  private final String rawValue;

  /** Matches the ids that a format can make of {@link #rawValue}; null if that is no number. */
  private final @Nullable Pattern formats;

  /** {@code rawValue} is the cell's value without its number format. */
  FormattedId(String text, String rawValue) {
    this.text = text;
    this.rawValue = rawValue;
    unpaddedText = removePadding(text);
    formats = NUMBER.matcher(rawValue).matches() ? compileFormats(rawValue, "(\\D.*)?") : null;
  }

  String getText() {
    return text;
  }

  /**
   * Returns a test for the new ids that may be {@code knownId}. An id that only contains the
   * number, as {@code relay-2} contains 2, matches only with {@code revokeMissing}.
   */
  static Predicate<FormattedId> createMatcher(String knownId, boolean revokeMissing) {
    String unpaddedId = removePadding(knownId);
    Pattern knownFormats =
        NUMBER.matcher(knownId).matches() ? compileFormats(knownId, "\\D*") : null;
    return id ->
        unpaddedId.equals(id.unpaddedText)
            || unpaddedId.equals(id.rawValue)
            || (knownFormats != null && knownFormats.matcher(id.text).matches())
            || (revokeMissing && id.formats != null && id.formats.matcher(knownId).matches());
  }

  private static Pattern compileFormats(String number, String suffixPattern) {
    String separated = String.join("\\D*", number.split("", number.length()));
    return Pattern.compile("(.*\\D)?0*" + separated + suffixPattern);
  }

  private static String removePadding(String id) {
    return LEADING_ZEROS.matcher(id).replaceAll("");
  }
}
