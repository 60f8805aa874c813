package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The latest notes to a facility that have expired with no receipt, which the next headers state. A
 * later receipt proves only that they were shown or had expired.
 */
record ExpiredPositions(Transaction transaction, int facility) {
  /** Follows the rows of {@link FacilityProofs}. */
  private static final int ROW_CODE = 3;

  private static final int HEADER_COUNT_TAG = 1;
  private static final int MAX_RANGE_COUNT = 4;

  /** This many headers after an expiry state it. */
  private static final int HEADER_COUNT = 8;

  void addNote(NoteHeader header) {
    List<Predecessors> ranges =
        readRanges(header)
            .addRange(header.getSource(), header.sequence(), header.sequence())
            .ranges();
    saveRow(
        new CancelledRanges(
            ranges.subList(Math.max(0, ranges.size() - MAX_RANGE_COUNT), ranges.size())),
        HEADER_COUNT);
  }

  /** Removes the note with {@code header}, whose receipt has arrived. */
  void removeNote(NoteHeader header) {
    CancelledRanges stored = readRanges(header);
    if (!stored.containsNote(header)) {
      return;
    }
    List<Predecessors> remaining = new ArrayList<>();
    for (Predecessors range : stored.ranges()) {
      CancelledRanges.NONE
          .addRange(header.getSource(), header.sequence(), header.sequence())
          .filterRanges(removed -> removed.source().equals(range.source()))
          .visitUncancelledRuns(
              range.firstSequence(),
              range.lastSequence(),
              (first, last) ->
                  remaining.add(new Predecessors(range.source(), first, last, ExpiryBounds.NONE)));
    }
    saveRow(new CancelledRanges(remaining), readHeaderCount());
  }

  /** Returns {@code header} with the positions, and counts it. */
  NoteHeader addToHeader(NoteHeader header) {
    CancelledRanges stored = readRanges(header);
    if (!stored.ranges().isEmpty()) {
      saveRow(stored, readHeaderCount() - 1);
    }
    return FacilityFields.addExpired(header, stored);
  }

  private CancelledRanges readRanges(NoteHeader header) {
    return CancelledRanges.readFields(readRow(), header.stream());
  }

  private long readHeaderCount() {
    return new FieldReader(readRow()).getVarint(HEADER_COUNT_TAG);
  }

  private byte[] readRow() {
    return Objects.requireNonNullElse(
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey()), new byte[0]);
  }

  private void saveRow(CancelledRanges ranges, long headerCount) {
    if (headerCount == 0 || ranges.ranges().isEmpty()) {
      transaction.delete(MessageTables.FACILITY_OUTBOUND, encodeKey());
    } else {
      transaction.put(
          MessageTables.FACILITY_OUTBOUND,
          encodeKey(),
          ranges.appendFields(
              new FieldWriter().writeVarint(HEADER_COUNT_TAG, headerCount).toByteArray()));
    }
  }

  private byte[] encodeKey() {
    return FacilityProofs.encodeKey(facility, ROW_CODE);
  }
}
