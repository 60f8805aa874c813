package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.PlaceholderFields;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What placeholders have stated about expiry bounds that were already sealed, in one row for each
 * stream. It is on flash, as a held-back note outlives a restart.
 */
final class ExpiryCorrections {
  /** A correction that this limit drops only delays a gap. */
  private static final int MAX_CANCELLATIONS = 256;

  /** Follows the key of the stream's {@link CancelledNotes}. */
  private static final int KEY_SUFFIX = 1;

  private static final int CANCELLATION_TAG = 1;

  /** The position of a cancelled note, with the bounds and the lifetime that its header had. */
  private record Cancellation(Predecessors position, long lifetimeSeconds) {
    long getSequence() {
      return position.lastSequence();
    }

    /** A successor's bound on this note shows how much younger the successor is at least. */
    ExpiryBounds correctBounds(ExpiryBounds bounds) {
      long offsetSeconds = Math.max(0, lifetimeSeconds - bounds.getExpirySeconds(getSequence()));
      return bounds.removeNote(getSequence(), position.expiries().shiftOrigin(offsetSeconds));
    }
  }

  private record Row(List<Cancellation> cancellations, CancelledRanges expired) {}

  private final Transaction transaction;

  ExpiryCorrections(Transaction transaction) {
    this.transaction = transaction;
  }

  void addPlaceholder(NoteHeader header) {
    PlaceholderFields fields = PlaceholderFields.readFrom(header);
    Row known = readRow(header.stream());
    CancelledRanges expired = known.expired.addRanges(fields.expired()).limitToNewest();
    List<Cancellation> cancellations = new ArrayList<>(known.cancellations);
    Cancellation added =
        new Cancellation(
            new Predecessors(
                header.getSource(), header.sequence(), header.sequence(), header.predecessors()),
            fields.lifetimeSeconds());
    if (header.sequence() != PlaceholderFields.EXPIRY_NOTICE_SEQUENCE
        && !cancellations.contains(added)) {
      cancellations.add(added);
    }
    if (cancellations.size() > MAX_CANCELLATIONS) {
      cancellations.remove(0);
    }
    Row next = new Row(cancellations, expired);
    if (!next.equals(known)) {
      saveRow(header.stream(), next);
    }
  }

  /**
   * Returns the age of a note by which its predecessors in {@code range}, from {@code cursor} on,
   * have expired or are {@code cancelled}.
   */
  long computeExpirySeconds(Predecessors range, long cursor, CancelledRanges cancelled) {
    Row row = readRow(range.source().stream());
    long firstLive = cancelled.addRanges(row.expired).skipCancelled(range.source(), cursor);
    if (firstLive > range.lastSequence()) {
      return 0;
    }
    ExpiryBounds bounds = range.expiries();
    row.cancellations.sort(Comparator.comparingLong(Cancellation::getSequence).reversed());
    for (Cancellation cancellation : row.cancellations) {
      if (cancellation.position.source().equals(range.source())) {
        bounds = cancellation.correctBounds(bounds);
      }
    }
    return bounds.getExpirySeconds(firstLive);
  }

  private Row readRow(StreamId stream) {
    byte[] row =
        Objects.requireNonNullElse(
            transaction.get(MessageTables.CANCELLED_RANGES, encodeKey(stream)), new byte[0]);
    List<Cancellation> cancellations = new ArrayList<>();
    for (byte[] encoded : new FieldReader(row).listBytes(CANCELLATION_TAG)) {
      ByteReader reader = new ByteReader(encoded);
      cancellations.add(new Cancellation(Predecessors.read(reader, stream), reader.readVarint()));
    }
    return new Row(cancellations, CancelledRanges.readFields(row, stream));
  }

  private void saveRow(StreamId stream, Row row) {
    FieldWriter fields = new FieldWriter();
    for (Cancellation cancellation : row.cancellations) {
      ByteWriter encoded = cancellation.position.write(new ByteWriter());
      fields.writeBytes(
          CANCELLATION_TAG, encoded.writeVarint(cancellation.lifetimeSeconds).toByteArray());
    }
    transaction.put(
        MessageTables.CANCELLED_RANGES,
        encodeKey(stream),
        row.expired.appendFields(fields.toByteArray()));
  }

  private static byte[] encodeKey(StreamId stream) {
    return stream.write(new ByteWriter()).writeByte(KEY_SUFFIX).toByteArray();
  }
}
