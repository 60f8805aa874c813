package org.vikela.cli.device;

import java.util.Collections;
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

  /** Captures the first three characters of a word, which a corrected spelling usually keeps. */
  private static final Pattern WORD_PREFIX = Pattern.compile("(?U)(\\w{1,3})\\w*");

  private final String text;
  private final String unpaddedText;
  private final String rawValue;
  private final String unpaddedValue;
  private final String nameKey;
  private final boolean enrolled;

  /** Finds {@link #rawValue} in an id, in any number format; null if it is no number. */
  private final @Nullable Pattern number;

  /** {@code rawValue} is the value of the id's cell without its number format. */
  FormattedId(Enrolment row, String rawValue, boolean enrolled) {
    text = row.deviceId();
    this.rawValue = rawValue;
    this.enrolled = enrolled;
    unpaddedText = removePadding(text);
    unpaddedValue = removePadding(rawValue);
    nameKey = getNameKey(row);
    number = isNumber(rawValue) ? Pattern.compile(createNumberRegex(unpaddedValue)) : null;
  }

  String getText() {
    return text;
  }

  /**
   * Returns a test for the ids that may be {@code known}, which the register lacks. Any id that
   * only contains the number, as {@code relay-2} contains 2, matches with {@code revokeMissing}. An
   * enrolled id never matches if no words of the two names start alike.
   */
  static Predicate<FormattedId> createMatcher(Enrolment known, boolean revokeMissing) {
    String knownId = known.deviceId();
    String unpaddedId = removePadding(knownId);
    String knownNameKey = getNameKey(known);
    Predicate<String> isFormatOfKnownId = createFormatMatcher(knownId);
    return createStrictMatcher(known)
        .or(
            id -> {
              boolean namesDiffer =
                  !knownNameKey.isEmpty()
                      && !id.nameKey.isEmpty()
                      && Collections.disjoint(
                          listWordPrefixes(knownNameKey), listWordPrefixes(id.nameKey));
              boolean equalsUnpadded = unpaddedId.equals(id.unpaddedText);
              boolean hasClearedFormat =
                  revokeMissing && isNumber(id.text) && id.isNumberOf(knownId);
              if (id.enrolled) {
                return !namesDiffer && (equalsUnpadded || hasClearedFormat);
              }
              return equalsUnpadded
                  || hasClearedFormat
                  || unpaddedId.equals(id.rawValue)
                  || isFormatOfKnownId.test(id.text)
                  || (revokeMissing && !namesDiffer && id.isNumberOf(knownId));
            });
  }

  /**
   * Returns a test for the ids that have the number of {@code known} and its name. If either has no
   * name, {@code known} must have leading zeros that the id has lost, and a named id must differ in
   * nothing else.
   */
  static Predicate<FormattedId> createStrictMatcher(Enrolment known) {
    String knownId = known.deviceId();
    String unpaddedId = removePadding(knownId);
    String knownNameKey = getNameKey(known);
    Predicate<String> isFormatOfKnownId = createFormatMatcher(knownId);
    List<String> paddedNumbers =
        NUMBER
            .matcher(knownId)
            .results()
            .map(MatchResult::group)
            .filter(digits -> digits.length() > 1 && digits.startsWith("0"))
            .map(FormattedId::removePadding)
            .toList();
    return id -> {
      boolean equalsUnpadded = unpaddedId.equals(id.unpaddedText);
      if (knownNameKey.isEmpty() || id.nameKey.isEmpty()) {
        return knownId.length() > id.text.length()
            && (equalsUnpadded
                || (id.nameKey.isEmpty() && paddedNumbers.contains(id.unpaddedText)));
      }
      return knownNameKey.equals(id.nameKey)
          && (equalsUnpadded || id.isNumberOf(knownId) || isFormatOfKnownId.test(id.text));
    };
  }

  private boolean isNumberOf(String knownId) {
    return number != null
        && number.matcher(knownId).find()
        && number
            .matcher(text)
            .results()
            .noneMatch(match -> isOtherNumberInSameFormat(knownId, match));
  }

  /** With the format {@code "KE-2-"000}, the 2 of {@code KE-2-015} is not that id's number. */
  private boolean isOtherNumberInSameFormat(String knownId, MatchResult ownNumber) {
    String prefix = text.substring(0, ownNumber.start());
    String suffix = text.substring(ownNumber.end());
    Matcher known =
        Pattern.compile(Pattern.quote(prefix) + "(\\d+)" + Pattern.quote(suffix)).matcher(knownId);
    return known.matches() && !removePadding(known.group(1)).equals(unpaddedValue);
  }

  /** Returns an empty key for the default name, which is the id. */
  private static String getNameKey(Enrolment device) {
    return device.name().equals(device.deviceId()) ? "" : Names.getComparisonKey(device.name());
  }

  private static List<String> listWordPrefixes(String nameKey) {
    return WORD_PREFIX.matcher(nameKey).results().map(match -> match.group(1)).toList();
  }

  /** Returns a test for the ids that a number format can make of {@code knownId}. */
  private static Predicate<String> createFormatMatcher(String knownId) {
    return isNumber(knownId)
        ? Pattern.compile(".*" + createNumberRegex(knownId) + "\\D*").asMatchPredicate()
        : id -> false;
  }

  private static String createNumberRegex(String digits) {
    return "(?<!\\d)0*" + String.join("\\D*", digits.split("", digits.length())) + "(?!\\d)";
  }

  private static boolean isNumber(String id) {
    return NUMBER.matcher(id).matches();
  }

  private static String removePadding(String id) {
    return LEADING_ZEROS.matcher(id).replaceAll("");
  }
}
