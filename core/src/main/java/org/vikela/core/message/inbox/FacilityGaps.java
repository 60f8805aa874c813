package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Gives a missing note of a facility one gap on each member, even where it has an {@code elsewhere}
 * entry. Each stream has one row.
 */
final class FacilityGaps {
  /** Follows the key of the stream's {@link CancelledNotes}. */
  private static final int KEY_SUFFIX = 2;

  private static final int PENDING_TAG = 1;
  private static final int MAX_PENDING_COUNT = 4 * InboxEntry.MAX_SEPARATE_GAPS;

  /** Bounds the reads for one gap. The positions after these count as missing. */
  private static final int MAX_CHECKED_POSITIONS = 4_096;

  /**
   * One stream's state.
   *
   * @param appended the positions that have had a gap here; they outlive its deletion
   * @param pending other members' gaps in positions that this member has not passed
   */
  private record Row(CancelledRanges appended, List<InboxRecord> pending) {}

  private final Transaction transaction;
  private final InboxLog log;
  private final Predicate<InboxRecord> isPassed;

  FacilityGaps(Transaction transaction, InboxLog log, Predicate<InboxRecord> isPassed) {
    this.transaction = transaction;
    this.log = log;
    this.isPassed = isPassed;
  }

  /** Appends {@code gap}. If it is out of order, only for the positions that are still missing. */
  void appendGap(InboxRecord gap) {
    EpochStream source = gap.source();
    if (!isPassed.test(gap)) {
      appendRun(source, gap.sequence(), gap.lastSequence(), false);
    } else if (!log.hasGap(source, gap.sequence(), gap.lastSequence())) {
      CancelledRanges cancelled = log.getCancelledNotes().findRanges(source);
      readRow(source.stream())
          .appended
          .filterRanges(range -> range.source().equals(source))
          .visitUncancelledRuns(
              gap.sequence(),
              gap.lastSequence(),
              (start, end) ->
                  cancelled.visitUncancelledRuns(
                      start, end, (first, last) -> appendMissingRuns(source, first, last)));
    }
  }

  /** Applies another member's {@code gap} now, or once its positions are passed. */
  void mergeGap(InboxRecord gap) {
    // Its note's arrival or cancellation also erases a gap.
    boolean valid = !gap.erased() || gap.facts().isSet(Fact.DELETED);
    if (!isPassed.test(gap)) {
      Row row = readRow(gap.source().stream());
      row.pending.removeIf(
          known -> Arrays.equals(known.encodeIdentityKey(), gap.encodeIdentityKey()));
      if (valid && row.pending.size() < MAX_PENDING_COUNT) {
        row.pending.add(gap);
      }
      saveRow(gap.source().stream(), row);
    } else if (valid) {
      appendGap(gap);
      log.getEditor().mergeRecord(gap);
    }
  }

  /**
   * Applies the pending gaps that the appended note with {@code header} has passed, and the
   * expiries that it states. The member who listed their gaps may be lost.
   */
  void appendPassedGaps(NoteHeader header) {
    header.listStatedRanges().stream()
        .map(range -> range.source().stream())
        .distinct()
        .forEach(this::mergePendingGaps);
    FacilityFields.readExpired(header).ranges().stream()
        .map(
            range -> InboxRecord.ofGap(range.source(), range.firstSequence(), range.lastSequence()))
        .filter(isPassed)
        .forEach(this::appendGap);
  }

  private void mergePendingGaps(StreamId stream) {
    Row row = readRow(stream);
    List<InboxRecord> passed = row.pending.stream().filter(isPassed).collect(Collectors.toList());
    if (row.pending.removeAll(passed)) {
      saveRow(stream, row);
      passed.forEach(this::mergeGap);
    }
  }

  private void appendMissingRuns(EpochStream source, long firstSequence, long lastSequence) {
    long start = firstSequence;
    long lastChecked = Math.min(lastSequence, firstSequence + MAX_CHECKED_POSITIONS);
    for (long sequence = firstSequence; sequence <= lastChecked; sequence++) {
      if (log.hasArrived(source, sequence) || log.hasGap(source, sequence, sequence)) {
        appendRun(source, start, sequence - 1, true);
        start = sequence + 1;
      }
    }
    appendRun(source, start, lastSequence, true);
  }

  private void appendRun(EpochStream source, long first, long last, boolean outOfOrder) {
    if (first <= last) {
      log.appendGap(source, first, last, outOfOrder);
      Row row = readRow(source.stream());
      saveRow(source.stream(), new Row(row.appended.addRange(source, first, last), row.pending));
    }
  }

  private Row readRow(StreamId stream) {
    byte[] row =
        Objects.requireNonNullElse(
            transaction.get(MessageTables.CANCELLED_RANGES, encodeKey(stream)), new byte[0]);
    return new Row(
        CancelledRanges.readFields(row, stream),
        new FieldReader(row)
            .listBytes(PENDING_TAG).stream()
                .map(InboxRecord::decode)
                .collect(Collectors.toCollection(ArrayList::new)));
  }

  private void saveRow(StreamId stream, Row row) {
    FieldWriter fields = new FieldWriter();
    row.pending.forEach(gap -> fields.writeBytes(PENDING_TAG, gap.writeFields().toByteArray()));
    transaction.put(
        MessageTables.CANCELLED_RANGES,
        encodeKey(stream),
        row.appended.appendFields(fields.toByteArray()));
  }

  private static byte[] encodeKey(StreamId stream) {
    return stream.write(new ByteWriter()).writeByte(KEY_SUFFIX).toByteArray();
  }
}
