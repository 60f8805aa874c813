package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/** The cancellations that senders have stated, in one row for each stream. */
final class CancelledNotes {
  private final Transaction transaction;
  private final RecordTable records;
  private final RecordWriter writer;

  // The row that was read last. Each note reads its stream's row several times.
  private @Nullable StreamId decodedStream;
  private byte[] decodedRow = {};
  private CancelledRanges decodedRanges = CancelledRanges.NONE;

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
    List<Predecessors> stated = new ArrayList<>();
    for (Predecessors range : readRow(stream).ranges()) {
      stated.add(
          new Predecessors(
              anyEpoch, range.firstSequence(), range.lastSequence(), ExpiryBounds.NONE));
    }
    List<Predecessors> ranges =
        new ArrayList<>(CancelledRanges.NONE.addRanges(new CancelledRanges(stated)).ranges());
    ranges.sort(Comparator.comparingLong(Predecessors::firstSequence));
    return ranges;
  }

  /** Stores {@code stated}, and returns whether any of it was new. */
  boolean addRanges(CancelledRanges stated) {
    boolean changed = false;
    Set<StreamId> streams = new TreeSet<>();
    stated.ranges().forEach(range -> streams.add(range.source().stream()));
    for (StreamId stream : streams) {
      CancelledRanges known = readRow(stream);
      CancelledRanges added = stated.filterByStream(stream);
      CancelledRanges merged = known.addRanges(added);
      if (!merged.equals(known)) {
        transaction.put(
            MessageTables.CANCELLED_RANGES, encodeKey(stream), merged.appendFields(new byte[0]));
        added
            .filterRanges(
                range ->
                    known.skipCancelled(range.source(), range.firstSequence())
                        <= range.lastSequence())
            .ranges()
            .forEach(this::unlistEntries);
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
    if (row == null) {
      return CancelledRanges.NONE;
    } else if (!stream.equals(decodedStream) || !Arrays.equals(row, decodedRow)) {
      decodedStream = stream;
      decodedRow = row;
      decodedRanges = CancelledRanges.readFields(row, stream);
    }
    return decodedRanges;
  }

  private static byte[] encodeKey(StreamId stream) {
    return stream.write(new ByteWriter()).toByteArray();
  }
}
