package org.vikela.core.file.content;

import java.util.BitSet;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Encodings of sets of small integers. Every reader rejects members from {@code limit} up. */
public final class BitSets {
  /** The number of Rice parameters, from 0, that a set may use. */
  private static final int PARAMETER_COUNT = 8;

  private BitSets() {}

  /** Writes a set that consists of few runs, such as the chunks of a partial file. */
  public static void writeRuns(ByteWriter writer, BitSet set) {
    int end = 0;
    for (int start = set.nextSetBit(0); start >= 0; start = set.nextSetBit(end)) {
      int gap = start - end;
      end = set.nextClearBit(start);
      writer.writeVarint(end - start).writeVarint(gap);
    }
    writer.writeVarint(0);
  }

  public static BitSet readRuns(ByteReader reader, int limit) {
    BitSet set = new BitSet();
    int end = 0;
    for (int length = reader.readBounded(limit);
        length > 0;
        length = reader.readBounded(limit - end)) {
      int start = end + reader.readBounded(limit - end - length);
      end = start + length;
      set.set(start, end);
    }
    return set;
  }

  /**
   * Writes a scattered set as Rice-coded gaps: the low bits of each, then the rest in unary. That
   * is within about 5% of the entropy up to a density of one half, and a bitmap above it. The
   * varint {@code 8 * byteCount + lowBitCount} precedes the bits, which are little-endian.
   */
  public static void writeSet(ByteWriter writer, BitSet set) {
    int meanGap = set.length() / Math.max(1, set.cardinality());
    int lowBitCount =
        Math.min(PARAMETER_COUNT - 1, Integer.SIZE - Integer.numberOfLeadingZeros(meanGap / 3));
    BitSet bits = new BitSet();
    int bitIndex = 0;
    int next = 0;
    for (int member = set.nextSetBit(0); member >= 0; member = set.nextSetBit(next)) {
      int gap = member - next;
      for (int bit = 0; bit < lowBitCount; bit++) {
        bits.set(bitIndex++, ((gap >> bit) & 1) != 0);
      }
      bitIndex += gap >> lowBitCount;
      bits.set(bitIndex++);
      next = member + 1;
    }
    byte[] bytes = bits.toByteArray();
    writer.writeVarint((long) bytes.length * PARAMETER_COUNT + lowBitCount).writeRaw(bytes);
  }

  public static BitSet readSet(ByteReader reader, int limit) {
    int header = reader.readBounded(Integer.MAX_VALUE);
    int lowBitCount = header % PARAMETER_COUNT;
    BitSet bits = BitSet.valueOf(reader.readRaw(header / PARAMETER_COUNT));
    BitSet set = new BitSet();
    int start = 0;
    for (int end = bits.nextSetBit(lowBitCount);
        end >= 0;
        end = bits.nextSetBit(start + lowBitCount)) {
      long member = set.length() + ((long) (end - start - lowBitCount) << lowBitCount);
      for (int bit = 0; bit < lowBitCount; bit++) {
        member += bits.get(start + bit) ? 1 << bit : 0;
      }
      if (member >= limit) {
        throw new MalformedDataException("set member " + member + " is not below " + limit);
      }
      set.set((int) member);
      start = end + 1;
    }
    return set;
  }
}
