package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.port.FilePort;

/** Reads, caches and writes the {@link TreeNode}s of a database file. */
final class NodeFile implements Closeable {
  /** The cache grows with the file, so that it holds the interior nodes at any size. */
  private static final int FILE_BYTES_PER_CACHED_BYTE = 64;

  private static final long MIN_CACHE_BYTES = 48 << 10;
  private static final long MAX_CACHE_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final FilePort files;
  private final Path directory;
  private final FilePort.Handle file;
  private final SectorMap sectors = new SectorMap();
  private final Map<Integer, TreeNode> nodesBySector = new LinkedHashMap<>(16, 0.75f, true);
  private long cachedBytes;

  NodeFile(FilePort files, Path path) throws IOException {
    this.files = files;
    directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
    file = files.openFile(path, true);
  }

  /** See {@link DiskSpace#classifyFailure}. */
  IOException classifyFailure(IOException failure) {
    return DiskSpace.classifyFailure(files, directory, failure);
  }

  FilePort.Handle getHandle() {
    return file;
  }

  SectorMap getSectors() {
    return sectors;
  }

  /** Like {@link #readNode}, but through the cache. */
  TreeNode getNode(NodePointer pointer) throws IOException {
    TreeNode node = nodesBySector.get(pointer.sector());
    if (node == null) {
      node = readNode(pointer);
      nodesBySector.put(pointer.sector(), node);
      cachedBytes += node.getHeapBytes();
      evictNodes();
    }
    return node;
  }

  /** Reads a node, and throws unless both copies of its header are intact. */
  TreeNode readNode(NodePointer pointer) throws IOException {
    byte[] header = findHeader(pointer, pointer.getOffset());
    byte[] copy = readBytes(pointer.getCopyOffset(), pointer.headerBytes());
    if (header == null || !Arrays.equals(header, copy)) {
      throw Database.createDamageException();
    }
    return new TreeNode(header);
  }

  /** Returns the copy of a node's header that is at {@code offset}, or null if it is damaged. */
  byte @Nullable [] findHeader(NodePointer pointer, long offset) throws IOException {
    byte[] header = readBytes(offset, pointer.headerBytes());
    return Checksums.isIntact(header) && Checksums.getAppendedChecksum(header) == pointer.checksum()
        ? header
        : null;
  }

  /** Returns the node that starts at {@code sector}, if there is one, in use or not. */
  @Nullable TreeNode findNodeAt(int sector) throws IOException {
    long offset = SectorMap.toBytes(sector);
    int headerBytes = TreeNode.findHeaderBytes(readBytes(offset, TreeNode.PREFIX_BYTES));
    if (headerBytes <= TreeNode.EMPTY_HEADER_BYTES
        || headerBytes > SqliteStore.MIN_FILE_VALUE_BYTES) {
      return null;
    }
    byte[] header = readBytes(offset, headerBytes);
    try {
      return Checksums.isIntact(header) ? new TreeNode(header) : null;
    } catch (MalformedDataException imitation) {
      return null;
    }
  }

  /**
   * Returns a leaf's blobs unverified. Their checksums are copied with them, so a rewrite neither
   * spreads nor hides damage.
   */
  byte[] readBlobs(NodePointer pointer, TreeNode leaf) throws IOException {
    return leaf.getBlobBytes() == 0
        ? Row.NO_BYTES
        : readBytes(pointer.getOffset() + pointer.headerBytes(), leaf.getBlobBytes());
  }

  /** Unreadable sectors read as zeros. */
  byte[] readBytes(long offset, int length) throws IOException {
    return new SectorReader(file).readBytes(offset, length);
  }

  /** Writes a node of the generation after that of {@code database} to free sectors. */
  NodePointer writeNode(DatabaseHeader database, int level, List<TreeEntry> entries)
      throws IOException {
    byte[] header = TreeNode.encodeHeader(database, level, entries);
    byte[] content = TreeNode.encodeSectors(header, entries);
    int sectorCount = SectorMap.toSectors(content.length);
    int sector = sectors.allocateSectors(sectorCount);
    removeFromCache(sector);
    file.writeBytes(SectorMap.toBytes(sector), content);
    int endSector = sector + sectorCount;
    boolean hasFileRows = false;
    for (TreeEntry entry : entries) {
      endSector = Math.max(endSector, entry.subtreeEndSector());
      hasFileRows |= entry.hasFileRows();
    }
    int checksum = Checksums.getAppendedChecksum(header);
    return new NodePointer(sector, sectorCount, header.length, checksum, endSector, hasFileRows);
  }

  /** Returns a node, and frees its sectors with the transaction's commit. */
  TreeNode takeNode(NodePointer pointer) throws IOException {
    TreeNode cached = removeFromCache(pointer.sector());
    sectors.releaseNode(pointer);
    return cached != null ? cached : readNode(pointer);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private @Nullable TreeNode removeFromCache(int sector) {
    TreeNode node = nodesBySector.remove(sector);
    cachedBytes -= node == null ? 0 : node.getHeapBytes();
    return node;
  }

  private void evictNodes() {
    long shareBytes = SectorMap.toBytes(sectors.getUsedCount()) / FILE_BYTES_PER_CACHED_BYTE;
    long maxBytes = Math.max(MIN_CACHE_BYTES, Math.min(MAX_CACHE_BYTES, shareBytes));
    for (Iterator<TreeNode> oldest = nodesBySector.values().iterator(); cachedBytes > maxBytes; ) {
      cachedBytes -= oldest.next().getHeapBytes();
      oldest.remove();
    }
  }
}
