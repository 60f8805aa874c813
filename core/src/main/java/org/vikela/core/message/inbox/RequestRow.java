package org.vikela.core.message.inbox;

import java.util.List;
import java.util.stream.Collectors;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A row of {@link MessageTables#SHOWN_REQUEST}: the note that the others of its request repeat.
 *
 * @param sentWallMillis its sender's wall clock, or {@link #UNDATED}
 * @param repeatIndexes the inbox indexes of the repeats that were unmarked when they arrived
 */
record RequestRow(long messageId, long sentWallMillis, List<Long> repeatIndexes) {
  /** The time in a row of release 0.4.0. */
  private static final long UNDATED = Long.MIN_VALUE;

  private static final int SENT_TAG = 1;
  private static final int REPEAT_INDEX_TAG = 2;

  static RequestRow decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    long messageId = reader.readLong();
    FieldReader fields = new FieldReader(reader);
    return new RequestRow(
        messageId,
        fields.getLong(SENT_TAG, UNDATED),
        fields.listBytes(REPEAT_INDEX_TAG).stream()
            .map(index -> new ByteReader(index).readLong())
            .collect(Collectors.toList()));
  }

  /** Compares the times, and the ids if both notes are of the same second. */
  boolean isAfter(long otherWallMillis, long otherMessageId) {
    return sentWallMillis == otherWallMillis
        ? messageId > otherMessageId
        : sentWallMillis > otherWallMillis;
  }

  byte[] encode() {
    FieldWriter fields = new FieldWriter(new ByteWriter().writeLong(messageId));
    fields.writeLong(SENT_TAG, sentWallMillis);
    repeatIndexes.forEach(
        index -> fields.writeBytes(REPEAT_INDEX_TAG, MessageTables.encodeKey(index)));
    return fields.toByteArray();
  }
}
