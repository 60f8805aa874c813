package org.vikela.runtime.direct;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.commons.io.function.IOConsumer;

/** A unit of a {@link MultipathStream}: a type byte, a 16-bit length and the content. */
record Segment(int type, byte[] content) {
  /** Stream bytes that follow the last ones on this path. */
  static final int DATA = 0;

  /** The 64-bit stream offset of this path's next {@link #DATA}. */
  static final int SEEK = 1;

  /** The 64-bit count of stream bytes that the sender of this segment has consumed. */
  static final int ACKNOWLEDGEMENT = 2;

  static final int END = 3;

  /** Asks for a {@link #GROUP_OFFER}. */
  static final int GROUP_REQUEST = 4;

  /** A {@link GroupOffer}, or no content if the request is refused. */
  static final int GROUP_OFFER = 5;

  /** Bounds what an acknowledgement or a group offer waits for. */
  static final int MAX_DATA_BYTES = 2 << 10;

  Segment(int type) {
    this(type, new byte[0]);
  }

  static Segment encodeOffset(int type, long offset) {
    return new Segment(type, ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
  }

  /**
   * Passes the next segment to {@code handler}: {@link #DATA} in parts as they arrive, so that no
   * timeout depends on a segment's duration.
   */
  static void readSegment(DataInputStream input, IOConsumer<Segment> handler) throws IOException {
    int type = input.readUnsignedByte();
    byte[] content = new byte[input.readUnsignedShort()];
    if (type != DATA) {
      input.readFully(content);
      handler.accept(new Segment(type, content));
      return;
    }
    for (int offset = 0; offset < content.length; ) {
      int byteCount = input.read(content, offset, content.length - offset);
      if (byteCount < 0) {
        throw new EOFException("the path closed within a segment");
      }
      handler.accept(new Segment(DATA, Arrays.copyOfRange(content, offset, offset + byteCount)));
      offset += byteCount;
    }
  }

  long decodeOffset() throws IOException {
    return openContent().readLong();
  }

  DataInputStream openContent() {
    return new DataInputStream(new ByteArrayInputStream(content));
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeByte(type);
    output.writeShort(content.length);
    output.write(content);
  }
}
