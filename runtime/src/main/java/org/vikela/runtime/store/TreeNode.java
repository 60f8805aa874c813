package org.vikela.runtime.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.FilePort;

/**
 * The header of an immutable node of the database's B+ tree. A node fills whole sectors with its
 * header, its blobs, padding, and the header again. The header lists the sorted keys with their
 * descriptors or children. No sector holds both copies, so the loss of one costs only the blobs in
 * it.
 */
final class TreeNode {
  /** The magic number, the header's length, the file's id, the generation and the level. */
  static final int PREFIX_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 1;

  /** The size of a header without entries. */
  static final int EMPTY_HEADER_BYTES = PREFIX_BYTES + Integer.BYTES;

  private static final int MAGIC = 0x89564b4e;
  private static final int FILE_ID_OFFSET = 2 * Integer.BYTES;
  private static final int GENERATION_OFFSET = FILE_ID_OFFSET + Long.BYTES;

  private final byte[] header;
  private final int entryCount;

  /** For each entry and for their end: its offset in the header, and that among the blobs. */
  private final int[] offsets;

  private final BitSet fileRowIndexes = new BitSet(0);

  /** Indexes {@code header}, which has passed its checksum. */
  TreeNode(byte[] header) {
    this.header = header;
    ByteReader reader = createReader(PREFIX_BYTES);
    int[] found = new int[Math.max(4, header.length / 16 * 2)];
    int count = 0;
    for (int blobOffset = 0; ; count++) {
      found = 2 * count < found.length ? found : Arrays.copyOf(found, 4 * count);
      found[2 * count] = header.length - reader.getRemainingBytes();
      found[2 * count + 1] = blobOffset;
      if (reader.getRemainingBytes() == Integer.BYTES) {
        break;
      }
      reader.skipBytes((int) reader.readVarint());
      int length = (int) reader.readVarint() - 1;
      reader.skipBytes(length <= Descriptor.MAX_INLINE_BYTES ? length : Integer.BYTES);
      if (length > Descriptor.MAX_INLINE_BYTES) {
        boolean isInFile = reader.readVarint() != Descriptor.NO_FILE;
        fileRowIndexes.set(count, isInFile);
        blobOffset += isInFile ? 0 : length;
      }
    }
    entryCount = count;
    offsets = Arrays.copyOf(found, 2 * count + 2);
  }

  /** Returns the header's length that {@code prefix} states, or 0 if it starts no node. */
  static int findHeaderBytes(byte[] prefix) {
    ByteBuffer buffer = ByteBuffer.wrap(prefix);
    return buffer.getInt() == MAGIC ? Math.max(0, buffer.getInt()) : 0;
  }

  static int countSectors(int headerBytes, int blobBytes) {
    return Math.max(
        SectorMap.toSectors(2L * headerBytes + blobBytes), 2 * SectorMap.toSectors(headerBytes));
  }

  /** Returns the header of a node with {@code entries}. Leaves have {@code level} 0. */
  static byte[] encodeHeader(DatabaseHeader database, int level, List<TreeEntry> entries) {
    int headerBytes = EMPTY_HEADER_BYTES;
    for (TreeEntry entry : entries) {
      headerBytes += entry.headerBytes();
    }
    ByteWriter writer = new ByteWriter(headerBytes).writeInt(MAGIC).writeInt(headerBytes);
    writer.writeLong(database.fileId()).writeLong(database.generation() + 1).writeByte(level);
    entries.forEach(entry -> entry.copyHeaderTo(writer));
    return Checksums.appendChecksum(writer);
  }

  /** Returns the sectors of the node with {@code header} and the blobs of {@code entries}. */
  static byte[] encodeSectors(byte[] header, List<TreeEntry> entries) {
    int blobBytes = 0;
    for (TreeEntry entry : entries) {
      blobBytes += entry.blobBytes();
    }
    byte[] sectors = new byte[countSectors(header.length, blobBytes) * FilePort.SECTOR_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(sectors).put(header);
    entries.forEach(entry -> entry.copyBlobTo(buffer));
    System.arraycopy(header, 0, sectors, sectors.length - header.length, header.length);
    return sectors;
  }

  static byte[] readKey(byte[] bytes, int entryOffset) {
    ByteReader reader = new ByteReader(bytes);
    reader.skipBytes(entryOffset);
    return reader.readBytes();
  }

  long getFileId() {
    return ByteBuffer.wrap(header).getLong(FILE_ID_OFFSET);
  }

  long getGeneration() {
    return ByteBuffer.wrap(header).getLong(GENERATION_OFFSET);
  }

  int getLevel() {
    return header[PREFIX_BYTES - 1];
  }

  boolean isLeaf() {
    return getLevel() == 0;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getBlobBytes() {
    return offsets[2 * entryCount + 1];
  }

  int getHeapBytes() {
    return header.length + Integer.BYTES * offsets.length;
  }

  /** Returns the pointer to this leaf if it starts at {@code sector}. */
  NodePointer createLeafPointer(int sector) {
    int sectorCount = countSectors(header.length, getBlobBytes());
    return new NodePointer(
        sector,
        sectorCount,
        header.length,
        Checksums.getAppendedChecksum(header),
        sector + sectorCount,
        !fileRowIndexes.isEmpty());
  }

  byte[] getKey(int index) {
    return readKey(header, offsets[2 * index]);
  }

  /** Compares the key at {@code index} with {@code encodedKey}. */
  int compareKey(int index, byte[] encodedKey) {
    int offset = offsets[2 * index];
    return header[offset] >= 0
        ? KeyEncoding.compareKeys(header, offset + 1, header[offset], encodedKey)
        : KeyEncoding.compareKeys(getKey(index), encodedKey);
  }

  /** Returns the index of the last key that is at most {@code encodedKey}, or -1. */
  int findFloorIndex(byte[] encodedKey) {
    int low = 0;
    int high = entryCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, encodedKey) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  NodePointer getChild(int index) {
    ByteReader reader = createReader(offsets[2 * index]);
    reader.skipBytes((int) reader.readVarint());
    reader.readVarint();
    return NodePointer.read(reader);
  }

  /** Returns a leaf's row, whose position is the file offset of its blob. */
  Row getRow(int index, NodePointer pointer) {
    ByteReader reader = createReader(offsets[2 * index]);
    return Row.readDescriptor(KeyEncoding.decodeKey(reader.readBytes()), reader)
        .withPosition(pointer.getOffset() + header.length + offsets[2 * index + 1]);
  }

  /** {@code blobs} are the bytes that follow the header. */
  TreeEntry getEntry(int index, byte[] blobs) {
    NodePointer child = isLeaf() ? null : getChild(index);
    int offset = offsets[2 * index];
    int blobOffset = offsets[2 * index + 1];
    return new TreeEntry(
        header,
        offset,
        offsets[2 * index + 2] - offset,
        blobs,
        blobOffset,
        offsets[2 * index + 3] - blobOffset,
        child == null ? 0 : child.subtreeEndSector(),
        child == null ? fileRowIndexes.get(index) : child.hasFileRows());
  }

  private ByteReader createReader(int offset) {
    ByteReader reader = new ByteReader(header);
    reader.skipBytes(offset);
    return reader;
  }
}
