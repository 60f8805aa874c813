package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The first byte of each message on the channel; docs/protocol/messages.md has the formats. */
enum MessageType {
  START,
  OFFER,
  ANSWER,
  TRANSFER,
  RESULT,

  ANNOUNCEMENT,
  RUMOR_OFFER,
  RUMOR_REQUEST,
  RUMORS,
  CURSORS;

  private static final MessageType[] VALUES = values();

  static MessageType read(ByteReader reader) {
    return VALUES[reader.readBounded(VALUES.length - 1)];
  }

  ByteWriter createMessage() {
    return new ByteWriter().writeByte(ordinal());
  }
}
