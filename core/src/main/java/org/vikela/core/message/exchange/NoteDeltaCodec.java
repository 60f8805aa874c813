package org.vikela.core.message.exchange;

import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes the notes of one message. Consecutive notes mostly share their destination, incarnations
 * and time to live, so only the header bytes that differ from the previous note's are sent.
 */
final class NoteDeltaCodec {
  /** The compared bytes follow the receipt hash; a bit mask selects those that are sent. */
  private static final int START = 2 * Long.BYTES;

  private static final int END = START + Short.SIZE;

  private byte[] previous = new byte[END];

  void writeNote(ByteWriter writer, SealedNote note) {
    byte[] bytes = note.bytes();
    int mask = 0;
    for (int index = START; index < END; index++) {
      mask |= bytes[index] == previous[index] ? 0 : 1 << (index - START);
    }
    writer.writeVarint(bytes.length - END).writeRaw(bytes, 0, START).writeFixed(mask, Short.BYTES);
    for (int index = START; index < END; index++) {
      if (bytes[index] != previous[index]) {
        writer.writeByte(bytes[index]);
      }
    }
    writer.writeRaw(bytes, END, bytes.length - END);
    previous = bytes;
  }

  SealedNote readNote(ByteReader reader) {
    int tailBytes = reader.readBounded(reader.getRemainingBytes());
    ByteWriter note = new ByteWriter(END + tailBytes).writeRaw(reader.readRaw(START));
    long mask = reader.readFixed(Short.BYTES);
    for (int index = START; index < END; index++) {
      note.writeByte(((mask >>> (index - START)) & 1) == 0 ? previous[index] : reader.readByte());
    }
    previous = note.writeRaw(reader.readRaw(tailBytes)).toByteArray();
    return SealedNote.decode(previous);
  }
}
