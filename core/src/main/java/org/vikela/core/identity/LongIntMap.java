package org.vikela.core.identity;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An open-addressing map without removal. An entry costs 16 to 32 bytes, a boxed one about 80. */
final class LongIntMap {
  static final int ABSENT = -1;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private long[] keys = new long[2];

  /** Each value plus one, so that 0 marks a free slot. */
  private int[] values = new int[2];

  private int size;

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  int get(long key) {
    return size == 0 ? ABSENT : values[findSlot(key)] - 1;
  }

  /** Sets {@code key} to a non-negative {@code value}. */
  void put(long key, int value) {
    int slot = findSlot(key);
    size += values[slot] == 0 ? 1 : 0;
    keys[slot] = key;
    values[slot] = value + 1;
    if (size * 4 > keys.length * 3) {
      doubleCapacity();
    }
  }

  LongStream listKeys() {
    return IntStream.range(0, keys.length)
        .filter(slot -> values[slot] != 0)
        .mapToLong(slot -> keys[slot]);
  }

  private int findSlot(long key) {
    int mask = keys.length - 1;
    int slot = (int) ((key * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(mask));
    while (values[slot] != 0 && keys[slot] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void doubleCapacity() {
    long[] oldKeys = keys;
    int[] oldValues = values;
    keys = new long[2 * oldKeys.length];
    values = new int[keys.length];
    size = 0;
    for (int slot = 0; slot < oldKeys.length; slot++) {
      if (oldValues[slot] != 0) {
        put(oldKeys[slot], oldValues[slot] - 1);
      }
    }
  }
}
