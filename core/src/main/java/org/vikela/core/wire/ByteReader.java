package org.vikela.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads what {@link ByteWriter} wrote. Any input gives a value or a {@link MalformedDataException},
 * and no read allocates more than the input's size.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  private ByteReader(byte[] buffer, int position, int limit) {
    this.buffer = buffer;
    this.position = position;
    this.limit = limit;
  }

  /** Returns the next byte, from 0 to 255. */
  public int readByte() {
    return buffer[advance(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readFixed(int byteCount) {
    long value = 0;
    for (int index = advance(byteCount); index < position; index++) {
      value = (value << Byte.SIZE) | (buffer[index] & 0xff);
    }
    return value;
  }

  public int readInt() {
    return (int) readFixed(Integer.BYTES);
  }

  public long readLong() {
    return readFixed(Long.BYTES);
  }

  float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  /** Returns a non-negative value. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 9 bytes");
  }

  /** Returns a varint from 0 to {@code maximum}. */
  public int readBounded(int maximum) {
    long value = readVarint();
    if (value > maximum) {
      throw new MalformedDataException("value " + value + " exceeds the maximum " + maximum);
    }
    return (int) value;
  }

  public byte[] readRaw(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(buffer, start, position);
  }

  /** Fills {@code target} from {@code offset} to its end. */
  public void readInto(byte[] target, int offset) {
    readInto(target, offset, target.length - offset);
  }

  /** Copies the next {@code length} bytes to {@code target} at {@code offset}. */
  public void readInto(byte[] target, int offset, int length) {
    System.arraycopy(buffer, advance(length), target, offset, length);
  }

  public byte[] readBytes() {
    return readRaw(readBounded(getRemainingBytes()));
  }

  /** Returns a view of the next length-prefixed byte string, without a copy. */
  public ByteReader readSection() {
    return readSlice(readBounded(getRemainingBytes()));
  }

  /** Returns a view of the next {@code length} bytes. */
  public ByteReader readSlice(int length) {
    int start = advance(length);
    return new ByteReader(buffer, start, position);
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  public void skipBytes(int length) {
    advance(length);
  }

  /** Returns a view of the remaining bytes that has its own position. */
  public ByteReader duplicate() {
    return new ByteReader(buffer, position, limit);
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  private int advance(int length) {
    if (length < 0 || length > limit - position) {
      throw new MalformedDataException(
          "expected " + length + " more bytes, found " + (limit - position));
    }
    position += length;
    return position - length;
  }
}
