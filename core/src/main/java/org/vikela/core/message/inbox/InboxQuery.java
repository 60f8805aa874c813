package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.TermPage;

/** Selects entries by their summaries and terms, and reads only those that may match. */
public final class InboxQuery {
  /** These bound the heap of a batch, and the time for which it blocks the device. */
  private static final int MAX_BATCH_ROWS = 64;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Membership membership;
  private final InboxLog log;
  private final InboxFilter filter;
  private final InboxFilter.@Nullable TermTest termTest;

  /** For each sender, those of its past and present names that the filter accepts. */
  private final Map<Integer, List<Member>> matchingNames = new HashMap<>();

  private int flagMask;
  private int requiredFlags;

  InboxQuery(
      Membership membership,
      InboxLog log,
      InboxFilter filter,
      InboxFilter.@Nullable TermTest termTest) {
    this.membership = membership;
    this.log = log;
    this.filter = filter;
    this.termTest = termTest;
    requireFlag(InboxSummaries.LISTED, true);
    requireFlag(InboxSummaries.UNREAD, filter.unread());
    requireFlag(InboxSummaries.ANSWERED, filter.answered());
    requireFlag(InboxSummaries.FORWARDED, filter.forwarded());
    requireFlag(InboxSummaries.SET_ASIDE, filter.setAside());
    requireFlag(InboxSummaries.UNDECIDED, filter.undecided());
    if (filter.priority() != null) {
      requireFlag(
          filter.priority() == Priority.URGENT ? InboxSummaries.URGENT : InboxSummaries.ROUTINE,
          true);
    }
    if (filter.destination() != null) {
      requireFlag(
          InboxSummaries.SHARED, filter.destination().index() != membership.getSelf().index());
    }
  }

  /** Returns up to {@code limit} of the newest matching entries below {@code beforeIndex}. */
  public InboxFilter.Batch readBatch(long beforeIndex, int limit) {
    List<InboxEntry> entries = new ArrayList<>();
    long index = Math.min(beforeIndex, log.getEntryCount() + 1);
    int rowCount = 0;
    int byteCount = 0;
    long pageIndex = -1;
    TermPage page = TermPage.EMPTY;
    BiPredicate<Member, Integer> pageTest = (sender, offset) -> true;
    while (index > 1
        && entries.size() < limit
        && rowCount < MAX_BATCH_ROWS
        && byteCount < MAX_BATCH_BYTES) {
      int summary = log.getSummaries().getSummary(--index);
      if ((summary & flagMask) != requiredFlags
          || (filter.sender() != null && listMatchingNames(summary).isEmpty())) {
        continue;
      }
      if (termTest != null) {
        if (pageIndex != SearchIndex.getPageIndex(index)) {
          pageIndex = SearchIndex.getPageIndex(index);
          page = log.getSearchIndex().readPage(pageIndex);
          pageTest = termTest.testPage(page);
          rowCount++;
        }
        int offset = SearchIndex.getOffset(index);
        if (page.isIndexed(offset) && !mayMatch(pageTest, summary, offset)) {
          continue;
        }
      }
      rowCount++;
      StoredRecord stored = log.getRecords().findAt(index);
      if (stored != null && matchesRecord(stored.record)) {
        InboxEntry entry = log.getView().createEntry(stored, index);
        entries.add(entry);
        byteCount += entry.message() == null ? 0 : entry.message().content().body().length;
      }
    }
    return new InboxFilter.Batch(entries, index > 1 ? index : 0);
  }

  private void requireFlag(int flag, @Nullable Boolean value) {
    if (value != null) {
      flagMask |= flag;
      requiredFlags |= value ? flag : 0;
    }
  }

  private boolean mayMatch(BiPredicate<Member, Integer> test, int summary, int offset) {
    for (Member sender : listMatchingNames(summary)) {
      if (test.test(sender, offset)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesRecord(InboxRecord record) {
    Member destination = filter.destination();
    return (destination == null || destination.index() == record.stream().destination())
        && (filter.sender() == null
            || filter.sender().test(SenderNames.describeSender(membership, record)));
  }

  private List<Member> listMatchingNames(int summary) {
    return matchingNames.computeIfAbsent(
        InboxSummaries.getSender(summary),
        sender -> {
          List<Member> names = SenderNames.listDescriptions(membership, sender);
          if (filter.sender() != null) {
            names.removeIf(filter.sender().negate());
          }
          return names;
        });
  }
}
