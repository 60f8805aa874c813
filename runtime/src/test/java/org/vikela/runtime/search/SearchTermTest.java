package org.vikela.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.TermPage;

class SearchTermTest {
  /** Few pieces, so that terms often match in parts, across tokens, or by their spelling. */
  private static final List<String> PIECES =
      List.of("a", "e", "ch", "r", "k", "dj", "j", "ph", "f", "sh", "0", "7", "254", "+", " ", ".");

  private final Random random = new Random(1);
  private final Tokenizer tokenizer = new Tokenizer();

  @Test
  void indexHidesNoMatchAndSelectsExactlyThoseOfAShortWord() {
    int matchCount = 0;
    for (int round = 0; round < 40; round++) {
      List<String> texts =
          Stream.generate(() -> tokenizer.tokenizeText(createText(random.nextInt(300))))
              .limit(TermPage.ENTRY_COUNT)
              .toList();
      TermPage.Builder builder = new TermPage.Builder();
      IntStream.range(0, texts.size())
          .forEach(
              offset -> builder.addEntry(offset, SearchTerm.listIndexTerms(texts.get(offset))));
      long keptEntries = random.nextBoolean() ? -1 : random.nextLong();
      TermPage page = TermPage.decode(builder.createPage().retainEntries(keptEntries).encode());

      for (int count = 0; count < 300; count++) {
        String query = createQuery(texts.get(random.nextInt(texts.size())));
        for (SearchTerm term : SearchTerm.parseQuery(query, tokenizer)) {
          long matches = 0;
          for (int offset = 0; offset < texts.size(); offset++) {
            matches |= term.isFoundIn(texts.get(offset)) ? keptEntries & (1L << offset) : 0;
          }
          long selected = term.selectEntries(page);
          assertThat(query.matches("[a-z]{1,5}") ? selected : selected & matches)
              .as(query)
              .isEqualTo(matches);
          assertThat(selected & ~keptEntries).isZero();
          matchCount += Long.bitCount(matches);
        }
      }
    }
    assertThat(matchCount).isGreaterThan(50_000);
  }

  @Test
  void entryWithTooManyTermsIsLeftUnindexed() {
    List<String> terms = IntStream.range(0, 40_000).mapToObj(Integer::toString).toList();

    TermPage page =
        new TermPage.Builder().addEntry(0, terms).addEntry(1, List.of("7")).createPage();

    assertThat(page.isIndexed(0)).isFalse();
    assertThat(page.findEqual("7")).isEqualTo(1L << 1);
  }

  /** Returns random text, or a part of {@code text} with or without its spaces. */
  private String createQuery(String text) {
    if (text.isEmpty() || random.nextBoolean()) {
      return createText(1 + random.nextInt(6));
    }
    int start = random.nextInt(text.length());
    return text.substring(start, Math.min(text.length(), start + 1 + random.nextInt(14)))
        .replace(" ", random.nextBoolean() ? "" : "-");
  }

  private String createText(int pieceCount) {
    int firstIndex = random.nextInt(4) == 0 ? PIECES.indexOf("0") : 0;
    return random
        .ints(pieceCount, firstIndex, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
