package org.vikela.core.message.buffer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.vikela.core.message.note.StreamId;

/**
 * Copies in one array, ordered by destination, sender, incarnations and sequence. A destination's
 * fragments follow its notes, ordered by id, which groups them by attachment. A parallel array of
 * destinations and senders lets a search run without loading the copies. A change moves the arrays'
 * tails, and invalidates every view.
 */
final class SortedCopies {
  private static final int INITIAL_CAPACITY = 16;

  /** Is above every sender index in a sort key. */
  private static final long FRAGMENT_FLAG = 1L << 30;

  private final List<Copy> copies = new ArrayList<>();
  private long[] sortKeys = new long[INITIAL_CAPACITY];

  static int compareCopies(Copy first, Copy second) {
    int order = Long.compare(getSortKey(first), getSortKey(second));
    if (order == 0) {
      order = first.getStream().compareTo(second.getStream());
    }
    if (order == 0 && !first.isFragment()) {
      order = Long.compare(first.getSequence(), second.getSequence());
    }
    return order != 0 ? order : Long.compare(first.getMessageId(), second.getMessageId());
  }

  void add(Copy copy) {
    int index = findIndex(copy);
    if (copies.size() == sortKeys.length) {
      sortKeys = Arrays.copyOf(sortKeys, sortKeys.length * 2);
    }
    System.arraycopy(sortKeys, index, sortKeys, index + 1, copies.size() - index);
    sortKeys[index] = getSortKey(copy);
    copies.add(index, copy);
  }

  /** Removes {@code copy}, which must be present. */
  void remove(Copy copy) {
    int index = findIndex(copy);
    copies.remove(index);
    System.arraycopy(sortKeys, index + 1, sortKeys, index, copies.size() - index);
  }

  List<Copy> getAll() {
    return Collections.unmodifiableList(copies);
  }

  List<Copy> listUnexpired(long nowMicros) {
    Copy[] unexpired = new Copy[copies.size()];
    int count = 0;
    for (int index = 0; index < unexpired.length; index++) {
      Copy copy = copies.get(index);
      if (copy.getGraceEndMicros() > nowMicros) {
        unexpired[count++] = copy;
      }
    }
    return Arrays.asList(unexpired).subList(0, count);
  }

  List<Copy> getRange(StreamId stream) {
    long sortKey = createSortKey(stream.destination(), stream.sender());
    return getView(
        findLowerBound(sortKey, copy -> copy.getStream().compareTo(stream) < 0),
        findLowerBound(sortKey, copy -> copy.getStream().compareTo(stream) <= 0));
  }

  List<Copy> getRange(int destination, int sender, boolean fragments) {
    long sortKey = createSortKey(destination, sender) | (fragments ? FRAGMENT_FLAG : 0);
    return getView(findLowerBound(sortKey, copy -> false), findLowerBound(sortKey, copy -> true));
  }

  List<Copy> getRange(int destination) {
    return getView(findFirstIndex(destination), findFirstIndex(destination + 1));
  }

  private List<Copy> getView(int start, int end) {
    return Collections.unmodifiableList(copies.subList(start, end));
  }

  private int findIndex(Copy copy) {
    return findLowerBound(getSortKey(copy), other -> compareCopies(other, copy) < 0);
  }

  private int findFirstIndex(int destination) {
    return findLowerBound(createSortKey(destination, 0), copy -> false);
  }

  /**
   * Counts the copies below {@code sortKey}, and those equal to it that {@code isBefore} selects.
   */
  private int findLowerBound(long sortKey, Predicate<Copy> isBefore) {
    int low = 0;
    int high = copies.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleKey = sortKeys[middle];
      if (middleKey < sortKey || (middleKey == sortKey && isBefore.test(copies.get(middle)))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long getSortKey(Copy copy) {
    return createSortKey(copy.getDestination(), copy.getSender())
        | (copy.isFragment() ? FRAGMENT_FLAG : 0);
  }

  private static long createSortKey(int destination, int sender) {
    return ((long) destination << Integer.SIZE) | sender;
  }
}
