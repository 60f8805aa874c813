package org.vikela.core.message.inbox;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A stored inbox entry, without its content. See {@link InboxEntry}.
 *
 * @param note null for a gap
 */
record InboxRow(
    EpochStream source, long sequence, long lastSequence, Stamp appended, @Nullable Note note) {
  private static final int STREAM_TAG = 1;
  private static final int EPOCH_TAG = 2;
  private static final int SEQUENCE_TAG = 3;
  private static final int LAST_SEQUENCE_TAG = 4;
  private static final int DEVICE_INCARNATION_TAG = 5;
  private static final int DEVICE_EPOCH_TAG = 6;
  private static final int WALL_TAG = 7;
  private static final int MESSAGE_ID_TAG = 8;
  private static final int URGENT_TAG = 9;
  private static final int TTL_TAG = 10;
  private static final int DELAY_TAG = 11;
  private static final int QUARANTINED_TAG = 12;
  private static final int LINKED_INDEX_TAG = 13;

  /** The state of this device when it appended an entry. */
  record Stamp(long incarnation, long epoch, long wallMillis) {}

  /** What an entry states about a note that has arrived. */
  record Note(
      long messageId,
      boolean urgent,
      long ttlSeconds,
      Age delay,
      boolean quarantined,
      long linkedIndex) {
    Note withLink(boolean nextQuarantined, long nextLinkedIndex) {
      return new Note(messageId, urgent, ttlSeconds, delay, nextQuarantined, nextLinkedIndex);
    }
  }

  static InboxRow decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new InboxRow(
        new EpochStream(StreamId.read(fields.getSection(STREAM_TAG)), fields.getVarint(EPOCH_TAG)),
        fields.getVarint(SEQUENCE_TAG),
        fields.getVarint(LAST_SEQUENCE_TAG),
        new Stamp(
            fields.getVarint(DEVICE_INCARNATION_TAG),
            fields.getVarint(DEVICE_EPOCH_TAG),
            fields.getLong(WALL_TAG)),
        fields.hasField(MESSAGE_ID_TAG)
            ? new Note(
                fields.getLong(MESSAGE_ID_TAG),
                fields.getBoolean(URGENT_TAG),
                fields.getVarint(TTL_TAG),
                Age.read(fields.getSection(DELAY_TAG)),
                fields.getBoolean(QUARANTINED_TAG),
                fields.getVarint(LINKED_INDEX_TAG))
            : null);
  }

  byte[] encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(STREAM_TAG, source.stream().write(new ByteWriter()).toByteArray())
            .writeVarint(EPOCH_TAG, source.epoch())
            .writeVarint(SEQUENCE_TAG, sequence)
            .writeVarint(LAST_SEQUENCE_TAG, lastSequence)
            .writeVarint(DEVICE_INCARNATION_TAG, appended.incarnation)
            .writeVarint(DEVICE_EPOCH_TAG, appended.epoch)
            .writeLong(WALL_TAG, appended.wallMillis);
    if (note != null) {
      fields
          .writeLong(MESSAGE_ID_TAG, note.messageId)
          .writeBoolean(URGENT_TAG, note.urgent)
          .writeVarint(TTL_TAG, note.ttlSeconds)
          .writeBytes(DELAY_TAG, note.delay.write(new ByteWriter()).toByteArray())
          .writeBoolean(QUARANTINED_TAG, note.quarantined)
          .writeVarint(LINKED_INDEX_TAG, note.linkedIndex);
    }
    return fields.toByteArray();
  }

  byte[] encodeContentKey() {
    return source.encodeNoteKey(sequence);
  }

  InboxRow withNote(Stamp nextAppended, Note nextNote) {
    return new InboxRow(source, sequence, lastSequence, nextAppended, nextNote);
  }
}
