package org.vikela.core.file.catalog;

import java.util.Arrays;
import java.util.BitSet;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The numbering of titles that both ends of a session use, so that a set of titles costs at most a
 * bit each. It translates between these positions and local slots. Immutable.
 */
public final class TitleIndex {
  /**
   * The slot of a title that only the peer knows, and the position of one that only this end does.
   */
  public static final int ABSENT = -1;

  public static final TitleIndex EMPTY = new TitleIndex(new int[0], 0);

  private final int[] slotsByPosition;
  private final int[] positionsBySlot;

  TitleIndex(int[] slotsByPosition, int slotCount) {
    this.slotsByPosition = slotsByPosition;
    positionsBySlot = new int[slotCount];
    Arrays.fill(positionsBySlot, ABSENT);
    for (int position = 0; position < slotsByPosition.length; position++) {
      if (slotsByPosition[position] != ABSENT) {
        positionsBySlot[slotsByPosition[position]] = position;
      }
    }
  }

  /** Reads the numbering of a peer whose catalog differs from {@code catalog}. */
  public static TitleIndex readKeys(ByteReader reader, Catalog catalog) {
    int[] slots = new int[reader.getRemainingBytes() / Long.BYTES];
    for (int position = 0; position < slots.length; position++) {
      Title title = catalog.findTitle(reader.readLong());
      slots[position] = title == null ? ABSENT : title.getSlot();
    }
    return new TitleIndex(slots, catalog.getTitles().size());
  }

  public boolean isEmpty() {
    return slotsByPosition.length == 0;
  }

  public boolean containsSlot(int slot) {
    return slot < positionsBySlot.length && positionsBySlot[slot] != ABSENT;
  }

  /** Writes those of {@code slots} that this index contains. */
  public ByteWriter writeSlots(ByteWriter writer, BitSet slots) {
    BitSets.writeSet(writer, translateSet(slots, positionsBySlot));
    return writer;
  }

  public BitSet readSlots(ByteReader reader) {
    return translateSet(BitSets.readSet(reader, slotsByPosition.length), slotsByPosition);
  }

  /** Writes as {@link #writeSlots} does, and returns the written slots in the shared order. */
  public int[] writeOrderedSlots(ByteWriter writer, BitSet slots) {
    BitSet positions = translateSet(slots, positionsBySlot);
    BitSets.writeSet(writer, positions);
    return toOrderedSlots(positions);
  }

  /** Returns a slot or {@link #ABSENT} for each title of a set, in the shared order. */
  public int[] readOrderedSlots(ByteReader reader) {
    return toOrderedSlots(BitSets.readSet(reader, slotsByPosition.length));
  }

  private int[] toOrderedSlots(BitSet positions) {
    return positions.stream().map(position -> slotsByPosition[position]).toArray();
  }

  private static BitSet translateSet(BitSet source, int[] mapping) {
    BitSet target = new BitSet(mapping.length);
    for (int member = source.nextSetBit(0);
        member >= 0 && member < mapping.length;
        member = source.nextSetBit(member + 1)) {
      if (mapping[member] != ABSENT) {
        target.set(mapping[member]);
      }
    }
    return target;
  }
}
