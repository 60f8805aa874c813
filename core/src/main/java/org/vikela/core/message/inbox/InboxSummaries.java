package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The flags and the sender of every entry, in 4 bytes of heap each, so that counts and filters read
 * no row. They are stored in pages, and a missing page is computed again from the records.
 */
final class InboxSummaries {
  /** The position is the latest of a record that is not erased. */
  static final int LISTED = 1;

  static final int UNREAD = 1 << 1;
  static final int URGENT = 1 << 2;
  static final int ROUTINE = 1 << 3;
  static final int ANSWERED = 1 << 4;
  static final int FORWARDED = 1 << 5;

  /** The entry is addressed to a facility. */
  static final int SHARED = 1 << 6;

  /** A records system has refused the entry, or keeps failing on it. */
  static final int SET_ASIDE = 1 << 7;

  /** The note, or a retraction or correction of it, waits for a person's decision. */
  static final int UNDECIDED = 1 << 8;

  private static final int FLAG_BITS = 9;
  private static final int PAGE_SIZE = 64;
  private static final int SUMMARIES_TAG = 1;

  private static final class Page {
    final int[] summaries = new int[PAGE_SIZE];
    int size;

    void setSummary(int offset, int summary) {
      summaries[offset] = summary;
      size = Math.max(size, offset + 1);
    }
  }

  private final Transaction transaction;
  private final List<Page> pages = new ArrayList<>();
  private final BitSet dirtyPages = new BitSet(0);
  private final Runnable pageWriter = this::writePages;
  private int unreadCount;
  private int unreadUrgentCount;
  private int setAsideCount;
  private int undecidedCount;

  InboxSummaries(Transaction transaction) {
    this.transaction = transaction;
    transaction.getCommitted().scan(MessageTables.INBOX_SUMMARY, this::loadPage);
  }

  static int getSender(int summary) {
    return summary >>> FLAG_BITS;
  }

  /** Returns the highest index that has a summary. */
  long getLastIndex() {
    int last = pages.size() - 1;
    return last < 0 ? 0 : (long) last * PAGE_SIZE + pages.get(last).size;
  }

  /** Computes the summaries up to {@code entryCount} that are missing, or all if {@code stale}. */
  void computeMissing(long entryCount, boolean stale, LongToIntFunction summarizer) {
    for (long index = 1; index <= entryCount; index++) {
      if (stale || getOffset(index) >= getPage(index).size) {
        updateSummary(index, summarizer.applyAsInt(index));
      }
    }
  }

  int getSummary(long index) {
    return getPage(index).summaries[getOffset(index)];
  }

  boolean isListed(long index) {
    return (getSummary(index) & LISTED) != 0;
  }

  /** Returns the senders of the entries that have a summary. */
  Set<Integer> listSenders() {
    Set<Integer> senders = new TreeSet<>();
    for (Page page : pages) {
      Arrays.stream(page.summaries)
          .filter(summary -> summary != 0)
          .forEach(summary -> senders.add(getSender(summary)));
    }
    return senders;
  }

  InboxCounts getCounts() {
    return new InboxCounts(unreadCount, unreadUrgentCount, setAsideCount, undecidedCount);
  }

  /** Stores {@code summary} with the next commit. */
  void updateSummary(long index, int summary) {
    setSummary(index, summary);
    dirtyPages.set(getPageIndex(index));
    transaction.runBeforeNextCommit(pageWriter);
  }

  static int summarizeRecord(StoredRecord stored, NoteResolver resolver) {
    InboxRecord record = stored.record;
    if (record.erased()) {
      // A tombstone's status follows its sender's standing too. The flag makes the summary nonzero.
      return ROUTINE | (record.stream().sender() << FLAG_BITS);
    }
    int summary = resolver.ownIndexes().contains(record.stream().destination()) ? 0 : SHARED;
    if (record.isNote()) {
      summary |= record.requireNote().urgent() ? URGENT : ROUTINE;
      summary |= resolver.isUndecided(record) ? UNDECIDED : 0;
    }
    InboxMarks marks = InboxView.getMarks(stored, resolver.ownIndexes());
    return summary
        | LISTED
        | (marks.read() ? 0 : UNREAD)
        | (marks.answered() ? ANSWERED : 0)
        | (marks.forwarded() ? FORWARDED : 0)
        | (marks.setAsideReason() == null && marks.failingReason() == null ? 0 : SET_ASIDE)
        | (record.stream().sender() << FLAG_BITS);
  }

  private void setSummary(long index, int summary) {
    Page page = getPage(index);
    int offset = getOffset(index);
    countSummary(page.summaries[offset], -1);
    countSummary(summary, 1);
    page.setSummary(offset, summary);
  }

  private void countSummary(int summary, int sign) {
    if ((summary & UNREAD) != 0) {
      unreadCount += sign;
      unreadUrgentCount += (summary & URGENT) != 0 ? sign : 0;
    }
    setAsideCount += (summary & SET_ASIDE) != 0 ? sign : 0;
    undecidedCount += (summary & UNDECIDED) != 0 ? sign : 0;
  }

  private Page getPage(long index) {
    int pageIndex = getPageIndex(index);
    while (pages.size() <= pageIndex) {
      pages.add(new Page());
    }
    return pages.get(pageIndex);
  }

  private static int getPageIndex(long index) {
    return (int) ((index - 1) / PAGE_SIZE);
  }

  private static int getOffset(long index) {
    return (int) ((index - 1) % PAGE_SIZE);
  }

  private void loadPage(byte[] key, byte[] row) {
    FieldReader fields = new FieldReader(row);
    long index = new ByteReader(key).readLong() * PAGE_SIZE;
    for (ByteReader reader = fields.getSection(SUMMARIES_TAG); reader.hasRemaining(); ) {
      setSummary(++index, reader.readBounded(Integer.MAX_VALUE));
    }
  }

  private void writePages() {
    dirtyPages.stream().forEach(this::writePage);
    dirtyPages.clear();
  }

  private void writePage(int pageIndex) {
    Page page = pages.get(pageIndex);
    ByteWriter summaries = new ByteWriter();
    Arrays.stream(page.summaries, 0, page.size).forEach(summaries::writeVarint);
    transaction.put(
        MessageTables.INBOX_SUMMARY,
        MessageTables.encodeKey(pageIndex),
        new FieldWriter().writeBytes(SUMMARIES_TAG, summaries.toByteArray()).toByteArray());
  }
}
