package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A value and a time for each device in range, by roster index, in order of insertion. The entries
 * of a crowd are rarely in the processor's cache, so rows and their hash index are small primitive
 * arrays. A search costs O(1), and a removal O(n).
 */
public final class SightingTable<V> {
  private static final int HASH_MULTIPLIER = 0x9e3779b9;

  private final List<V> values = new ArrayList<>();
  private int[] memberIndexes = {};
  private long[] timesMicros = {};

  /** A hash table with linear probing, at most half full; a slot holds a row plus 1, or 0. */
  private int[] slots = new int[1];

  public int size() {
    return values.size();
  }

  public @Nullable V findValue(int memberIndex) {
    int row = findRow(memberIndex);
    return row < size() ? values.get(row) : null;
  }

  /** Returns the time of {@code memberIndex}, or {@link Long#MIN_VALUE} if it has no entry. */
  public long findTimeMicros(int memberIndex) {
    int row = findRow(memberIndex);
    return row < size() ? timesMicros[row] : Long.MIN_VALUE;
  }

  /** Adds an entry, or replaces one without changing the order. */
  public void putEntry(int memberIndex, long timeMicros, V value) {
    int row = findRow(memberIndex);
    if (row < size()) {
      values.set(row, value);
    } else {
      if (row == memberIndexes.length) {
        memberIndexes = Arrays.copyOf(memberIndexes, Math.max(2, 2 * row));
        timesMicros = Arrays.copyOf(timesMicros, memberIndexes.length);
        slots = new int[2 * memberIndexes.length];
        indexRows();
      }
      memberIndexes[row] = memberIndex;
      slots[findSlot(memberIndex)] = row + 1;
      values.add(value);
    }
    timesMicros[row] = timeMicros;
  }

  /** Returns a read-only view. */
  public List<V> getValues() {
    return Collections.unmodifiableList(values);
  }

  /** Returns a new list of the values whose time is {@code startMicros} or later. */
  public List<V> listValuesSince(long startMicros) {
    List<V> recent = new ArrayList<>();
    for (int row = 0; row < size(); row++) {
      if (timesMicros[row] >= startMicros) {
        recent.add(values.get(row));
      }
    }
    return recent;
  }

  /** Removes the entries whose time is before {@code endMicros} and that {@code filter} accepts. */
  public void removeEntriesBefore(long endMicros, Predicate<V> filter) {
    int keptCount = 0;
    for (int row = 0; row < size(); row++) {
      if (timesMicros[row] < endMicros && filter.test(values.get(row))) {
        continue;
      }
      if (keptCount < row) {
        memberIndexes[keptCount] = memberIndexes[row];
        timesMicros[keptCount] = timesMicros[row];
        values.set(keptCount, values.get(row));
      }
      keptCount++;
    }
    if (keptCount < size()) {
      values.subList(keptCount, size()).clear();
      Arrays.fill(slots, 0);
      indexRows();
    }
  }

  /** Returns the row of {@code memberIndex}, or the size if it has none. */
  private int findRow(int memberIndex) {
    int entry = slots[findSlot(memberIndex)];
    return entry == 0 ? size() : entry - 1;
  }

  /** Returns the slot of {@code memberIndex}, or the empty slot that it would take. */
  private int findSlot(int memberIndex) {
    int mask = slots.length - 1;
    int slot = Integer.reverseBytes(memberIndex * HASH_MULTIPLIER) & mask;
    while (slots[slot] != 0 && memberIndexes[slots[slot] - 1] != memberIndex) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void indexRows() {
    for (int row = 0; row < size(); row++) {
      slots[findSlot(memberIndexes[row])] = row + 1;
    }
  }
}
