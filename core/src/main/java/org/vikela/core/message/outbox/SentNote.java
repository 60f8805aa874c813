package org.vikela.core.message.outbox;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A row of the outbox. {@code savedMicros} is on the age clock, and {@code contentDigest} is set
 * only for a note with an idempotency key.
 */
record SentNote(
    long index,
    ReceiptHash hash,
    NoteHeader header,
    int sizeBytes,
    long contentDigest,
    long savedWallMillis,
    long savedMicros,
    OutboxState state,
    @Nullable UndeliverableReason reason) {
  static SentNote decode(long index, byte[] row) {
    ByteReader reader = new ByteReader(row);
    OutboxState state = OutboxState.values()[reader.readByte()];
    UndeliverableReason reason =
        state == OutboxState.UNDELIVERABLE ? UndeliverableReason.values()[reader.readByte()] : null;
    return new SentNote(
        index,
        ReceiptHash.read(reader),
        NoteHeader.read(reader),
        reader.readBounded(NoteRequest.MAX_BODY_BYTES),
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        state,
        reason);
  }

  byte[] encode() {
    ByteWriter row = new ByteWriter().writeByte(state.ordinal());
    if (reason != null) {
      row.writeByte(reason.ordinal());
    }
    header.write(hash.write(row)).writeVarint(sizeBytes).writeLong(contentDigest);
    return row.writeLong(savedWallMillis).writeVarint(savedMicros).toByteArray();
  }

  SentNote withState(OutboxState nextState, @Nullable UndeliverableReason nextReason) {
    return new SentNote(
        index,
        hash,
        header,
        sizeBytes,
        contentDigest,
        savedWallMillis,
        savedMicros,
        nextState,
        nextReason);
  }
}
