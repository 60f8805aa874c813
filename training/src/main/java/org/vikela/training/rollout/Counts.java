package org.vikela.training.rollout;

/**
 * A count from 0 to 63 for each of up to ten notes, packed into a long. Packed values may be added
 * and subtracted as long as each count is in range when it is read.
 */
final class Counts {
  private static final int BIT_COUNT = 6;
  private static final int MASK = (1 << BIT_COUNT) - 1;

  private Counts() {}

  static long packCount(int noteIndex, int count) {
    return (long) count << (BIT_COUNT * noteIndex);
  }

  static int getCount(long counts, int noteIndex) {
    return (int) (counts >>> (BIT_COUNT * noteIndex)) & MASK;
  }

  /** Returns the first note whose count is not zero. */
  static int findFirstNote(long counts) {
    return Long.numberOfTrailingZeros(counts) / BIT_COUNT;
  }

  static long clearFirstNote(long counts) {
    return counts & ~packCount(findFirstNote(counts), MASK);
  }
}
