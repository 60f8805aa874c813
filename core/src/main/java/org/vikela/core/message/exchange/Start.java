package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The first message of each direction.
 *
 * @param knownIncarnation the receiver's highest incarnation that the sender can prove to others
 * @param largeBuffer whether the sender holds so many copies that offers need whole ids
 */
record Start(long knownIncarnation, boolean largeBuffer) {
  static Start read(ByteReader reader) {
    return new Start(reader.readVarint(), reader.readBoolean());
  }

  ByteWriter encode() {
    return MessageType.START
        .createMessage()
        .writeVarint(knownIncarnation)
        .writeBoolean(largeBuffer);
  }
}
