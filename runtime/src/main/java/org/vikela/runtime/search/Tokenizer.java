package org.vikela.runtime.search;

import com.anyascii.AnyAscii;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.vikela.runtime.api.common.SearchText;

/**
 * Reduces text of any script to tokens of lower-case ASCII, separated by single spaces. A token is
 * a run of letters, of digits, or of plus signs, which grade a test result. Not thread-safe.
 */
public final class Tokenizer {
  private static final int ASCII_LIMIT = 0x80;

  /** Alef, ain and hamza, which {@link AnyAscii} drops, and alef maksura, which is typed as yeh. */
  private static final Map<Integer, String> ARABIC_LETTERS =
      Map.of(0x627, "a", 0x639, "e", 0x621, "a", 0x649, "y");

  private enum Kind {
    LETTER,
    DIGIT,
    PLUS,
    SEPARATOR
  }

  private final SearchText searchText = new SearchText();
  private final Map<Integer, String> asciiByCodePoint = new HashMap<>();

  public String tokenizeText(String text) {
    String ascii = transliterateText(text);
    char[] tokens = new char[2 * ascii.length()];
    int length = 0;
    Kind previous = Kind.SEPARATOR;
    for (int offset = 0; offset < ascii.length(); offset++) {
      char character = ascii.charAt(offset);
      Kind kind = getKind(character);
      if (kind != Kind.SEPARATOR) {
        if (kind != previous && length > 0) {
          tokens[length++] = ' ';
        }
        tokens[length++] = character;
      }
      previous = kind;
    }
    return new String(tokens, 0, length);
  }

  /** Returns {@code text} in lower-case ASCII, with its punctuation but without apostrophes. */
  String transliterateText(String text) {
    char[] ascii = new char[text.length()];
    int length = 0;
    for (int offset = 0; offset < text.length(); offset++) {
      char character = text.charAt(offset);
      if (character >= ASCII_LIMIT) {
        int codePoint = text.codePointAt(offset);
        offset += Character.charCount(codePoint) - 1;
        String letters = asciiByCodePoint.computeIfAbsent(codePoint, this::transliterateCodePoint);
        int maxLength = length + letters.length() + text.length() - offset;
        ascii = maxLength > ascii.length ? Arrays.copyOf(ascii, 2 * maxLength) : ascii;
        letters.getChars(0, letters.length(), ascii, length);
        length += letters.length();
      } else if (character != '\'' && character != '`') {
        ascii[length++] = Character.toLowerCase(character);
      }
    }
    return new String(ascii, 0, length);
  }

  private String transliterateCodePoint(int codePoint) {
    StringBuilder ascii = new StringBuilder();
    searchText
        .foldText(new String(Character.toChars(codePoint)))
        .codePoints()
        .forEach(
            base -> ascii.append(ARABIC_LETTERS.getOrDefault(base, AnyAscii.transliterate(base))));
    return ascii.toString().toLowerCase(Locale.ROOT).replaceAll("['`]", "");
  }

  private static Kind getKind(char character) {
    if (character >= 'a' && character <= 'z') {
      return Kind.LETTER;
    } else if (character >= '0' && character <= '9') {
      return Kind.DIGIT;
    }
    return character == '+' ? Kind.PLUS : Kind.SEPARATOR;
  }
}
