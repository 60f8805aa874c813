package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.PackedTable;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The receipt and envelope of each received note, written once, on arrival, under the note's
 * position in its stream. Erasure keeps the position and the receipt.
 */
public final class NotePayloads {
  /** The row of a note whose payload was damaged. A repeated note restores it. */
  private static final byte[] LOST_PAYLOAD = {};

  private final Transaction transaction;
  private final PackedTable erasedReceipts;

  public NotePayloads(Transaction transaction) {
    this.transaction = transaction;
    erasedReceipts =
        new PackedTable(transaction, MessageTables.ERASED_RECEIPT, NotePayloads::getPageKey);
  }

  public @Nullable NoteEnvelope findEnvelope(InboxRecord record) {
    return decodeEnvelope(findPayload(record));
  }

  /** Returns the content of the held-back note with {@code key}. */
  @Nullable NoteContent findHeldContent(byte[] key) {
    NoteEnvelope envelope = decodeEnvelope(transaction.get(MessageTables.INBOX_CONTENT, key));
    return envelope == null ? null : envelope.content();
  }

  private static @Nullable NoteEnvelope decodeEnvelope(byte @Nullable [] payload) {
    if (payload == null || Arrays.equals(payload, LOST_PAYLOAD)) {
      return null;
    }
    ByteReader reader = new ByteReader(payload);
    reader.skipBytes(ReceiptHash.RECEIPT_BYTES);
    return NoteEnvelope.decode(reader);
  }

  @Nullable NoteContent findContent(InboxRecord record) {
    NoteEnvelope envelope = findEnvelope(record);
    return envelope == null ? null : envelope.content();
  }

  /** Returns null if {@code record} is no note, or is erased or damaged. */
  byte @Nullable [] findPayload(InboxRecord record) {
    byte[] row =
        record.isNote()
            ? transaction.get(MessageTables.INBOX_CONTENT, record.encodePayloadKey())
            : null;
    return Arrays.equals(row, LOST_PAYLOAD) ? null : row;
  }

  boolean isLost(InboxRecord record) {
    return record.isNote() && findPayload(record) == null;
  }

  void savePayload(byte[] key, byte[] payload) {
    transaction.put(MessageTables.INBOX_CONTENT, key, payload);
  }

  void markLost(byte[] key) {
    savePayload(key, LOST_PAYLOAD);
  }

  boolean containsKey(byte[] key) {
    return transaction.get(MessageTables.INBOX_CONTENT, key) != null
        || erasedReceipts.findRow(key) != null;
  }

  /** Returns null if there is no receipt, and an empty array if the payload should be restored. */
  byte @Nullable [] findReceipt(byte[] key) {
    byte[] row = transaction.get(MessageTables.INBOX_CONTENT, key);
    if (row != null) {
      return Arrays.copyOf(row, Math.min(row.length, ReceiptHash.RECEIPT_BYTES));
    }
    byte[] receipt = erasedReceipts.findRow(key);
    return Arrays.equals(receipt, LOST_PAYLOAD) ? null : receipt;
  }

  void keepOnlyReceipt(byte[] key) {
    erasedReceipts.putRow(key, Objects.requireNonNullElse(findReceipt(key), LOST_PAYLOAD));
    transaction.delete(MessageTables.INBOX_CONTENT, key);
  }

  /** A page holds 256 sequences of a stream, whatever their epochs. */
  private static byte[] getPageKey(byte[] key) {
    return StreamId.read(new ByteReader(key))
        .write(new ByteWriter())
        .writeRaw(key, key.length - Integer.BYTES, Integer.BYTES - 1)
        .toByteArray();
  }
}
