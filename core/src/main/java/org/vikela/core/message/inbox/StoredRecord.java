package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * An {@link InboxRecord} with what only this device knows about it. It is the row of its first
 * position; the row of a later position points to that.
 */
public final class StoredRecord {
  private static final int POSITION_TAG = 5;
  private static final int FIRST_INDEX_TAG = 6;
  private static final int WALL_TAG = 7;
  private static final int LOCAL_DELETION_TAG = 25;
  private static final int ARRIVED_TAG = 26;
  private static final int OUT_OF_ORDER_TAG = 27;
  private static final int REPAIRED_INDEX_TAG = 28;
  private static final int REPLACEMENT_TAG = 29;
  private static final int CHANGED_TAG = 30;
  private static final int GAP_MARKS_TAG = 31;

  /** Why a client's cursor may have passed a position without its note. The ordinal is stored. */
  public enum Withholding {
    NONE,
    /** The position has never been a message. */
    QUARANTINED,
    DAMAGED,
    /** The position was a message before its quarantine, so another client may have its note. */
    QUARANTINED_LATER;

    boolean isQuarantine() {
      return this == QUARANTINED || this == QUARANTINED_LATER;
    }
  }

  /** An index of the inbox, which this device appended in {@code incarnation} and {@code epoch}. */
  public record Position(long index, long incarnation, long epoch, Withholding withholding) {}

  public InboxRecord record;

  /** In ascending order. A note is appended again for the clients that may have passed it. */
  public final List<Position> positions = new ArrayList<>();

  /** The date of the arrival, for display. */
  public long wallMillis;

  /** The age clock at the arrival; 0 in a tombstone, and in a record of storage format 1. */
  public long arrivedMicros;

  /** The age clock at the last change of a fact, from which retention counts; 0 likewise. */
  public long changedMicros;

  public boolean outOfOrder;

  /** For a gap or an {@code elsewhere} entry, the index of the note that replaced it, or 0. */
  public long replacementIndex;

  /** The latest position at which a copy restored the payload without a new position, or 0. */
  public long repairedIndex;

  /** Whether the note was erased while it was damaged, or while this device was no member. */
  public boolean deletedLocally;

  /** The marks that were set while the payload was damaged. A repair clears them. */
  public Facts gapMarks = Facts.NONE;

  public StoredRecord(InboxRecord record) {
    this.record = record;
  }

  /** Returns the first position of the record that {@code row}, at {@code index}, is or names. */
  static long readFirstIndex(long index, FieldReader row) {
    return row.getVarint(FIRST_INDEX_TAG, index);
  }

  static StoredRecord decode(long firstIndex, FieldReader fields) {
    StoredRecord stored = new StoredRecord(InboxRecord.readFields(fields));
    Withholding[] withholdings = Withholding.values();
    for (ByteReader reader = fields.getSection(POSITION_TAG); reader.hasRemaining(); ) {
      stored.positions.add(
          new Position(
              firstIndex + reader.readVarint(),
              reader.readVarint(),
              reader.readVarint(),
              withholdings[reader.readBounded(withholdings.length - 1)]));
    }
    stored.wallMillis = fields.getLong(WALL_TAG);
    stored.arrivedMicros = fields.getVarint(ARRIVED_TAG, 0);
    stored.changedMicros = fields.getVarint(CHANGED_TAG, 0);
    stored.outOfOrder = fields.getBoolean(OUT_OF_ORDER_TAG);
    stored.replacementIndex = fields.getVarint(REPLACEMENT_TAG, 0);
    stored.repairedIndex = fields.getVarint(REPAIRED_INDEX_TAG, 0);
    stored.deletedLocally = fields.getBoolean(LOCAL_DELETION_TAG);
    if (fields.hasField(GAP_MARKS_TAG)) {
      stored.gapMarks = Facts.read(fields.getSection(GAP_MARKS_TAG));
    }
    return stored;
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    ByteWriter encodedPositions = new ByteWriter();
    for (Position position : positions) {
      encodedPositions.writeVarint(position.index - getFirstIndex());
      encodedPositions.writeVarint(position.incarnation).writeVarint(position.epoch);
      encodedPositions.writeVarint(position.withholding.ordinal());
    }
    FieldWriter fields =
        record
            .writeFields()
            .writeBytes(POSITION_TAG, encodedPositions.toByteArray())
            .writeLong(WALL_TAG, wallMillis)
            .writeNonZero(ARRIVED_TAG, record.erased() ? 0 : arrivedMicros)
            .writeNonZero(CHANGED_TAG, record.erased() ? 0 : changedMicros)
            .writeBoolean(OUT_OF_ORDER_TAG, outOfOrder)
            .writeNonZero(REPLACEMENT_TAG, replacementIndex)
            .writeNonZero(REPAIRED_INDEX_TAG, repairedIndex)
            .writeBoolean(LOCAL_DELETION_TAG, deletedLocally);
    if (!gapMarks.equals(Facts.NONE)) {
      fields.writeBytes(GAP_MARKS_TAG, gapMarks.encode());
    }
    return fields.toByteArray();
  }

  /** Returns the row of each position after the first. */
  byte[] encodePointer() {
    return new FieldWriter().writeVarint(FIRST_INDEX_TAG, getFirstIndex()).toByteArray();
  }

  long getFirstIndex() {
    return positions.get(0).index;
  }

  Position getLatest() {
    return positions.get(positions.size() - 1);
  }

  /** Returns the offset of {@code index} in {@link #positions}, or -1. */
  int findOffset(long index) {
    int offset = positions.size() - 1;
    while (offset >= 0 && positions.get(offset).index != index) {
      offset--;
    }
    return offset;
  }

  /** Changes the latest position. */
  void setWithholding(Withholding withholding) {
    Position latest = getLatest();
    positions.set(
        positions.size() - 1,
        new Position(latest.index, latest.incarnation, latest.epoch, withholding));
  }

  /**
   * Returns whether other members must not learn of this tombstone, as they would refuse the note.
   */
  boolean isUnshared() {
    return deletedLocally && !record.facts().isSet(Fact.DELETED);
  }
}
