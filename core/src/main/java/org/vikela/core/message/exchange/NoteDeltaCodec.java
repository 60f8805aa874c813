package org.vikela.core.message.exchange;

import static org.vikela.core.message.note.SealedNote.HEADER_OFFSET;
import static org.vikela.core.message.note.SealedNote.KEY_OFFSET;

import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes the notes of one message. A note omits the encapsulated key if it is the previous note's,
 * and a bit mask selects the header bytes that differ from that note's.
 */
final class NoteDeltaCodec {
  private static final int TAIL_OFFSET = HEADER_OFFSET + Short.SIZE;

  private byte[] previous = new byte[TAIL_OFFSET];

  void writeNote(ByteWriter writer, SealedNote note) {
    byte[] bytes = note.bytes();
    boolean withKey = compareWithPrevious(bytes, KEY_OFFSET, HEADER_OFFSET) != 0;
    writer.writeVarint(((long) (bytes.length - TAIL_OFFSET) << 1) | (withKey ? 1 : 0));
    writer.writeRaw(bytes, 0, withKey ? HEADER_OFFSET : KEY_OFFSET);
    writer.writeFixed(compareWithPrevious(bytes, HEADER_OFFSET, TAIL_OFFSET), Short.BYTES);
    for (int index = HEADER_OFFSET; index < TAIL_OFFSET; index++) {
      if (bytes[index] != previous[index]) {
        writer.writeByte(bytes[index]);
      }
    }
    writer.writeRaw(bytes, TAIL_OFFSET, bytes.length - TAIL_OFFSET);
    previous = bytes;
  }

  SealedNote readNote(ByteReader reader) {
    int sizeAndFlag = reader.readBounded(reader.getRemainingBytes() << 1);
    int tailBytes = sizeAndFlag >>> 1;
    int sentBytes = (sizeAndFlag & 1) != 0 ? HEADER_OFFSET : KEY_OFFSET;
    ByteWriter note = new ByteWriter(TAIL_OFFSET + tailBytes).writeRaw(reader.readRaw(sentBytes));
    note.writeRaw(previous, sentBytes, HEADER_OFFSET - sentBytes);
    long mask = reader.readFixed(Short.BYTES);
    for (int index = HEADER_OFFSET; index < TAIL_OFFSET; index++, mask >>>= 1) {
      note.writeByte((mask & 1) == 0 ? previous[index] : reader.readByte());
    }
    previous = note.writeRaw(reader.readRaw(tailBytes)).toByteArray();
    return SealedNote.decode(previous);
  }

  /** Returns a mask of the bytes from {@code start} to {@code end} that differ. */
  private long compareWithPrevious(byte[] bytes, int start, int end) {
    long mask = 0;
    for (int index = start; index < end; index++) {
      mask |= bytes[index] == previous[index] ? 0 : 1L << (index - start);
    }
    return mask;
  }
}
