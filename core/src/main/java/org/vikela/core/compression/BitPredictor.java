package org.vikela.core.compression;

import java.util.Arrays;

/** Learns the probability of a bit in each of a fixed number of contexts. */
final class BitPredictor {
  private static final int COUNT_BITS = 6;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int ONE = 1 << RangeCoder.PROBABILITY_BITS;
  private static final int RATE_BITS = 14;

  /** By count: 1 / (count + 1.5). */
  private static final int[] RATES = new int[MAX_COUNT + 1];

  static {
    Arrays.setAll(RATES, count -> (2 << RATE_BITS) / (2 * count + 3));
  }

  /** By context: the probability of a 1, above the count of its updates. */
  private final int[] counters;

  BitPredictor(int contextCount) {
    counters = new int[contextCount];
    Arrays.fill(counters, (ONE / 2) << COUNT_BITS);
  }

  BitPredictor(BitPredictor original) {
    counters = original.counters.clone();
  }

  /** Codes one bit as {@link RangeCoder#codeBit} does, and learns from it. */
  boolean codeBit(RangeCoder coder, boolean bit, int context) {
    int probability = counters[context] >>> COUNT_BITS;
    int count = counters[context] & MAX_COUNT;
    boolean coded = coder.codeBit(bit, probability);
    // A step rounds toward the old value, so the probability reaches neither 0 nor 1.
    probability +=
        coded
            ? ((ONE - probability) * RATES[count]) >> RATE_BITS
            : -((probability * RATES[count]) >> RATE_BITS);
    counters[context] = (probability << COUNT_BITS) | Math.min(count + 1, MAX_COUNT);
    return coded;
  }
}
