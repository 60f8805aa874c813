package org.vikela.runtime.search;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.vikela.core.message.api.TermPage;
import org.vikela.runtime.http.HttpException;

/** A word, number or code of a query. A text matches the query if it has every term. */
public final class SearchTerm {
  private static final int MAX_QUERY_LENGTH = 256;

  /** A shorter term would match across unrelated words, and 41 would find 4.1. */
  private static final int MIN_JOINED_LENGTH = 6;

  /** Punctuation next to a digit is part of a term, as in 38.5 or CHW-7, unless it lists terms. */
  private static final Pattern TERM_SEPARATOR =
      Pattern.compile("[\\s;]+|(?<![0-9]),|,(?![0-9])|(?<=[a-z])[^a-z0-9+]+(?=[a-z])");

  private static final int MAX_DIGIT_GROUPS = 7;

  private final String tokens;
  private final String[] parts;
  private final String joinedTokens;
  private final boolean isNumber;
  private final List<String> spellingInitials;
  private final Optional<String> spellingKey;
  private final List<PhoneNumber> phoneNumbers = new ArrayList<>();

  /** {@code tokens} is not empty. */
  public SearchTerm(String tokens) {
    this.tokens = tokens;
    parts = tokens.split(" ", -1);
    joinedTokens = tokens.replace(" ", "");
    spellingKey = tokens.contains(" ") ? Optional.empty() : Spelling.findKey(tokens);
    spellingInitials = spellingKey.map(Spelling::listInitials).orElse(List.of());
    isNumber = joinedTokens.chars().allMatch(Character::isDigit);
  }

  /** Returns the terms of the parameter {@code q}, or refuses a long one with 400. */
  public static List<SearchTerm> parseQuery(String query, Tokenizer tokenizer) {
    if (query.length() > MAX_QUERY_LENGTH) {
      throw HttpException.createBadRequest(
          "q has " + query.length() + " characters, over the limit of " + MAX_QUERY_LENGTH);
    }
    String ascii = tokenizer.transliterateText(query).trim();
    List<SearchTerm> terms =
        TERM_SEPARATOR
            .splitAsStream(ascii)
            .map(tokenizer::tokenizeText)
            .filter(part -> !part.isEmpty())
            .map(SearchTerm::new)
            .collect(Collectors.toList());
    addPhoneNumbers(terms);
    // No text has a token of punctuation, so a query of only punctuation finds nothing.
    return terms.isEmpty() && !ascii.isEmpty() ? List.of(new SearchTerm(ascii)) : terms;
  }

  /** Any run of adjacent terms may be the digit groups of one phone number. */
  private static void addPhoneNumbers(List<SearchTerm> terms) {
    for (int start = 0; start < terms.size(); start++) {
      for (int end = start + 1; end <= Math.min(terms.size(), start + MAX_DIGIT_GROUPS); end++) {
        List<SearchTerm> groups = terms.subList(start, end);
        PhoneNumber.parseTokens(
                groups.stream().map(term -> term.tokens).collect(Collectors.joining(" ")))
            .ifPresent(number -> groups.forEach(term -> term.phoneNumbers.add(number)));
      }
    }
  }

  /** {@code textTokens} is the output of {@link Tokenizer#tokenizeText}. */
  public boolean isFoundIn(String textTokens) {
    return textTokens.contains(tokens)
        || (joinedTokens.length() >= MIN_JOINED_LENGTH && isFoundAcrossTokens(textTokens))
        || (spellingKey.isPresent()
            && Spelling.hasVariant(textTokens, spellingKey.get(), tokens.length()))
        || phoneNumbers.stream().anyMatch(number -> number.isFoundIn(textTokens));
  }

  public String getJoinedTokens() {
    return joinedTokens;
  }

  /**
   * Returns the terms under which a text must be indexed: its tokens, and each run of numbers
   * joined. Without those, a note with many small numbers could have any phone number.
   */
  public static Set<String> listIndexTerms(String textTokens) {
    Set<String> terms = new HashSet<>();
    StringBuilder digits = new StringBuilder();
    for (String token : (textTokens + " ").split(" ", -1)) {
      terms.add(token);
      if (!token.isEmpty() && Character.isDigit(token.charAt(0))) {
        digits.append(token);
      } else if (digits.length() > 0) {
        terms.add(digits.toString());
        digits.setLength(0);
      }
    }
    terms.remove("");
    return terms;
  }

  /**
   * Returns a mask of at least the entries of {@code page} whose text {@link #isFoundIn} accepts.
   */
  public long selectEntries(TermPage page) {
    long entries = selectEntriesWithTokens(page);
    if (joinedTokens.length() >= MIN_JOINED_LENGTH) {
      entries |= isNumber ? page.findContaining(joinedTokens) : selectEntriesAcrossTokens(page);
    }
    for (String initial : spellingInitials) {
      entries |=
          page.findWithPrefix(
              initial, word -> Spelling.hasVariant(word, spellingKey.get(), tokens.length()));
    }
    for (PhoneNumber number : phoneNumbers) {
      entries |= page.findContaining(number.commonDigits());
    }
    return entries;
  }

  /** Returns a mask of at least the entries of {@code page} that contain this term's tokens. */
  public long selectEntriesWithTokens(TermPage page) {
    long entries = -1;
    for (int index = 1; index < parts.length && entries != 0; index++) {
      entries &=
          index < parts.length - 1
              ? page.findEqual(parts[index])
              : page.findWithPrefix(parts[index], word -> true);
    }
    return entries == 0 ? 0 : entries & page.findContaining(isNumber ? joinedTokens : parts[0]);
  }

  /** Selects the entries that have whole tokens, and the start of one more, that make this term. */
  private long selectEntriesAcrossTokens(TermPage page) {
    long entries = 0;
    long[] entriesByLength = new long[joinedTokens.length()];
    entriesByLength[0] = -1;
    for (int start = 0; start < entriesByLength.length; start++) {
      long reached = entriesByLength[start];
      if (reached != 0) {
        entries |= reached & page.findWithPrefix(joinedTokens.substring(start), word -> true);
        for (int end = start + 1; end < entriesByLength.length; end++) {
          entriesByLength[end] |= reached & page.findEqual(joinedTokens.substring(start, end));
        }
      }
    }
    return entries;
  }

  /** Ignores the spaces of {@code textTokens}, from the start of any token. */
  private boolean isFoundAcrossTokens(String textTokens) {
    char first = joinedTokens.charAt(0);
    for (int start = textTokens.indexOf(first);
        start >= 0;
        start = textTokens.indexOf(first, start + 1)) {
      if ((start == 0 || textTokens.charAt(start - 1) == ' ') && startsAt(textTokens, start)) {
        return true;
      }
    }
    return false;
  }

  private boolean startsAt(String textTokens, int start) {
    int matchedCount = 0;
    for (int offset = start;
        offset < textTokens.length() && matchedCount < joinedTokens.length();
        offset++) {
      char character = textTokens.charAt(offset);
      if (character != ' ' && character != joinedTokens.charAt(matchedCount++)) {
        return false;
      }
    }
    return matchedCount == joinedTokens.length();
  }
}
