package org.vikela.core.message.inbox;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What a member stores about a facility's notes besides their inbox entries. It outlives deletion.
 */
final class FacilityNotes {
  private static final int HEADER_TAG = 1;
  private static final int RECEIPT_TAG = 2;
  private static final int INDEX_TAG = 3;
  private static final int REPLICATED_TAG = 4;

  /**
   * One note.
   *
   * @param index its first inbox entry
   * @param replicated whether another member is known to have it
   */
  record Note(NoteHeader header, byte[] receipt, long index, boolean replicated) {}

  private final Transaction transaction;
  private final TieredTable table;
  private final RecordTable records;

  FacilityNotes(Transaction transaction, RecordTable records) {
    this.transaction = transaction;
    this.records = records;
    table =
        TieredTable.forIndex(
            transaction, MessageTables.FACILITY_NOTE, MessageTables.PACKED_FACILITY_NOTE);
  }

  @Nullable Note findNote(long messageId) {
    byte[] row = table.findRow(MessageTables.encodeKey(messageId));
    if (row == null) {
      return null;
    }
    FieldReader fields = new FieldReader(row);
    return new Note(
        NoteHeader.read(fields.getSection(HEADER_TAG)),
        fields.getBytes(RECEIPT_TAG),
        fields.getVarint(INDEX_TAG),
        fields.getBoolean(REPLICATED_TAG));
  }

  void addNote(long messageId, NoteHeader header, byte[] receipt, long index) {
    saveNote(messageId, new Note(header, receipt, index, false));
    advanceOrder(encodeSenderKey(header.stream()), SendOrder.of(header));
    advanceLastSequence(header.stream(), header.sequence());
  }

  void markReplicated(long messageId, Note note) {
    saveNote(messageId, new Note(note.header, note.receipt, note.index, true));
  }

  void packNote(long messageId) {
    table.packRow(MessageTables.encodeKey(messageId));
  }

  /** Returns the latest appended note from the sender to the facility of {@code stream}. */
  SendOrder findLatest(StreamId stream) {
    return readOrder(encodeSenderKey(stream));
  }

  /**
   * Returns the highest appended sequence of {@code stream}, even if its sender was reset since.
   */
  long findLastSequence(StreamId stream) {
    return readOrder(encodeStreamKey(stream)).sequence();
  }

  void advanceLastSequence(StreamId stream, long sequence) {
    advanceOrder(encodeStreamKey(stream), SendOrder.of(stream, sequence));
  }

  /** Returns the last sequence of {@code stream} that was skipped without knowing its epoch. */
  long findLastOmitted(StreamId stream) {
    return readOrder(encodeOmittedKey(stream)).sequence();
  }

  void advanceLastOmitted(StreamId stream, long sequence) {
    advanceOrder(encodeOmittedKey(stream), SendOrder.of(stream, sequence));
  }

  private void advanceOrder(byte[] key, SendOrder order) {
    if (order.isAfter(readOrder(key))) {
      transaction.put(
          MessageTables.FACILITY_SENDER, key, order.write(new ByteWriter()).toByteArray());
    }
  }

  private SendOrder readOrder(byte[] key) {
    byte[] row = transaction.get(MessageTables.FACILITY_SENDER, key);
    return row == null ? SendOrder.NONE : SendOrder.read(new ByteReader(row));
  }

  private void saveNote(long messageId, Note note) {
    transaction.writeDeferred(
        MessageTables.FACILITY_NOTE,
        MessageTables.encodeKey(messageId),
        new FieldWriter()
            .writeBytes(HEADER_TAG, note.header.write(new ByteWriter()).toByteArray())
            .writeBytes(RECEIPT_TAG, note.receipt)
            .writeVarint(INDEX_TAG, note.index)
            .writeBoolean(REPLICATED_TAG, note.replicated)
            .toByteArray());
    StoredRecord stored = records.findAt(note.index);
    if (stored != null && stored.record.erased()) {
      packNote(messageId);
    }
  }

  private static byte[] encodeOmittedKey(StreamId stream) {
    return new ByteWriter().writeRaw(encodeStreamKey(stream)).writeVarint(0).toByteArray();
  }

  private static byte[] encodeStreamKey(StreamId stream) {
    return new ByteWriter()
        .writeRaw(encodeSenderKey(stream))
        .writeVarint(stream.senderIncarnation())
        .toByteArray();
  }

  private static byte[] encodeSenderKey(StreamId stream) {
    return new ByteWriter()
        .writeVarint(stream.destination())
        .writeVarint(stream.sender())
        .toByteArray();
  }
}
