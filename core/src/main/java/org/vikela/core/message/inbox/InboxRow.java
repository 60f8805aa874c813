package org.vikela.core.message.inbox;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A stored inbox entry, without its content. See {@link InboxEntry}.
 *
 * @param changedMicros the age clock when the entry was appended or last marked
 * @param listedAsDamaged whether a client's cursor may have passed the note while its content was
 *     lost
 * @param repairedInPlace whether a copy restored the lost content without a new entry
 * @param gapMarks the {@code read} and {@code answered} marks that were set while the content was
 *     lost; they are never shared, and a repair clears them
 */
record InboxRow(
    long index,
    InboxReplica entry,
    Origin origin,
    long successorIndex,
    long changedMicros,
    boolean listedAsDamaged,
    boolean repairedInPlace,
    MarkState gapMarks) {
  /** The {@code changedMicros} of an entry from storage format 1. */
  static final long UNDATED = 0;

  private static final int DEVICE_INCARNATION_TAG = 5;
  private static final int DEVICE_EPOCH_TAG = 6;
  private static final int WALL_TAG = 7;
  private static final int AGE_TAG = 26;
  private static final int OUT_OF_ORDER_TAG = 27;
  private static final int ACCEPTED_FROM_TAG = 28;
  private static final int SUCCESSOR_TAG = 29;
  private static final int CHANGED_TAG = 30;
  private static final int LISTED_AS_DAMAGED_TAG = 31;
  private static final int REPAIRED_IN_PLACE_TAG = 32;
  private static final int GAP_MARKS_TAG = 33;

  /** How an entry was appended. The two clock readings are those of the note's arrival. */
  record Origin(
      long incarnation,
      long epoch,
      long wallMillis,
      long ageMicros,
      boolean outOfOrder,
      long acceptedFromIndex) {}

  static InboxRow decode(long index, byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new InboxRow(
        index,
        InboxReplica.readFields(fields),
        new Origin(
            fields.getVarint(DEVICE_INCARNATION_TAG),
            fields.getVarint(DEVICE_EPOCH_TAG),
            fields.getLong(WALL_TAG),
            fields.getVarint(AGE_TAG, 0),
            fields.getBoolean(OUT_OF_ORDER_TAG),
            fields.getVarint(ACCEPTED_FROM_TAG, 0)),
        fields.getVarint(SUCCESSOR_TAG, 0),
        fields.getVarint(CHANGED_TAG, 0),
        fields.getBoolean(LISTED_AS_DAMAGED_TAG),
        fields.getBoolean(REPAIRED_IN_PLACE_TAG),
        fields.hasField(GAP_MARKS_TAG)
            ? MarkState.decode(fields.getFields(GAP_MARKS_TAG))
            : MarkState.NONE);
  }

  byte[] encode() {
    FieldWriter fields =
        entry
            .writeFields()
            .writeVarint(DEVICE_INCARNATION_TAG, origin.incarnation)
            .writeVarint(DEVICE_EPOCH_TAG, origin.epoch)
            .writeLong(WALL_TAG, origin.wallMillis)
            .writeNonZero(AGE_TAG, keepsAgeStamp() ? origin.ageMicros : 0)
            .writeBoolean(OUT_OF_ORDER_TAG, origin.outOfOrder)
            .writeNonZero(ACCEPTED_FROM_TAG, origin.acceptedFromIndex)
            .writeNonZero(SUCCESSOR_TAG, successorIndex)
            .writeNonZero(CHANGED_TAG, entry.erased() ? 0 : changedMicros)
            .writeBoolean(LISTED_AS_DAMAGED_TAG, listedAsDamaged)
            .writeBoolean(REPAIRED_IN_PLACE_TAG, repairedInPlace);
    if (!gapMarks.equals(MarkState.NONE)) {
      fields.writeBytes(GAP_MARKS_TAG, gapMarks.encode().toByteArray());
    }
    return fields.toByteArray();
  }

  /** A retraction's tombstone needs its stamp for the comparison with a revocation's cutoff. */
  private boolean keepsAgeStamp() {
    InboxReplica.Note note = entry.note();
    return !entry.erased() || (note != null && note.retractedId() != null);
  }

  /** Returns the marks that this device shows: the shared ones and {@code gapMarks}. */
  InboxMarks getVisibleMarks() {
    InboxMarks shared = entry.marks().toMarks();
    InboxMarks local = gapMarks.toMarks();
    return new InboxMarks(
        shared.read() || local.read(),
        shared.answered() || local.answered(),
        shared.forwarded(),
        shared.setAsideReason());
  }

  /** Returns whether this note has a successor that a repair appended. It stays damaged. */
  boolean isReplacedByRepair() {
    boolean exempted = entry.isQuarantinedByRestore();
    return entry.isNote()
        && successorIndex != 0
        && (listedAsDamaged || (entry.marks().acceptCount() == 0 && !exempted));
  }

  /** An erased row may have no age stamp, so its result is the date's advance. */
  long estimateMicrosSinceArrival(DeviceClock clock) {
    return entry.erased()
        ? Math.max(0, clock.getReading().wallMillis() - origin.wallMillis) * Micros.MILLISECOND
        : clock.getAgeSince(origin.ageMicros).estimateMicros();
  }

  EpochStream source() {
    return entry.source();
  }

  long lastSequence() {
    return entry.lastSequence();
  }
}
