package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/** The cancellations that senders have stated, in one row for each stream. */
final class CancelledNotes {
  private final Transaction transaction;
  private final RecordTable records;
  private final RecordWriter writer;

  CancelledNotes(Transaction transaction, RecordTable records, RecordWriter writer) {
    this.transaction = transaction;
    this.records = records;
    this.writer = writer;
  }

  CancelledRanges findRanges(EpochStream source) {
    return readRow(source.stream()).filterRanges(range -> range.source().equals(source));
  }

  /**
   * Returns the disjoint ranges of sequences that any epoch of {@code stream} has cancelled, in
   * order.
   */
  List<Predecessors> listCancelledSequences(StreamId stream) {
    EpochStream anyEpoch = new EpochStream(stream, Epochs.NONE);
    CancelledRanges merged = CancelledRanges.NONE;
    for (Predecessors range : readRow(stream).ranges()) {
      merged = merged.addRange(anyEpoch, range.firstSequence(), range.lastSequence());
    }
    List<Predecessors> ranges = new ArrayList<>(merged.ranges());
    ranges.sort(Comparator.comparingLong(Predecessors::firstSequence));
    return ranges;
  }

  /** Stores {@code stated}, and returns whether any of it was new. */
  boolean addRanges(CancelledRanges stated) {
    boolean changed = false;
    for (Predecessors range : stated.ranges()) {
      StreamId stream = range.source().stream();
      CancelledRanges known = readRow(stream);
      CancelledRanges merged =
          known.addRange(range.source(), range.firstSequence(), range.lastSequence());
      if (!merged.equals(known)) {
        transaction.put(
            MessageTables.CANCELLED_RANGES, encodeKey(stream), merged.appendFields(new byte[0]));
        unlistEntries(range);
        changed = true;
      }
    }
    return changed;
  }

  /**
   * Unlists the gap and {@code elsewhere} entries that were appended before the cancellation came.
   */
  private void unlistEntries(Predecessors range) {
    long lastSequence =
        Math.min(range.lastSequence(), range.firstSequence() + InboxEntry.MAX_SEPARATE_GAPS);
    for (long sequence = range.firstSequence(); sequence <= lastSequence; sequence++) {
      StoredRecord stored = records.findRange(range.source(), sequence, sequence);
      if (stored != null) {
        writer.unlistRange(stored, 0);
      }
    }
  }

  CancelledRanges readRow(StreamId stream) {
    byte[] row = transaction.get(MessageTables.CANCELLED_RANGES, encodeKey(stream));
    return row == null ? CancelledRanges.NONE : CancelledRanges.readFields(row, stream);
  }

  private static byte[] encodeKey(StreamId stream) {
    return stream.write(new ByteWriter()).toByteArray();
  }
}
