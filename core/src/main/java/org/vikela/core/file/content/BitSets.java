package org.vikela.core.file.content;

import java.util.BitSet;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Encodings of sets of small integers. Every reader rejects members from {@code limit} up. */
public final class BitSets {
  private BitSets() {}

  /** Writes a set that consists of few runs, such as the blocks of a partial file. */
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

  /** Writes a scattered set as gaps or as a bitmap, whichever is shorter. */
  public static void writeSet(ByteWriter writer, BitSet set) {
    int memberCount = set.cardinality();
    if (memberCount * Byte.SIZE > set.length()) {
      byte[] bitmap = set.toByteArray();
      writer.writeVarint(2L * bitmap.length + 1).writeRaw(bitmap);
      return;
    }
    writer.writeVarint(2L * memberCount);
    int next = 0;
    for (int member = set.nextSetBit(0); member >= 0; member = set.nextSetBit(next)) {
      writer.writeVarint(member - next);
      next = member + 1;
    }
  }

  public static BitSet readSet(ByteReader reader, int limit) {
    int header = reader.readBounded(2 * limit + 1);
    if (header % 2 == 1) {
      BitSet bitmap = BitSet.valueOf(reader.readRaw(header / 2));
      if (bitmap.length() > limit) {
        throw new MalformedDataException("bitmap length " + bitmap.length() + " exceeds " + limit);
      }
      return bitmap;
    }
    BitSet set = new BitSet();
    for (int remaining = header / 2; remaining > 0; remaining--) {
      set.set(set.length() + reader.readBounded(limit - 1 - set.length()));
    }
    return set;
  }
}
