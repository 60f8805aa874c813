package org.vikela.core.message.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * An inverted index of {@link #ENTRY_COUNT} consecutive inbox entries. A lookup returns a mask with
 * a bit for each entry that has a matching term, and decodes only those terms.
 *
 * <p>The terms are ASCII and sorted. Each is followed by bytes with the high bit set: one for each
 * entry's offset, or a mask in groups of six bits if that is shorter. Immutable.
 */
public final class TermPage {
  public static final int ENTRY_COUNT = Long.SIZE;
  public static final TermPage EMPTY = new TermPage(0, "");

  private static final int OFFSET_FLAG = 0x80;
  private static final int MASK_FLAG = 0xc0;
  private static final int GROUP_BITS = 6;
  private static final int GROUP_MASK = (1 << GROUP_BITS) - 1;
  private static final int GROUP_COUNT = (ENTRY_COUNT + GROUP_BITS - 1) / GROUP_BITS;

  /** Collects the terms of a page's entries. */
  public static final class Builder {
    /** Bounds the heap to a few megabytes, whatever the notes hold. */
    private static final int MAX_TERM_COUNT = 1 << 15;

    private final Map<String, Long> entriesByTerm = new HashMap<>();
    private long indexedEntries;

    /** Adds non-empty ASCII {@code terms}. An entry with too many is left unindexed. */
    public Builder addEntry(int offset, Collection<String> terms) {
      if (entriesByTerm.size() + terms.size() <= MAX_TERM_COUNT) {
        indexedEntries |= 1L << offset;
        Long entry = 1L << offset;
        terms.forEach(term -> entriesByTerm.merge(term, entry, (first, second) -> first | second));
      }
      return this;
    }

    public TermPage createPage() {
      StringBuilder text = new StringBuilder();
      new TreeMap<>(entriesByTerm).forEach((term, entries) -> appendTerm(text, term, entries));
      return new TermPage(indexedEntries, text.toString());
    }
  }

  private final long indexedEntries;
  private final String text;

  private TermPage(long indexedEntries, String text) {
    this.indexedEntries = indexedEntries;
    this.text = text;
  }

  public static TermPage decode(byte[] row) {
    return new TermPage(
        new ByteReader(row).readLong(),
        new String(row, Long.BYTES, row.length - Long.BYTES, ISO_8859_1));
  }

  public byte[] encode() {
    return new ByteWriter(Long.BYTES + text.length())
        .writeLong(indexedEntries)
        .writeRaw(text.getBytes(ISO_8859_1))
        .toByteArray();
  }

  /** Returns whether the page has the terms of the entry at {@code offset}. */
  public boolean isIndexed(int offset) {
    return ((indexedEntries >>> offset) & 1) != 0;
  }

  /** Returns this page with no trace of the entries that {@code keptEntries} lacks. */
  public TermPage retainEntries(long keptEntries) {
    if ((indexedEntries & ~keptEntries) == 0) {
      return this;
    }
    StringBuilder kept = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); start = findNextTerm(start)) {
      int end = findTermEnd(start);
      appendTerm(kept, text.substring(start, end), readEntries(end) & keptEntries);
    }
    return new TermPage(indexedEntries & keptEntries, kept.toString());
  }

  /** Takes logarithmic time. */
  public long findEqual(String term) {
    int start = findFirstTermFrom(term);
    return text.startsWith(term, start) && !isTermCharacter(start + term.length())
        ? readEntries(start + term.length())
        : 0;
  }

  /** Looks only at the terms that start with {@code prefix}. */
  public long findWithPrefix(String prefix, Predicate<String> filter) {
    long entries = 0;
    for (int start = findFirstTermFrom(prefix);
        start < text.length() && text.startsWith(prefix, start);
        start = findNextTerm(start)) {
      int end = findTermEnd(start);
      entries |= filter.test(text.substring(start, end)) ? readEntries(end) : 0;
    }
    return entries;
  }

  /** Scans the page. {@code part} is not empty. */
  public long findContaining(String part) {
    long entries = 0;
    for (int index = text.indexOf(part);
        index >= 0;
        index = text.indexOf(part, findNextTerm(index))) {
      entries |= readEntries(findTermEnd(index));
    }
    return entries;
  }

  private static void appendTerm(StringBuilder text, String term, long entries) {
    text.append(entries == 0 ? "" : term);
    if (Long.bitCount(entries) > GROUP_COUNT) {
      for (int shift = 0; shift < ENTRY_COUNT; shift += GROUP_BITS) {
        text.append((char) (MASK_FLAG | ((entries >>> shift) & GROUP_MASK)));
      }
    } else {
      for (long rest = entries; rest != 0; rest &= rest - 1) {
        text.append((char) (OFFSET_FLAG | Long.numberOfTrailingZeros(rest)));
      }
    }
  }

  private long readEntries(int termEnd) {
    long entries = 0;
    for (int index = termEnd; index < text.length() && !isTermCharacter(index); index++) {
      long group = text.charAt(index) & GROUP_MASK;
      entries |=
          text.charAt(index) >= MASK_FLAG ? group << (GROUP_BITS * (index - termEnd)) : 1L << group;
    }
    return entries;
  }

  /** Returns the start of the first term that is not below {@code key}, or the text's length. */
  private int findFirstTermFrom(String key) {
    int low = 0;
    int high = text.length();
    while (low < high) {
      int start = (low + high) >>> 1;
      while (start > low && (!isTermCharacter(start) || isTermCharacter(start - 1))) {
        start--;
      }
      if (isTermBelow(start, key)) {
        low = findNextTerm(start);
      } else {
        high = start;
      }
    }
    return low;
  }

  private boolean isTermBelow(int start, String key) {
    for (int offset = 0; offset < key.length(); offset++) {
      char character = text.charAt(start + offset);
      if (character != key.charAt(offset)) {
        return character >= OFFSET_FLAG || character < key.charAt(offset);
      }
    }
    return false;
  }

  private int findTermEnd(int index) {
    int end = index;
    while (isTermCharacter(end)) {
      end++;
    }
    return end;
  }

  private int findNextTerm(int index) {
    int start = findTermEnd(index);
    while (start < text.length() && !isTermCharacter(start)) {
      start++;
    }
    return start;
  }

  private boolean isTermCharacter(int index) {
    return index < text.length() && text.charAt(index) < OFFSET_FLAG;
  }
}
