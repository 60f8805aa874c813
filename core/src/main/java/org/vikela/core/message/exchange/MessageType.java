package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The first byte of each record on the channel; docs/protocol/messages.md has the formats. */
enum MessageType {
  START(0),
  OFFER(1),
  ANSWER(2),
  BODIES(3),
  RESULT(4),
  ANNOUNCEMENT(5),
  RUMOR_OFFER(6),
  RUMOR_REQUEST(7),
  RUMORS(8),
  CURSORS(9),
  TOKENS(10),
  SETTLEMENT_QUERY(11),
  SETTLEMENT(12),
  PATHS(13),
  OLDEST_PENDING(14),
  /** A record of a later version, which is skipped. */
  UNKNOWN(-1);

  private static final MessageType[] VALUES = values();

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  static MessageType read(ByteReader reader) {
    int code = reader.readByte();
    for (MessageType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    return UNKNOWN;
  }

  ByteWriter createMessage() {
    return new ByteWriter().writeByte(code);
  }

  ByteWriter createMessage(int capacity) {
    return new ByteWriter(capacity).writeByte(code);
  }
}
