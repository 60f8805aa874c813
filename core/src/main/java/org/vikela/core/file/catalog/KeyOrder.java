package org.vikela.core.file.catalog;

import java.util.Arrays;

/** The keys of a catalog in signed order. A title's position is its index in that order. */
public final class KeyOrder {
  private static final int GROWTH_COUNT = 64;

  private long[] keys = new long[0];
  private int[] slots = new int[0];
  private int count;

  KeyOrder() {}

  public int getCount() {
    return count;
  }

  public long getKey(int position) {
    return keys[position];
  }

  /** Returns the position of the least key that is at least {@code key}, or else the count. */
  public int findCeilingPosition(long key) {
    int result = Arrays.binarySearch(keys, 0, count, key);
    return result >= 0 ? result : -result - 1;
  }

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
    int position = findCeilingPosition(key);
    System.arraycopy(keys, position, keys, position + 1, count - position);
    System.arraycopy(slots, position, slots, position + 1, count - position);
    keys[position] = key;
    slots[position] = slot;
    count++;
  }
}
