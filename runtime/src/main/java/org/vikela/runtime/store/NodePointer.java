package org.vikela.runtime.store;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Where a {@link TreeNode} is, and how to verify it.
 *
 * @param checksum that of the node's header, so that no earlier node in its sectors passes for it
 * @param subtreeEndSector the sector after the last one that the node or a descendant occupies
 * @param hasFileRows whether a row of the subtree has its value in a chunk file
 */
record NodePointer(
    int sector,
    int sectorCount,
    int headerBytes,
    int checksum,
    int subtreeEndSector,
    boolean hasFileRows) {
  static NodePointer read(ByteReader reader) {
    int sector = (int) reader.readVarint();
    return new NodePointer(
        sector,
        (int) reader.readVarint(),
        (int) reader.readVarint(),
        reader.readInt(),
        sector + (int) reader.readVarint(),
        reader.readBoolean());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeVarint(sector)
        .writeVarint(sectorCount)
        .writeVarint(headerBytes)
        .writeInt(checksum)
        .writeVarint(subtreeEndSector - sector)
        .writeBoolean(hasFileRows)
        .toByteArray();
  }

  int getEndSector() {
    return sector + sectorCount;
  }

  long getOffset() {
    return SectorMap.toBytes(sector);
  }

  /** Returns the file offset of the second copy of the node's header. */
  long getCopyOffset() {
    return SectorMap.toBytes(getEndSector()) - headerBytes;
  }
}
