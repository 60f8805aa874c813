package org.vikela.core.message.inbox;

import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * An authenticated note whose content is on flash and which is not in the inbox yet.
 *
 * @param sealedId the id by which carriers know it; {@code messageId} is its id in the API
 * @param arrivalAge its age when the age clock read {@code arrivedMicros}
 */
record ArrivedNote(
    long sealedId, long messageId, NoteHeader header, long arrivedMicros, Age arrivalAge) {
  private static final int SEALED_ID_TAG = 1;
  private static final int MESSAGE_ID_TAG = 2;
  private static final int HEADER_TAG = 3;
  private static final int ARRIVED_TAG = 4;
  private static final int AGE_TAG = 5;
  private static final int RESTORED_TAG = 6;

  /** Returns whether {@code row} belongs to {@link RestoredNotes}. */
  static boolean isRestored(byte[] row) {
    return new FieldReader(row).getBoolean(RESTORED_TAG);
  }

  static ArrivedNote decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new ArrivedNote(
        fields.getLong(SEALED_ID_TAG),
        fields.getLong(MESSAGE_ID_TAG),
        NoteHeader.read(fields.getSection(HEADER_TAG)),
        fields.getVarint(ARRIVED_TAG),
        Age.read(fields.getSection(AGE_TAG)));
  }

  byte[] encode() {
    return writeFields().toByteArray();
  }

  byte[] encodeAsRestored() {
    return writeFields().writeBoolean(RESTORED_TAG, true).toByteArray();
  }

  private FieldWriter writeFields() {
    return new FieldWriter()
        .writeLong(SEALED_ID_TAG, sealedId)
        .writeLong(MESSAGE_ID_TAG, messageId)
        .writeBytes(HEADER_TAG, header.write(new ByteWriter()).toByteArray())
        .writeVarint(ARRIVED_TAG, arrivedMicros)
        .writeBytes(AGE_TAG, arrivalAge.write(new ByteWriter()).toByteArray());
  }

  byte[] encodeKey() {
    return header.getSource().encodeNoteKey(header.sequence());
  }

  Age getAge(DeviceClock clock) {
    return arrivalAge.add(clock.getAgeSince(arrivedMicros));
  }

  ArrivedNote withAge(Age age, long nowMicros) {
    return new ArrivedNote(sealedId, messageId, header, nowMicros, age);
  }
}
