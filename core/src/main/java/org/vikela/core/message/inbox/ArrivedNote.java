package org.vikela.core.message.inbox;

import org.vikela.core.kernel.Micros;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * An authenticated note whose content is on flash and which is not in the inbox yet.
 *
 * @param createdMicros the latest time on the age clock at which it can have been sent
 */
record ArrivedNote(long messageId, NoteHeader header, long createdMicros, long bodyDigest) {
  static ArrivedNote decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    return new ArrivedNote(
        reader.readLong(), NoteHeader.read(reader), reader.readLong(), reader.readLong());
  }

  byte[] encode() {
    ByteWriter row = header.write(new ByteWriter().writeLong(messageId));
    return row.writeLong(createdMicros).writeLong(bodyDigest).toByteArray();
  }

  /** Returns when every predecessor from {@code nextSequence} on has certainly expired. */
  long getReleaseMicros(long nextSequence) {
    return nextSequence == header.sequence()
        ? createdMicros
        : createdMicros + header.predecessors().getExpirySeconds(nextSequence) * Micros.SECOND;
  }
}
