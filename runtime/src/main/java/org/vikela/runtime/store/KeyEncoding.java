package org.vikela.runtime.store;

import java.util.Arrays;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A {@link StoreKey} as bytes that sort in the same order: its table id, then its key. */
final class KeyEncoding {
  /** Sorts after every encoded key. */
  static final int END_TABLE_ID = 0xffff;

  private KeyEncoding() {}

  static byte[] encodeKey(StoreKey key) {
    return new ByteWriter(Short.BYTES + key.bytes().length)
        .writeFixed(key.tableId(), Short.BYTES)
        .writeRaw(key.bytes())
        .toByteArray();
  }

  static StoreKey decodeKey(byte[] encodedKey) {
    ByteReader reader = new ByteReader(encodedKey);
    int tableId = (int) reader.readFixed(Short.BYTES);
    return new StoreKey(tableId, reader.readRaw(reader.getRemainingBytes()));
  }

  static byte[] encodeFirstKey(int tableId) {
    return encodeKey(new StoreKey(tableId, Row.NO_BYTES));
  }

  /** Returns the lowest key that is greater than {@code encodedKey}. */
  static byte[] getNextKey(byte[] encodedKey) {
    return Arrays.copyOf(encodedKey, encodedKey.length + 1);
  }

  static int compareKeys(byte[] first, byte[] second) {
    return compareKeys(first, 0, first.length, second);
  }

  /** Compares the key of {@code length} bytes at {@code offset} with {@code other}. */
  static int compareKeys(byte[] bytes, int offset, int length, byte[] other) {
    int sharedLength = Math.min(length, other.length);
    for (int index = 0; index < sharedLength; index++) {
      if (bytes[offset + index] != other[index]) {
        return (bytes[offset + index] & 0xff) - (other[index] & 0xff);
      }
    }
    return length - other.length;
  }
}
