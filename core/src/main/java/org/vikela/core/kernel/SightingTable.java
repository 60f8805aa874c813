package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A value and a time for each device in range, by roster index, in order of insertion. Every
 * operation scans a primitive array. For the few hundred entries of a crowd, which are rarely in
 * the processor's cache, that is faster than following the references of a hash table.
 */
public final class SightingTable<V> {
  private final List<V> values = new ArrayList<>();
  private int[] memberIndexes = {};
  private long[] timesMicros = {};

  /** The result of the last search; callers often read an entry and then replace it. */
  private int lastRow;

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
        memberIndexes = Arrays.copyOf(memberIndexes, 2 * row + 2);
        timesMicros = Arrays.copyOf(timesMicros, memberIndexes.length);
      }
      memberIndexes[row] = memberIndex;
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
    }
  }

  /** Returns the row of {@code memberIndex}, or the size if it has none. */
  private int findRow(int memberIndex) {
    int size = size();
    if (lastRow >= size || memberIndexes[lastRow] != memberIndex) {
      int row = 0;
      while (row < size && memberIndexes[row] != memberIndex) {
        row++;
      }
      lastRow = row;
    }
    return lastRow;
  }
}
