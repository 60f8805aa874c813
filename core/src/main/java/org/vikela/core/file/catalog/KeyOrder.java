package org.vikela.core.file.catalog;

import java.util.Arrays;

/** The keys of a catalog in signed order. A title's position is its index in that order. */
final class KeyOrder {
  private static final int GROWTH_COUNT = 64;

  private long[] keys = new long[0];
  private int[] slots = new int[0];
  private int count;

  /** Returns a slot or {@link TitleIndex#ABSENT}. */
  int findSlot(long key) {
    int position = Arrays.binarySearch(keys, 0, count, key);
    return position >= 0 ? slots[position] : TitleIndex.ABSENT;
  }

  int[] listSlots() {
    return Arrays.copyOf(slots, count);
  }

  /** Inserts a new {@code key}, in linear time. */
  void addKey(long key, int slot) {
    if (count == keys.length) {
      keys = Arrays.copyOf(keys, count + GROWTH_COUNT);
      slots = Arrays.copyOf(slots, keys.length);
    }
    int position = -Arrays.binarySearch(keys, 0, count, key) - 1;
    System.arraycopy(keys, position, keys, position + 1, count - position);
    System.arraycopy(slots, position, slots, position + 1, count - position);
    keys[position] = key;
    slots[position] = slot;
    count++;
  }
}
