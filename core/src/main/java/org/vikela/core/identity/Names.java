package org.vikela.core.identity;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The rules for the texts of a new enrolment. Entries that are already signed are exempt. */
public final class Names {
  private static final Pattern FORMAT_CHARACTERS = Pattern.compile("\\p{Cf}");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern APOSTROPHES = Pattern.compile("[‘’ʼ]");
  private static final Pattern DASHES = Pattern.compile("\\p{Pd}");
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  /** Ids name directories, so they are limited to what every file system accepts. */
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private Names() {}

  public static boolean isValidId(String id) {
    return ID.matcher(id).matches();
  }

  /**
   * Returns a key that is equal for names that differ only in case, Unicode form, spacing,
   * invisible characters, or the apostrophes and dashes that a word processor substitutes.
   */
  public static String getComparisonKey(String name) {
    if (isAsciiWord(name)) {
      return name.toLowerCase(Locale.ROOT);
    }
    String key = FORMAT_CHARACTERS.matcher(name).replaceAll("");
    // Upper-casing first also folds characters such as ß, whose upper case is two letters.
    key = Normalizer.normalize(key, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT);
    key = Normalizer.normalize(key.toLowerCase(Locale.ROOT), Normalizer.Form.NFKC);
    key = DASHES.matcher(APOSTROPHES.matcher(key).replaceAll("'")).replaceAll("-");
    key = SPACES.matcher(key).replaceAll(" ").trim();
    return key.equals(name) ? name : key;
  }

  /** Throws an {@link IllegalArgumentException} if {@code text} is blank or was wrongly decoded. */
  public static void requireLegible(String field, String text) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new IllegalArgumentException(
          field + " '" + text + "' contains U+FFFD, so it was decoded with the wrong encoding");
    }
    if (getComparisonKey(text).isEmpty()) {
      throw new IllegalArgumentException(field + " must not be blank");
    }
  }

  private static boolean isAsciiWord(String text) {
    for (int offset = 0; offset < text.length(); offset++) {
      if (text.charAt(offset) <= ' ' || text.charAt(offset) > '~') {
        return false;
      }
    }
    return true;
  }
}
