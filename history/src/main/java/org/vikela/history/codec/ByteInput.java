package org.vikela.history.codec;

import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteOutput} wrote. Malformed input throws an unchecked exception. */
public final class ByteInput {
  private final byte[] bytes;
  private int offset;

  public ByteInput(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasRemaining() {
    return offset < bytes.length;
  }

  public long readLong() {
    long zigzag = 0;
    int shift = 0;
    int group;
    do {
      group = bytes[offset++];
      zigzag |= (long) (group & ByteOutput.GROUP_MASK) << shift;
      shift += ByteOutput.GROUP_BITS;
    } while ((group & ByteOutput.CONTINUATION_BIT) != 0);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  /** Reads a number of elements, each of which takes at least one byte. */
  public int readCount() {
    int count = readInt();
    Objects.checkFromIndexSize(offset, count, bytes.length);
    return count;
  }

  public byte[] readBytes() {
    int length = readInt();
    Objects.checkFromIndexSize(offset, length, bytes.length);
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }
}
