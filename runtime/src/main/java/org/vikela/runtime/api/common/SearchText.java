package org.vikela.runtime.api.common;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.core.identity.Names;

/**
 * Folds text for comparing and sorting, which ignore case, accents and typography. Not thread-safe.
 */
public final class SearchText {
  private static final Pattern MARKS = Pattern.compile("[\\p{Mn}']");
  private static final Pattern NUMBER = Pattern.compile("0*([0-9]+)");
  private static final int ASCII_LIMIT = 0x80;

  /** Letters that Unicode does not decompose, as they are typed on a plain keyboard. */
  private static final Map<String, String> PLAIN_LETTERS =
      Map.of(
          "œ", "oe", "æ", "ae", "ø", "o", "ɓ", "b", "ɗ", "d", "ƙ", "k", "ɛ", "e", "ɔ", "o", "ŋ",
          "ng", "ɲ", "ny");

  private final Map<Integer, String> foldedCodePoints = new HashMap<>();

  /** Folds {@code text} and prefixes each number with its length, so that 2 precedes 10. */
  public String createSortKey(String text) {
    String folded = foldText(text);
    StringBuilder key = new StringBuilder();
    int offset = 0;
    for (Matcher number = NUMBER.matcher(folded); number.find(); offset = number.end()) {
      String digits = number.group(1);
      key.append(folded, offset, number.start())
          .append('0')
          .append((char) digits.length())
          .append(digits);
    }
    return key.append(folded, offset, folded.length()).toString();
  }

  public String foldText(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    for (int offset = 0; offset < text.length(); ) {
      int codePoint = text.codePointAt(offset);
      offset += Character.charCount(codePoint);
      if (codePoint >= ASCII_LIMIT) {
        folded.append(foldedCodePoints.computeIfAbsent(codePoint, SearchText::foldCodePoint));
      } else if (codePoint != '\'') {
        folded.append(Character.toLowerCase((char) codePoint));
      }
    }
    return folded.toString();
  }

  private static String foldCodePoint(int codePoint) {
    if (Character.isSpaceChar(codePoint)) {
      return " ";
    }
    String key = Names.getComparisonKey(new String(Character.toChars(codePoint)));
    String base = MARKS.matcher(Normalizer.normalize(key, Normalizer.Form.NFD)).replaceAll("");
    return PLAIN_LETTERS.getOrDefault(base, base);
  }
}
