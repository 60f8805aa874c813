package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.search.SearchTerm;
import org.vikela.runtime.search.Tokenizer;

/**
 * The terms under which a note is indexed. Those that are not from its text are in upper case,
 * which no query has. Terms are stored, so a change to them or to {@link Tokenizer} needs a
 * migration that drops the index.
 */
final class NoteTerms {
  /** The term of every ODK submission. */
  static final String SUBMISSION = "Z";

  private static final int DIGIT_BITS = 4;

  private NoteTerms() {}

  /** Covers all that {@link TextQuery} matches, except the sender and the labels of choices. */
  static Set<String> listTerms(
      InboxEntry.Message message, List<String> fileNames, Tokenizer tokenizer) {
    NoteContent content = message.content();
    Optional<String> values = AnswerReader.readRawValues(content);
    StringBuilder text =
        new StringBuilder(values.orElseGet(() -> new String(content.body(), UTF_8)));
    text.append(' ').append(content.author());
    fileNames.forEach(name -> text.append(' ').append(name));
    Set<String> terms = SearchTerm.listIndexTerms(tokenizer.tokenizeText(text.toString()));
    terms.add(encodeId(message.messageId()));
    if (values.isPresent()) {
      terms.add(SUBMISSION);
    }
    return terms;
  }

  /** Returns the term of the low half of {@code messageId}, which tells a page's notes apart. */
  static String encodeId(long messageId) {
    StringBuilder term = new StringBuilder();
    for (int shift = 0; shift < Integer.SIZE; shift += DIGIT_BITS) {
      term.append((char) ('A' + ((messageId >>> shift) & ((1 << DIGIT_BITS) - 1))));
    }
    return term.toString();
  }
}
