package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.search.Spelling;
import org.vikela.runtime.search.Tokenizer;

/**
 * A Bloom filter of the trigrams of a note's tokens, of its words' spelling keys and of its id. Its
 * first byte is its kind. Digests are stored, so a change to the hashes, to {@link Tokenizer} or to
 * {@link Spelling} needs a migration that drops them.
 */
final class TextDigest {
  private static final byte TEXT_KIND = 1;
  private static final byte SUBMISSION_KIND = 2;
  private static final int BITS_PER_HASH = 8;
  private static final int PROBE_COUNT = 4;
  private static final int HASH_BITS = 18;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private TextDigest() {}

  /** Covers all that {@link TextQuery} matches, except the sender and the labels of choices. */
  static byte[] computeDigest(InboxEntry.Message message, Tokenizer tokenizer) {
    NoteContent content = message.content();
    Optional<String> values = AnswerReader.readRawValues(content);
    StringBuilder text =
        new StringBuilder(values.orElseGet(() -> new String(content.body(), UTF_8)));
    text.append(' ').append(content.author());
    content.attachments().forEach(attachment -> text.append(' ').append(attachment.name()));
    String tokens = tokenizer.tokenizeText(text.toString());
    BitSet hashes = new BitSet(1 << HASH_BITS);
    addTrigrams(hashes, tokens);
    Spelling.listKeys(tokens).forEach(key -> IntStream.of(hashKey(key)).forEach(hashes::set));
    IntStream.of(hashKey(MessageIds.format(message.messageId()))).forEach(hashes::set);
    int[] members = hashes.stream().toArray();
    byte[] digest = new byte[2 + members.length * BITS_PER_HASH / Byte.SIZE];
    digest[0] = values.isPresent() ? SUBMISSION_KIND : TEXT_KIND;
    for (int member : members) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bit = selectBit(digest, member, probe);
        digest[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return digest;
  }

  /** Returns the distinct hashes of the trigrams of {@code tokens}, without its spaces. */
  static int[] hashSubstring(String tokens) {
    BitSet hashes = new BitSet(1 << HASH_BITS);
    addTrigrams(hashes, tokens);
    return hashes.stream().toArray();
  }

  /** Returns three hashes, since each lets 2% of all notes pass, and reading one is slow. */
  static int[] hashKey(String key) {
    long hash = mixBits(key.hashCode());
    return new int[] {
      truncateHash(hash), truncateHash(mixBits(hash)), truncateHash(mixBits(~hash))
    };
  }

  private static void addTrigrams(BitSet hashes, String tokens) {
    long window = 0;
    int length = 0;
    for (int offset = 0; offset < tokens.length(); offset++) {
      char character = tokens.charAt(offset);
      if (character != ' ') {
        window = (window | character) << Character.SIZE;
        if (++length >= 3) {
          hashes.set(truncateHash(mixBits(window)));
        }
      }
    }
  }

  private static int truncateHash(long hash) {
    return (int) (hash >>> (Long.SIZE - HASH_BITS));
  }

  static boolean isSubmission(byte[] digest) {
    return digest[0] == SUBMISSION_KIND;
  }

  static boolean mayContain(byte[] digest, int[] members) {
    for (int member : members) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bit = selectBit(digest, member, probe);
        if ((digest[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static int selectBit(byte[] digest, int member, int probe) {
    long hash = mixBits((long) member * PROBE_COUNT + probe) >>> Integer.SIZE;
    return Byte.SIZE + (int) ((hash * (digest.length - 1) * Byte.SIZE) >>> Integer.SIZE);
  }

  private static long mixBits(long value) {
    long product = value * GOLDEN_RATIO;
    return (product ^ (product >>> Integer.SIZE)) * GOLDEN_RATIO;
  }
}
