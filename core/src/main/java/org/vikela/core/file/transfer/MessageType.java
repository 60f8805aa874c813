package org.vikela.core.file.transfer;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The first byte of a file message. The order is part of the wire format. */
enum MessageType {
  DIGEST,
  BUCKETS,
  HEADS,
  PAGE,
  PULL,
  KEYS,
  SUMMARY,
  EVIDENCE,
  CUSTODY,
  FETCH,
  MANIFEST,
  CHUNK,
  BLOCK,
  DONE,
  PING,
  PONG;

  private static final MessageType[] VALUES = values();

  static MessageType read(ByteReader reader) {
    return VALUES[reader.readBounded(VALUES.length - 1)];
  }

  ByteWriter createMessage() {
    return new ByteWriter().writeByte(ordinal());
  }
}
