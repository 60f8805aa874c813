package org.vikela.core.compression;

import java.util.Arrays;

/**
 * The dictionary's distribution of the next symbol after each {@link Mode} and two bytes, smoothed
 * with those of the shorter contexts. Immutable, so that a literal costs one search and no update.
 * A symbol is an ASCII character, or {@link #ESCAPE} for any other byte.
 */
final class SymbolTables {
  static final int ESCAPE = RangeCoder.SYMBOL_COUNT - 1;

  private static final int CLASS_BITS = 6;
  private static final int CLASS_COUNT = 1 << CLASS_BITS;

  /** Leaves a frequency of 1 for each symbol. */
  private static final int TOTAL = Character.MAX_VALUE - RangeCoder.SYMBOL_COUNT;

  private static final int SMOOTHING = 2;

  /** By byte: its class in a context, which ignores case and the value of a digit. */
  private static final byte[] CLASSES = new byte[1 << Byte.SIZE];

  static {
    String members = "abcdefghijklmnopqrstuvwxyz0 \n<>/_-.,:;=\"'?(+";
    for (int value = 0; value < CLASSES.length; value++) {
      int folded = value >= 'A' && value <= 'Z' ? value | ' ' : value;
      CLASSES[value] = (byte) (1 + members.indexOf(value >= '0' && value <= '9' ? '0' : folded));
    }
  }

  private final char[][] boundsByContext = new char[Mode.COUNT * CLASS_COUNT * CLASS_COUNT][];

  SymbolTables(byte[] dictionary) {
    int[] samples = new int[dictionary.length];
    int mode = Mode.TEXT;
    int recentBytes = 0;
    for (int index = 0; index < dictionary.length; index++) {
      int value = dictionary[index] & 0xff;
      samples[index] = (getContext(mode, recentBytes) << Byte.SIZE) | getSymbol(value);
      mode = Mode.getNext(mode, value);
      recentBytes = (recentBytes << Byte.SIZE) | value;
    }
    Arrays.sort(samples);
    char[] uniform = new char[RangeCoder.SYMBOL_COUNT + 1];
    for (int symbol = 0; symbol < uniform.length; symbol++) {
      uniform[symbol] = (char) (symbol * (TOTAL / RangeCoder.SYMBOL_COUNT));
    }
    fillContexts(samples, 0, samples.length, 0, boundsByContext.length, uniform);
  }

  static int getSymbol(int value) {
    return Math.min(value, ESCAPE);
  }

  /** Returns the bounds for {@link RangeCoder#codeSymbol}. The latest byte is the lowest. */
  char[] getBounds(int mode, int recentBytes) {
    return boundsByContext[getContext(mode, recentBytes)];
  }

  private static int getContext(int mode, int recentBytes) {
    int shorter = (mode << CLASS_BITS) | CLASSES[recentBytes & 0xff];
    return (shorter << CLASS_BITS) | CLASSES[(recentBytes >>> Byte.SIZE) & 0xff];
  }

  /**
   * Fills the contexts that share a prefix, whose samples are from {@code start} to {@code end}.
   */
  private void fillContexts(
      int[] samples, int start, int end, int firstContext, int contextCount, char[] shorter) {
    char[] bounds = start == end ? shorter : computeBounds(samples, start, end, shorter);
    // Hexadecimal digits are random, so a longer context would only learn the dictionary's.
    boolean isHexadecimal = firstContext >> (2 * CLASS_BITS) == Mode.HEXADECIMAL;
    if (start == end || contextCount == 1 || isHexadecimal) {
      Arrays.fill(boundsByContext, firstContext, firstContext + contextCount, bounds);
      return;
    }
    int partSize =
        contextCount / (contextCount == boundsByContext.length ? Mode.COUNT : CLASS_COUNT);
    int partEnd = start;
    for (int context = firstContext; context < firstContext + contextCount; context += partSize) {
      int partStart = partEnd;
      while (partEnd < end && (samples[partEnd] >>> Byte.SIZE) < context + partSize) {
        partEnd++;
      }
      fillContexts(samples, partStart, partEnd, context, partSize, bounds);
    }
  }

  /** Witten-Bell smoothing. A count weighs as its power of 3/4, since a dictionary repeats. */
  private static char[] computeBounds(int[] samples, int start, int end, char[] shorter) {
    int[] counts = new int[RangeCoder.SYMBOL_COUNT];
    for (int index = start; index < end; index++) {
      counts[samples[index] & 0xff]++;
    }
    double[] weights = new double[counts.length];
    double shorterWeight = SMOOTHING;
    double totalWeight = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      weights[symbol] = Math.sqrt(counts[symbol] * Math.sqrt(counts[symbol]));
      totalWeight += weights[symbol];
      shorterWeight += Math.min(counts[symbol], 1) * SMOOTHING;
    }
    char[] bounds = new char[counts.length + 1];
    for (int symbol = 0; symbol < counts.length; symbol++) {
      int shorterFrequency = shorter[symbol + 1] - shorter[symbol] - 1;
      double sum = weights[symbol] * TOTAL + shorterWeight * shorterFrequency;
      bounds[symbol + 1] =
          (char) (bounds[symbol] + 1 + (int) (sum / (totalWeight + shorterWeight)));
    }
    return bounds;
  }
}
