package org.vikela.core.message.exchange;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.IdIndex;

/**
 * Copies in the order of their keys, with a digest of any range in constant time. A key is the
 * destination and then the id prefix, so notes that take the same carriers are adjacent.
 */
final class CopySnapshot {
  private final List<Copy> copies;
  private final long[] keys;

  /** Element {@code i} is the sum of the hashes of the first {@code i} copies. */
  private final long[] hashSums;

  /** Sorts and keeps {@code copies}. */
  CopySnapshot(List<Copy> copies, ToLongFunction<Copy> hashFunction) {
    this.copies = copies;
    copies.sort(Comparator.comparingLong(CopySnapshot::computeKey));
    keys = new long[copies.size()];
    hashSums = new long[copies.size() + 1];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = computeKey(copies.get(index));
      hashSums[index + 1] = hashSums[index] + hashFunction.applyAsLong(copies.get(index));
    }
  }

  private static long computeKey(Copy copy) {
    return (long) copy.getDestination() << Integer.SIZE
        | Integer.toUnsignedLong(IdIndex.getPrefix(copy.getMessageId()));
  }

  int getCount() {
    return keys.length;
  }

  long getKey(int index) {
    return keys[index];
  }

  List<Copy> listCopies(int startIndex, int endIndex) {
    return copies.subList(startIndex, endIndex);
  }

  /** Returns how many copies have a key of at most {@code key}, in logarithmic time. */
  int countUpTo(long key) {
    int low = 0;
    for (int high = keys.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys[middle] <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int computeDigest(int startIndex, int endIndex) {
    return (int) ((hashSums[endIndex] - hashSums[startIndex]) >>> Integer.SIZE);
  }
}
