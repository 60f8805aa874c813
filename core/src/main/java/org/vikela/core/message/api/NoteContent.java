package org.vikela.core.message.api;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The part of a note that only its sender and destination read. An empty type is unspecified. */
public record NoteContent(String contentType, byte[] body) {
  public static NoteContent decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new NoteContent(reader.readString(), reader.readRaw(reader.getRemainingBytes()));
  }

  public byte[] encode() {
    return new ByteWriter(1 + contentType.length() + body.length)
        .writeString(contentType)
        .writeRaw(body)
        .toByteArray();
  }
}
