package org.vikela.core.message.exchange;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Tokens of one note on their way to a peer. Times are on the age clock of the device at hand.
 *
 * @param note null if the peer already holds the note
 * @param tokenCount for the destination, 0 unless it has asked for a token to hold the note back
 * @param inheritedMicros when the copy inherited urgency, or {@link #NOT_INHERITED}
 */
record Transfer(
    long messageId,
    @Nullable SealedNote note,
    long createdMicros,
    int tokenCount,
    long inheritedMicros) {
  static final long NOT_INHERITED = Long.MIN_VALUE;

  /** An upper bound on the encoded size, without the note. */
  static final int MAX_OVERHEAD_BYTES = 20;

  private static final int NOTE_FLAG = 1;
  private static final int INHERITED_FLAG = 2;
  private static final int TOKEN_SHIFT = 2;

  static Transfer of(Copy copy, SealedNote note, int tokenCount, boolean withNote) {
    boolean inherited =
        copy.getPriorityStartMicros() != copy.getCreatedMicros()
            || copy.isUrgent() != copy.wasSentUrgent();
    return new Transfer(
        copy.getMessageId(),
        withNote ? note : null,
        copy.getCreatedMicros(),
        tokenCount,
        inherited && tokenCount > 0 ? copy.getPriorityStartMicros() : NOT_INHERITED);
  }

  /** Returns null if the note refers to a key that this device lacks. */
  static @Nullable Transfer read(ByteReader reader, ExchangeContext context, NoteDeltaCodec codec) {
    long flags = reader.readVarint();
    int tokenCount = (int) Math.min(Integer.MAX_VALUE, flags >>> TOKEN_SHIFT);
    long inheritedMicros =
        (flags & INHERITED_FLAG) != 0 ? context.readStartMicros(reader) : NOT_INHERITED;
    if ((flags & NOTE_FLAG) == 0) {
      return new Transfer(reader.readLong(), null, 0, tokenCount, inheritedMicros);
    }
    long createdMicros = context.readStartMicros(reader);
    SealedNote note = codec.readNote(reader);
    return note == null
        ? null
        : new Transfer(note.getMessageId(), note, createdMicros, tokenCount, inheritedMicros);
  }

  void write(ByteWriter writer, ExchangeContext context, NoteDeltaCodec codec, boolean peerHasKey) {
    boolean inherited = inheritedMicros != NOT_INHERITED;
    int flags = (inherited ? INHERITED_FLAG : 0) | (note != null ? NOTE_FLAG : 0);
    writer.writeVarint(((long) tokenCount << TOKEN_SHIFT) | flags);
    if (inherited) {
      context.writeAge(writer, inheritedMicros);
    }
    if (note == null) {
      writer.writeLong(messageId);
    } else {
      context.writeAge(writer, createdMicros);
      codec.writeNote(writer, note, peerHasKey);
    }
  }

  int getMaxEncodedBytes() {
    return MAX_OVERHEAD_BYTES + (note == null ? 0 : note.bytes().length);
  }

  int getPayloadBytes() {
    return note == null ? 0 : note.getPayloadBytes();
  }
}
