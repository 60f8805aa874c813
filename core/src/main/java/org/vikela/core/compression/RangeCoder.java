package org.vikela.core.compression;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A range coder without carries. Both directions have the same methods, so a model is written once.
 * The decoder reads zeros after its input, so zeros may pad the encoder's output.
 */
abstract class RangeCoder {
  static final int PROBABILITY_BITS = 16;
  static final int SYMBOL_COUNT = 128;

  private static final int WINDOW_BITS = 48;
  private static final long MASK = (1L << WINDOW_BITS) - 1;
  private static final int TOP_BYTE_SHIFT = WINDOW_BITS - Byte.SIZE;

  /** Exceeds every total, so that each symbol keeps a part of the range. */
  private static final long MIN_RANGE = 1 << 24;

  long low;
  long range = MASK + 1;

  /**
   * Encodes {@code bit} and returns it, or ignores it and returns the decoded one.
   *
   * @param probability of a 1, from 1 to 65,535
   */
  final boolean codeBit(boolean bit, int probability) {
    long split = (range >>> PROBABILITY_BITS) * probability;
    boolean coded = resolveBit(bit, split);
    narrowRange(coded ? 0 : split, coded ? split : range - split);
    return coded;
  }

  /**
   * As {@link #codeBit}, for a symbol.
   *
   * @param bounds for each symbol the sum of the frequencies before it, and then their total
   * @param excluded a symbol that is not the coded one
   */
  final int codeSymbol(int symbol, char[] bounds, int excluded) {
    int gap = bounds[excluded + 1] - bounds[excluded];
    long unit = range / (bounds[SYMBOL_COUNT] - gap);
    int coded = resolveSymbol(symbol, bounds, unit, bounds[excluded], gap);
    narrowRange(
        unit * (bounds[coded] - (gap & ((excluded - coded) >> 31))),
        unit * (bounds[coded + 1] - bounds[coded]));
    return coded;
  }

  private void narrowRange(long offset, long length) {
    low += offset;
    range = length;
    while (true) {
      if ((low ^ (low + range - 1)) >>> TOP_BYTE_SHIFT != 0) {
        if (range >= MIN_RANGE) {
          return;
        }
        // Only the part below the boundary of the top byte is kept.
        range = -low & (MIN_RANGE - 1);
      }
      shiftByte((int) (low >>> TOP_BYTE_SHIFT));
      low = (low << Byte.SIZE) & MASK;
      range <<= Byte.SIZE;
    }
  }

  abstract boolean resolveBit(boolean bit, long split);

  abstract int resolveSymbol(int symbol, char[] bounds, long unit, int gapStart, int gap);

  abstract void shiftByte(int topByte);

  static final class Encoder extends RangeCoder {
    private final ByteWriter output = new ByteWriter();

    @Override
    boolean resolveBit(boolean bit, long split) {
      return bit;
    }

    @Override
    int resolveSymbol(int symbol, char[] bounds, long unit, int gapStart, int gap) {
      return symbol;
    }

    @Override
    void shiftByte(int topByte) {
      output.writeByte(topByte);
    }

    /** The range's ends differ in their top byte, so one more byte and zeros lie within it. */
    byte[] finishOutput() {
      return output.writeByte((int) (low >>> TOP_BYTE_SHIFT) + 1).toByteArray();
    }
  }

  static final class Decoder extends RangeCoder {
    private final ByteReader input;
    private long value;

    Decoder(ByteReader input) {
      this.input = input;
      for (int index = 0; index < WINDOW_BITS / Byte.SIZE; index++) {
        shiftByte(0);
      }
    }

    @Override
    boolean resolveBit(boolean bit, long split) {
      return value - low < split;
    }

    @Override
    int resolveSymbol(int symbol, char[] bounds, long unit, int gapStart, int gap) {
      // Masks replace branches that would be mispredicted.
      int target = (int) ((value - low) / unit);
      target += gap & ((gapStart - target - 1) >> 31);
      int found = selectQuarter(bounds, 0, SYMBOL_COUNT / 4, target);
      found = selectQuarter(bounds, found, SYMBOL_COUNT / 16, target);
      found = selectQuarter(bounds, found, SYMBOL_COUNT / 64, target);
      return found + countIfAtMost(bounds[found + 1], target);
    }

    /** Returns the first symbol of the quarter that has {@code target}. The reads overlap. */
    private static int selectQuarter(char[] bounds, int start, int quarterSize, int target) {
      return start
          + quarterSize
              * (countIfAtMost(bounds[start + quarterSize], target)
                  + countIfAtMost(bounds[start + 2 * quarterSize], target)
                  + countIfAtMost(bounds[start + 3 * quarterSize], target));
    }

    private static int countIfAtMost(int bound, int target) {
      return (bound - target - 1) >>> 31;
    }

    @Override
    void shiftByte(int topByte) {
      value = ((value << Byte.SIZE) & MASK) | (input.hasRemaining() ? input.readByte() : 0);
    }
  }
}
