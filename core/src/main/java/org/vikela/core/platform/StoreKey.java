package org.vikela.core.platform;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key with value equality, in the order of {@link StoreReader#scan}. */
public record StoreKey(int tableId, byte[] bytes) implements Comparable<StoreKey> {
  private static final int HASH_MULTIPLIER = 0x01000193;

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoreKey key
        && tableId == key.tableId
        && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode multiplies by 31, which collides on keys made of small counters.
    int hash = tableId;
    for (byte value : bytes) {
      hash = hash * HASH_MULTIPLIER + value;
    }
    return hash;
  }

  @Override
  public int compareTo(StoreKey other) {
    int order = Integer.compare(tableId, other.tableId);
    int sharedLength = Math.min(bytes.length, other.bytes.length);
    for (int index = 0; order == 0 && index < sharedLength; index++) {
      order = (bytes[index] & 0xff) - (other.bytes[index] & 0xff);
    }
    return order != 0 ? order : bytes.length - other.bytes.length;
  }
}
