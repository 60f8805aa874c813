package org.vikela.runtime.store;

import java.util.Arrays;
import java.util.BitSet;
import org.vikela.core.platform.StoreKey;

/**
 * A Bloom filter of the database's keys, with no false negatives and at most 5% false positives.
 * Most rows are deleted before they reach the database, and the filter spares it those deletions
 * and most lookups of absent keys. It takes 16 KiB, or 2 bytes a key if that is more.
 */
final class KeyFilter {
  static final int MIN_CAPACITY = 16_384;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final int capacity;
  private final BitSet bits;
  private int addedCount;

  /** Creates the filter of the keys with {@code hashCodes}. */
  KeyFilter(int[] hashCodes) {
    capacity = Math.max(MIN_CAPACITY, 2 * hashCodes.length);
    bits = new BitSet(capacity * Byte.SIZE);
    Arrays.stream(hashCodes).forEach(this::addHashCode);
  }

  void addKey(StoreKey key) {
    if (!mayContain(key)) {
      addHashCode(key.hashCode());
    }
  }

  boolean mayContain(StoreKey key) {
    long hash = key.hashCode() * HASH_MULTIPLIER;
    return bits.get(selectBit(hash)) && bits.get(selectBit(hash * HASH_MULTIPLIER));
  }

  /** Returns whether a new filter is due. Deleted keys still count. */
  boolean isSaturated() {
    return addedCount >= capacity;
  }

  private void addHashCode(int hashCode) {
    long hash = hashCode * HASH_MULTIPLIER;
    bits.set(selectBit(hash));
    bits.set(selectBit(hash * HASH_MULTIPLIER));
    addedCount++;
  }

  private int selectBit(long hash) {
    return (int) (((hash >>> Integer.SIZE) * capacity * Byte.SIZE) >>> Integer.SIZE);
  }
}
