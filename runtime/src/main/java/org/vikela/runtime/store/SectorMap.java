package org.vikela.runtime.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.vikela.runtime.store.port.FilePort;

/**
 * Which sectors of the database are in use. It is never stored: a start derives it from the tree's
 * interior nodes. A released sector stays in use until the transaction commits, so a transaction
 * overwrites nothing that the previous one needs. It takes about 4 bits of heap a sector.
 */
final class SectorMap {
  /** The sectors below this one hold the {@link DatabaseHeader}. */
  static final int FIRST_NODE_SECTOR = 4;

  /** Receives the sectors from {@code startSector} and below {@code endSector}. */
  interface RangeVisitor {
    void visitRange(int startSector, int endSector) throws IOException;
  }

  private final BitSet used = new BitSet();
  private final BitSet allocated = new BitSet();
  private final BitSet released = new BitSet();

  /** The free sectors that are known to hold only zeros. */
  private final BitSet zeroed = new BitSet();

  /** By size in sectors: no free range for such a node starts below this sector. */
  private final int[] searchStarts = new int[TreeBuilder.MAX_NODE_SECTORS + 1];

  private int usedCount = FIRST_NODE_SECTOR;
  private int releasedCount;

  SectorMap() {
    used.set(0, FIRST_NODE_SECTOR);
  }

  static long toBytes(int sectorCount) {
    return (long) sectorCount * FilePort.SECTOR_BYTES;
  }

  /** Rounds up. */
  static int toSectors(long byteCount) {
    return Math.toIntExact((byteCount + FilePort.SECTOR_BYTES - 1) / FilePort.SECTOR_BYTES);
  }

  boolean isFree(int startSector, int endSector) {
    for (int sector = startSector; sector < endSector; sector++) {
      if (used.get(sector)) {
        return false;
      }
    }
    return true;
  }

  /** Records the sectors of a node that the file already has. */
  void markUsed(NodePointer node) {
    used.set(node.sector(), node.getEndSector());
    usedCount += node.sectorCount();
  }

  /** Returns the start of the first free range that fits, and leaves no sector by itself. */
  int allocateSectors(int sectorCount) {
    int sizeIndex = sectorCount < searchStarts.length ? sectorCount : 0;
    int start = used.nextClearBit(searchStarts[sizeIndex]);
    for (int end = used.nextSetBit(start);
        end >= 0 && (end - start < sectorCount || end - start == sectorCount + 1);
        end = used.nextSetBit(start)) {
      start = used.nextClearBit(end);
    }
    searchStarts[sizeIndex] = sizeIndex == 0 ? 0 : start;
    used.set(start, start + sectorCount);
    allocated.set(start, start + sectorCount);
    zeroed.clear(start, start + sectorCount);
    usedCount += sectorCount;
    return start;
  }

  void releaseNode(NodePointer node) {
    released.set(node.sector(), node.getEndSector());
    releasedCount += node.sectorCount();
  }

  /** Keeps the transaction from allocating in a range, which it is about to vacate. */
  void excludeRange(int startSector, int endSector) {
    for (int sector = startSector; sector < endSector; sector++) {
      if (!used.get(sector)) {
        used.set(sector);
        allocated.set(sector);
        released.set(sector);
      }
    }
  }

  /** Frees the transaction's released sectors if it {@code isCommitted}, or else its own. */
  void endTransaction(boolean isCommitted) {
    used.andNot(isCommitted ? released : allocated);
    usedCount = used.cardinality();
    allocated.clear();
    released.clear();
    releasedCount = 0;
    Arrays.fill(searchStarts, 0);
  }

  int getUsedCount() {
    return usedCount;
  }

  int getReleasedCount() {
    return releasedCount;
  }

  /** Returns the sector after the last one in use. */
  int getEndSector() {
    return used.length();
  }

  /**
   * Returns the lowest sector, from {@code minSector}, after which at most {@code sectorCount} are
   * in use.
   */
  int findTailStart(int sectorCount, int minSector) {
    int sector = used.length();
    for (int count = 0; count < sectorCount && sector > minSector; count++) {
      sector = used.previousSetBit(sector - 1);
    }
    return Math.max(sector, minSector);
  }

  int countFreeSectors(int startSector, int endSector) {
    return endSector - startSector - used.get(startSector, endSector).cardinality();
  }

  /**
   * Returns how many sectors of nodes fit in the free ranges below {@code endSector}, if each range
   * has up to {@code wastedCount} left over.
   */
  int countFittingSectors(int endSector, int wastedCount) {
    int count = 0;
    for (int start = used.nextClearBit(0); start < endSector; ) {
      int end = used.nextSetBit(start);
      end = end < 0 ? endSector : Math.min(end, endSector);
      count += Math.max(0, end - start - wastedCount);
      start = end == endSector ? end : used.nextClearBit(end);
    }
    return count;
  }

  /**
   * Returns the start of the range of {@code sectorCount} below {@code endSector} that has the most
   * free sectors.
   */
  int findSparsestRange(int sectorCount, int endSector) {
    int bestStart = 0;
    int bestCount = 0;
    int count = 0;
    for (int sector = 0; sector < endSector; sector++) {
      count += used.get(sector) ? 0 : 1;
      count -= sector < sectorCount || used.get(sector - sectorCount) ? 0 : 1;
      if (count > bestCount) {
        bestCount = count;
        bestStart = Math.max(0, sector + 1 - sectorCount);
      }
    }
    return bestStart;
  }

  /** Returns the number of free sectors below {@code endSector} that may hold old data. */
  int countDirtySectors(int endSector) {
    return listDirtySectors(endSector).cardinality();
  }

  /**
   * Passes the highest ranges of such sectors to {@code zeroer}, until they add up to {@code
   * maxSectorCount}. Allocation overwrites the lowest ones first.
   */
  void zeroDirtySectors(int endSector, int maxSectorCount, RangeVisitor zeroer) throws IOException {
    BitSet dirty = listDirtySectors(endSector);
    int end = dirty.length();
    for (int remaining = maxSectorCount; end > 0 && remaining > 0; ) {
      int start = Math.max(end - remaining, dirty.previousClearBit(end - 1) + 1);
      zeroer.visitRange(start, end);
      zeroed.set(start, end);
      remaining -= end - start;
      end = dirty.previousSetBit(start - 1) + 1;
    }
  }

  private BitSet listDirtySectors(int endSector) {
    BitSet dirty = new BitSet(endSector);
    dirty.set(0, endSector);
    dirty.andNot(used);
    dirty.andNot(zeroed);
    return dirty;
  }
}
