package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;

/** The rows of the inbox, with their identity index and summaries. Erased rows are packed. */
final class InboxRows {
  /** The row before the first entry holds the number of entries. */
  static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  private final Transaction transaction;
  private final DeviceClock clock;
  private final TieredTable table;
  private final InboxSummaries summaries;
  private final SearchIndex searchIndex;
  private final Consumer<InboxRow> changeListener;
  private long count;

  InboxRows(
      Transaction transaction,
      DeviceClock clock,
      int selfIndex,
      Consumer<InboxRow> changeListener) {
    this.changeListener = changeListener;
    this.transaction = transaction;
    this.clock = clock;
    table = TieredTable.forLog(transaction, MessageTables.INBOX, MessageTables.INBOX_TOMBSTONE);
    summaries = new InboxSummaries(transaction, selfIndex);
    searchIndex = new SearchIndex(transaction, this::isListed);
    count =
        Math.max(
            MessageTables.loadEntryCount(transaction, MessageTables.INBOX),
            summaries.getLastIndex());
    LostRows lostRows = transaction.getLostRows();
    summaries.computeMissing(count, lostRows.affectsAny(MessageTables.INBOX), this::findRow);
    if (lostRows.affectsAny(MessageTables.INBOX_INDEX)) {
      Predicate<byte[]> isLost =
          MessageTables.createLossTest(transaction, MessageTables.INBOX_INDEX);
      scanRows(
          row -> {
            if (isListed(row.index()) && isLost.test(row.entry().encodeIdentityKey())) {
              saveIdentity(row, transaction::put);
            }
          });
    }
  }

  static void saveIdentity(InboxRow row, TableMigration.RowWriter target) {
    target.put(
        MessageTables.INBOX_INDEX,
        row.entry().encodeIdentityKey(),
        MessageTables.encodeKey(row.index()));
  }

  long getCount() {
    return count;
  }

  InboxSummaries getSummaries() {
    return summaries;
  }

  SearchIndex getSearchIndex() {
    return searchIndex;
  }

  @Nullable InboxRow findRow(long index) {
    if (index < 1 || index > count) {
      return null;
    }
    byte[] row = table.findRow(MessageTables.encodeKey(index));
    return row == null ? null : InboxRow.decode(index, row);
  }

  InboxRow requireRow(long index) {
    InboxRow row = findRow(index);
    if (row == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND, "the inbox has no entry with index " + index);
    }
    return row;
  }

  /** Returns the latest row with an {@link InboxReplica#encodeIdentityKey}, unless it is erased. */
  @Nullable InboxRow findByIdentity(byte[] identityKey) {
    byte[] index = transaction.get(MessageTables.INBOX_INDEX, identityKey);
    return index == null ? null : findRow(new ByteReader(index).readLong());
  }

  /** Returns the last of the rows that were appended by accepting {@code row}, or {@code row}. */
  InboxRow findLatest(InboxRow row) {
    InboxRow latest = row;
    for (InboxRow next = findRow(row.successorIndex());
        next != null && next.origin().acceptedFromIndex() == latest.index();
        next = findRow(next.successorIndex())) {
      latest = next;
    }
    return latest;
  }

  /**
   * Returns the highest sequence of {@code stream} that has an entry, or 0. Reads the whole log.
   */
  long findLastSequence(StreamId stream) {
    AtomicLong lastSequence = new AtomicLong();
    scanRows(
        row -> {
          if (row.source().stream().equals(stream)) {
            lastSequence.accumulateAndGet(row.lastSequence(), Math::max);
          }
        });
    return lastSequence.get();
  }

  /** Visits every row that damage has left. */
  void scanRows(Consumer<InboxRow> visitor) {
    for (long index = 1; index <= count; index++) {
      InboxRow row = findRow(index);
      if (row != null) {
        visitor.accept(row);
      }
    }
  }

  InboxRow appendRow(InboxReplica entry, InboxRow.Origin origin) {
    transaction.put(MessageTables.INBOX, COUNT_KEY, MessageTables.encodeKey(++count));
    InboxRow row = saveRow(count, entry, origin, 0, false, false, MarkState.NONE);
    InboxRow owner = findByIdentity(entry.encodeIdentityKey());
    // A sender chooses its note's id, and must not take over that of another sender's note.
    if (!entry.erased()
        && (owner == null
            || owner.source().stream().sender() == entry.source().stream().sender())) {
      saveIdentity(row, transaction::put);
    }
    return row;
  }

  /** Replaces {@code row}. A row that is no longer listed gives up its identity. */
  InboxRow updateRow(InboxRow row, InboxReplica entry, long successorIndex) {
    boolean wasListed = isListed(row.index());
    InboxRow updated =
        saveRow(
            row.index(),
            entry,
            row.origin(),
            successorIndex,
            row.listedAsDamaged(),
            row.repairedInPlace(),
            row.gapMarks());
    if (!wasListed || isListed(row.index())) {
      return updated;
    }
    searchIndex.removeDigest(row.index());
    if (Arrays.equals(
        transaction.get(MessageTables.INBOX_INDEX, entry.encodeIdentityKey()),
        MessageTables.encodeKey(row.index()))) {
      transaction.delete(MessageTables.INBOX_INDEX, entry.encodeIdentityKey());
    }
    return updated;
  }

  InboxRow setListedAsDamaged(InboxRow row) {
    return saveRow(
        row.index(),
        row.entry(),
        row.origin(),
        row.successorIndex(),
        true,
        row.repairedInPlace(),
        row.gapMarks());
  }

  InboxRow setGapMarks(InboxRow row, MarkState gapMarks) {
    return saveRow(
        row.index(),
        row.entry(),
        row.origin(),
        row.successorIndex(),
        row.listedAsDamaged(),
        row.repairedInPlace(),
        gapMarks);
  }

  /** Clears {@code listedAsDamaged}, with which a later acceptance would make the row a gap. */
  void setRepairedInPlace(InboxRow row) {
    saveRow(
        row.index(), row.entry(), row.origin(), row.successorIndex(), false, true, MarkState.NONE);
  }

  private boolean isListed(long index) {
    return (summaries.getSummary(index) & InboxSummaries.LISTED) != 0;
  }

  private InboxRow saveRow(
      long index,
      InboxReplica entry,
      InboxRow.Origin origin,
      long successorIndex,
      boolean listedAsDamaged,
      boolean repairedInPlace,
      MarkState gapMarks) {
    InboxRow row =
        new InboxRow(
            index,
            entry,
            origin,
            successorIndex,
            clock.getAgeMicros(),
            listedAsDamaged,
            repairedInPlace,
            gapMarks);
    byte[] key = MessageTables.encodeKey(index);
    if (entry.erased()) {
      table.putPacked(key, row.encode());
    } else {
      transaction.put(MessageTables.INBOX, key, row.encode());
    }
    summaries.updateSummary(index, row);
    changeListener.accept(row);
    return row;
  }
}
