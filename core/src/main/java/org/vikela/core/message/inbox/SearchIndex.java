package org.vikela.core.message.inbox;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.TermPage;
import org.vikela.core.message.note.MessageTables;

/**
 * Stores the terms of the entries' texts, in pages, so that a search need not read most notes. The
 * host chooses and looks up the terms. An entry without any is always read.
 */
public final class SearchIndex {
  private final Transaction transaction;
  private final LongPredicate isListed;

  SearchIndex(Transaction transaction, LongPredicate isListed) {
    this.transaction = transaction;
    this.isListed = isListed;
  }

  static long getPageIndex(long entryIndex) {
    return (entryIndex - 1) / TermPage.ENTRY_COUNT;
  }

  static int getOffset(long entryIndex) {
    return (int) ((entryIndex - 1) % TermPage.ENTRY_COUNT);
  }

  public boolean hasPage(long pageIndex) {
    return findRow(pageIndex) != null;
  }

  /** Stores a page, without the terms of erased entries. */
  public void savePage(long pageIndex, TermPage page) {
    long listedEntries = 0;
    for (int offset = 0; offset < TermPage.ENTRY_COUNT; offset++) {
      if (page.isIndexed(offset) && isListed.test(pageIndex * TermPage.ENTRY_COUNT + offset + 1)) {
        listedEntries |= 1L << offset;
      }
    }
    transaction.put(
        MessageTables.SEARCH_INDEX,
        MessageTables.encodeKey(pageIndex),
        page.retainEntries(listedEntries).encode());
  }

  TermPage readPage(long pageIndex) {
    byte[] row = findRow(pageIndex);
    return row == null ? TermPage.EMPTY : TermPage.decode(row);
  }

  /** Removes the terms of an entry that is no longer listed. */
  void removeEntry(long entryIndex) {
    long pageIndex = getPageIndex(entryIndex);
    if (hasPage(pageIndex)) {
      savePage(pageIndex, readPage(pageIndex));
    }
  }

  private byte @Nullable [] findRow(long pageIndex) {
    return transaction.get(MessageTables.SEARCH_INDEX, MessageTables.encodeKey(pageIndex));
  }
}
