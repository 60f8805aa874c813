package org.vikela.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer of big-endian integers, LEB128 varints and length-prefixed byte strings. */
public final class ByteWriter {
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the low {@code byteCount} bytes of {@code value}, the most significant first. */
  public ByteWriter writeFixed(long value, int byteCount) {
    reserve(byteCount);
    for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      buffer[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  public ByteWriter writeInt(int value) {
    return writeFixed(value, Integer.BYTES);
  }

  public ByteWriter writeLong(long value) {
    return writeFixed(value, Long.BYTES);
  }

  ByteWriter writeFloat(float value) {
    return writeInt(Float.floatToIntBits(value));
  }

  /** Writes a non-negative {@code value} in 1 to 9 bytes. */
  public ByteWriter writeVarint(long value) {
    if (value < 0) {
      throw new IllegalStateException("varint value must not be negative: " + value);
    }
    long rest = value;
    while (rest >= 0x80) {
      writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    return writeByte((int) rest);
  }

  /** Writes {@code bytes} with no length prefix. */
  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Consumes the rest of {@code source}, and writes it with no length prefix. */
  public ByteWriter writeRemaining(ByteReader source) {
    int length = source.getRemainingBytes();
    reserve(length);
    source.readInto(buffer, size, length);
    size += length;
    return this;
  }

  /** Writes the length of {@code bytes}, then the bytes. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarint(bytes.length).writeRaw(bytes);
  }

  /** Writes the size of {@code section}, then its content. */
  public ByteWriter writeSection(ByteWriter section) {
    return writeVarint(section.size).writeContent(section);
  }

  /** Writes the content of {@code source} with no length prefix. */
  public ByteWriter writeContent(ByteWriter source) {
    return writeRaw(source.buffer, 0, source.size);
  }

  public ByteWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public int size() {
    return size;
  }

  /** Returns the content, without a copy if it fills the capacity exactly. */
  public byte[] toByteArray() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  private void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + byteCount, buffer.length * 2));
    }
  }
}
