package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The first message of each direction.
 *
 * @param knownIncarnation the receiver's highest incarnation that the sender can prove to others
 * @param largeBuffer whether the sender holds so many copies that offers need whole ids
 * @param directOnly whether the sender is in a crowd and has not chosen the receiver as a partner
 */
record Start(long knownIncarnation, boolean largeBuffer, boolean directOnly) {
  private static final int LARGE_BUFFER_FLAG = 1;
  private static final int DIRECT_ONLY_FLAG = 2;

  static Start read(ByteReader reader) {
    long knownIncarnation = reader.readVarint();
    int flags = reader.readByte();
    return new Start(
        knownIncarnation, (flags & LARGE_BUFFER_FLAG) != 0, (flags & DIRECT_ONLY_FLAG) != 0);
  }

  /** Returns the flags that hold for both directions. */
  Start mergeFlags(Start other) {
    return new Start(
        knownIncarnation, largeBuffer || other.largeBuffer, directOnly && other.directOnly);
  }

  ByteWriter encode() {
    return MessageType.START
        .createMessage()
        .writeVarint(knownIncarnation)
        .writeByte((largeBuffer ? LARGE_BUFFER_FLAG : 0) | (directOnly ? DIRECT_ONLY_FLAG : 0));
  }
}
