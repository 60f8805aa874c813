package org.vikela.history.codec;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** A growable buffer that {@link ByteInput} reads. */
public final class ByteOutput {
  static final int GROUP_BITS = 7;
  static final int GROUP_MASK = 0x7f;
  static final int CONTINUATION_BIT = 0x80;

  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[64];
  private int size;
  private @Nullable IdentityHashMap<Object, Integer> arrayIndexes;

  /** Returns an output on which {@link #writeArray} writes a repeated instance as a reference. */
  public static ByteOutput withSharedArrays() {
    ByteOutput output = new ByteOutput();
    output.arrayIndexes = new IdentityHashMap<>(1);
    return output;
  }

  /** Writes a zigzag varint: 1 byte for -64 to 63, at most 10. */
  public void writeLong(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remaining = (value << 1) ^ (value >> (Long.SIZE - 1));
    while ((remaining & ~GROUP_MASK) != 0) {
      bytes[size++] = (byte) (remaining | CONTINUATION_BIT);
      remaining >>>= GROUP_BITS;
    }
    bytes[size++] = (byte) remaining;
  }

  /** Writes the length of {@code value}, then its content. */
  public void writeBytes(byte[] value) {
    writeLong(value.length);
    ensureCapacity(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  /** Writes as {@link #writeBytes} does, or the complement of the index of an earlier array. */
  void writeArray(byte[] value) {
    Integer index =
        arrayIndexes == null ? null : arrayIndexes.putIfAbsent(value, arrayIndexes.size());
    if (index == null) {
      writeBytes(value);
    } else {
      writeLong(~index);
    }
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
    if (arrayIndexes != null && !arrayIndexes.isEmpty()) {
      // Clearing would cost the capacity of the largest message so far.
      arrayIndexes = new IdentityHashMap<>(1);
    }
  }

  private void ensureCapacity(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount));
    }
  }
}
