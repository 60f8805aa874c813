package org.vikela.runtime.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives the usual spellings of a name one key, such as Mohamed and Muhammad. Unlike a phonetic
 * code, it keeps the vowels, so Amina, Amani and Imani differ (journal/search-matching.md).
 */
final class Spelling {
  private static final int MIN_LENGTH = 4;

  private Spelling() {}

  /** Returns the key of {@code token}, if it is a word that is long enough to have one. */
  static Optional<String> findKey(String token) {
    return token.length() >= MIN_LENGTH && Character.isLetter(token.charAt(0))
        ? Optional.of(computeKey(token, 0, token.length()))
        : Optional.empty();
  }

  /** Returns the letters with which a word that has {@code key} can start. */
  static List<String> listInitials(String key) {
    List<String> initials = new ArrayList<>();
    for (char letter = 'a'; letter <= 'z'; letter++) {
      String initial = String.valueOf(letter);
      // These are the continuations on which the sound of a first letter depends.
      if (Stream.of("aa", "ea", "ha", "hr", "ja")
          .anyMatch(rest -> key.startsWith(mapLetter(initial + rest, 0, 0, 3)))) {
        initials.add(initial);
      }
    }
    return initials;
  }

  /**
   * Returns whether {@code tokens} has a word with {@code key}, that of a word of {@code
   * wordLength} letters. Two words of the minimum length are no variants: consider burn and born.
   */
  static boolean hasVariant(String tokens, String key, int wordLength) {
    int minLength = wordLength > MIN_LENGTH ? MIN_LENGTH : MIN_LENGTH + 1;
    for (int start = 0, end; start < tokens.length(); start = end + 1) {
      end = tokens.indexOf(' ', start);
      end = end < 0 ? tokens.length() : end;
      if (end - start >= Math.max(minLength, key.length())
          && key.startsWith(mapLetter(tokens, start, start, end))
          && computeKey(tokens, start, end).equals(key)) {
        return true;
      }
    }
    return false;
  }

  private static String computeKey(String tokens, int start, int end) {
    StringBuilder key = new StringBuilder(end - start);
    String previous = "";
    for (int offset = start; offset < end; offset++) {
      String sound = mapLetter(tokens, offset, start, end);
      if (!sound.isEmpty() && !sound.equals(previous)) {
        key.append(sound);
        previous = sound;
      }
    }
    return key.toString();
  }

  private static String mapLetter(String tokens, int offset, int start, int end) {
    char next = offset + 1 < end ? tokens.charAt(offset + 1) : ' ';
    return switch (tokens.charAt(offset)) {
      case 'c' -> mapLetterC(next, offset + 2 < end ? tokens.charAt(offset + 2) : ' ');
      case 'd' -> next == 'j' ? "" : "d";
      case 'e' -> next == ' ' ? "" : "a";
      case 'h' -> offset == start ? "h" : "";
      case 'o', 'w' -> "u";
      case 'p' -> next == 'h' ? "f" : "p";
      case 'q' -> "k";
      case 's' -> next == 'h' ? "c" : "s";
      case 'y' -> "i";
      case 'z' -> "s";
      default -> tokens.substring(offset, offset + 1);
    };
  }

  private static String mapLetterC(char next, char afterNext) {
    if (next == 'h') {
      return afterNext == 'r' || afterNext == 'l' ? "k" : "c";
    }
    return next == 'e' || next == 'i' || next == 'y' ? "s" : "k";
  }
}
