package org.vikela.core.message.api;

import org.vikela.core.wire.ByteWriter;

/** The part of a note that only its sender and destination read. An empty type is unspecified. */
public record NoteContent(String contentType, byte[] body) {
  /** Returns a hash of both parts, which is stored. */
  public long computeDigest() {
    return NoteEvent.computeBodyDigest(
        new ByteWriter().writeString(contentType).writeRaw(body).toByteArray());
  }
}
