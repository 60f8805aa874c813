package org.vikela.cli.device;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Names;

/** An id of a register, which may be a known id with another number format. */
final class FormattedId {
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<!\\d)0+(?=\\d)");

  private final String text;
  private final String unpaddedText;
  private final String rawValue;
  private final String unpaddedValue;
  private final String nameKey;

  /** Matches the ids that a format can make of {@link #rawValue}; null if that is no number. */
  private final @Nullable Pattern formats;

  /** {@code rawValue} is the value of the id's cell without its number format. */
  FormattedId(Enrolment row, String rawValue) {
    text = row.deviceId();
    this.rawValue = rawValue;
    unpaddedText = removePadding(text);
    unpaddedValue = removePadding(rawValue);
    nameKey = getNameKey(row);
    formats = NUMBER.matcher(rawValue).matches() ? compileFormats(rawValue, "(\\D.*)?") : null;
  }

  String getText() {
    return text;
  }

  /**
   * Returns a test for the ids that may be {@code known}, which the register lacks. Any id that
   * only contains the number, as {@code relay-2} contains 2, matches with {@code revokeMissing}.
   */
  static Predicate<FormattedId> createMatcher(Enrolment known, boolean revokeMissing) {
    String knownId = known.deviceId();
    String unpaddedId = removePadding(knownId);
    Pattern knownFormats =
        NUMBER.matcher(knownId).matches() ? compileFormats(knownId, "\\D*") : null;
    return createStrictMatcher(known)
        .or(
            id ->
                unpaddedId.equals(id.unpaddedText)
                    || unpaddedId.equals(id.rawValue)
                    || (knownFormats != null && knownFormats.matcher(id.text).matches())
                    || (revokeMissing && id.isNumberOf(knownId)));
  }

  /**
   * Returns a test for the ids that have the number of {@code known} and its name. If either has no
   * name, {@code known} must have leading zeros that the id has lost.
   */
  static Predicate<FormattedId> createStrictMatcher(Enrolment known) {
    String knownId = known.deviceId();
    String unpaddedId = removePadding(knownId);
    String knownNameKey = getNameKey(known);
    List<String> paddedNumbers =
        NUMBER
            .matcher(knownId)
            .results()
            .map(MatchResult::group)
            .filter(number -> number.length() > 1 && number.startsWith("0"))
            .map(FormattedId::removePadding)
            .toList();
    return id -> {
      boolean lostZeros =
          knownId.length() > id.text.length()
              && (unpaddedId.equals(id.unpaddedText) || paddedNumbers.contains(id.unpaddedText));
      if (knownNameKey.isEmpty() || id.nameKey.isEmpty()) {
        return lostZeros;
      }
      return knownNameKey.equals(id.nameKey) && (lostZeros || id.isNumberOf(knownId));
    };
  }

  private boolean isNumberOf(String knownId) {
    return formats != null
        && formats.matcher(knownId).matches()
        && !isOtherNumberInSameFormat(knownId, formats.matcher(text));
  }

  /** With the format {@code "KE-2-"000}, the 2 of {@code KE-2-015} is not that id's number. */
  private boolean isOtherNumberInSameFormat(String knownId, Matcher ownFormat) {
    if (!ownFormat.matches()) {
      return false;
    }
    String prefix = text.substring(0, ownFormat.start("number"));
    String suffix = text.substring(ownFormat.end("number"));
    Matcher known =
        Pattern.compile(Pattern.quote(prefix) + "(\\d+)" + Pattern.quote(suffix)).matcher(knownId);
    return known.matches() && !removePadding(known.group(1)).equals(unpaddedValue);
  }

  /** Returns an empty key for the default name, which is the id. */
  private static String getNameKey(Enrolment device) {
    return device.name().equals(device.deviceId()) ? "" : Names.getComparisonKey(device.name());
  }

  private static Pattern compileFormats(String number, String suffixPattern) {
    String separated = String.join("\\D*", number.split("", number.length()));
    return Pattern.compile("(.*\\D)?(?<number>0*" + separated + ")" + suffixPattern);
  }

  private static String removePadding(String id) {
    return LEADING_ZEROS.matcher(id).replaceAll("");
  }
}
