package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.StoreDamage;
import org.vikela.runtime.store.port.FilePort;

/**
 * Repairs a database in one transaction. It keeps the intact leaves where they are, copies those
 * with one damaged header, and writes new interior nodes. A row whose blob is lost keeps its
 * descriptor, so the caller finds and names it. It reads every header, and takes about 200 bytes of
 * heap a leaf.
 */
final class DatabaseSalvage {
  private static final byte[] END_KEY = KeyEncoding.encodeFirstKey(KeyEncoding.END_TABLE_ID);

  private record Leaf(NodePointer pointer, byte[] firstKey, byte[] lastKey, long generation) {}

  private final NodeFile file;
  private final NavigableMap<byte[], Leaf> leavesByFirstKey =
      new TreeMap<>(KeyEncoding::compareKeys);

  /** The start and end keys of the subtrees whose roots have lost both copies. */
  private final NavigableMap<byte[], byte[]> lostRanges = new TreeMap<>(KeyEncoding::compareKeys);

  private DatabaseSalvage(NodeFile file) {
    this.file = file;
  }

  /** Repairs the database at {@code path}. {@code logSalt} is used if its header is lost. */
  static void repairDatabase(FilePort files, Path path, long logSalt) throws IOException {
    try (NodeFile file = new NodeFile(files, path)) {
      DatabaseSalvage salvage = new DatabaseSalvage(file);
      DatabaseHeader header = salvage.findLeaves(logSalt);
      boolean hasAllKeys = salvage.lostRanges.isEmpty();
      if (!hasAllKeys) {
        keepDamagedFile(files, path);
      }
      new Database(
              file,
              header.createSuccessor(header.version(), header.logSalt(), salvage.writeTree(header)))
          .writeRows(
              Row.listDamageRows(hasAllKeys ? StoreDamage.REPAIRED : StoreDamage.UNKNOWN_ROWS),
              header.logSalt());
    }
    files.syncDirectory(DurableFiles.getParent(path));
  }

  /** Returns the database's header, or one to replace it. */
  private DatabaseHeader findLeaves(long logSalt) throws IOException {
    DatabaseHeader header = DatabaseHeader.findLatest(file.getHandle());
    if (header == null) {
      lostRanges.put(Row.NO_BYTES, END_KEY);
    } else if (header.root() != null) {
      collectLeaves(header.root(), Row.NO_BYTES, END_KEY);
    }
    if (header != null && lostRanges.isEmpty()) {
      return header;
    }
    List<Leaf> candidates = new ArrayList<>();
    header = scanSectors(header, logSalt, candidates);
    candidates.sort(Comparator.comparingLong(Leaf::generation).reversed());
    candidates.stream().filter(this::fitsLostRange).forEachOrdered(this::addLeaf);
    return header;
  }

  private void collectLeaves(NodePointer pointer, byte[] startKey, byte[] endKey)
      throws IOException {
    TreeNode node = findNode(pointer);
    if (node == null) {
      lostRanges.put(startKey, endKey);
    } else if (node.isLeaf()) {
      addLeaf(describeLeaf(node, pointer));
    } else {
      // A power loss must find the old tree as it was.
      file.getSectors().markUsed(pointer);
      for (int index = 0; index < node.getEntryCount(); index++) {
        byte[] childEndKey = index + 1 < node.getEntryCount() ? node.getKey(index + 1) : endKey;
        collectLeaves(node.getChild(index), node.getKey(index), childEndKey);
      }
    }
  }

  /**
   * Adds the leaves that no intact node names, which include old ones, to {@code candidates}.
   * Returns a header that is at least as new as they are.
   */
  private DatabaseHeader scanSectors(
      @Nullable DatabaseHeader header, long logSalt, List<Leaf> candidates) throws IOException {
    DatabaseHeader found = header;
    long generation = header == null ? 0 : header.generation();
    int endSector = SectorMap.toSectors(file.getHandle().getLength());
    for (int sector = SectorMap.FIRST_NODE_SECTOR; sector < endSector; sector++) {
      TreeNode node = file.getSectors().isFree(sector, sector + 1) ? file.findNodeAt(sector) : null;
      if (node != null && found == null) {
        found =
            new DatabaseHeader(DatabaseHeader.FORMAT_VERSION, node.getFileId(), 0, logSalt, null);
      }
      if (node != null && found != null && node.isLeaf() && node.getFileId() == found.fileId()) {
        candidates.add(describeLeaf(node, node.createLeafPointer(sector)));
        generation = Math.max(generation, node.getGeneration());
      }
    }
    return found == null
        ? DatabaseHeader.create(DatabaseHeader.FORMAT_VERSION, logSalt)
        : new DatabaseHeader(found.version(), found.fileId(), generation, found.logSalt(), null);
  }

  /** Returns whether {@code leaf} has lost keys, and shares no key or sector with a newer one. */
  private boolean fitsLostRange(Leaf leaf) {
    Map.Entry<byte[], byte[]> range = lostRanges.floorEntry(leaf.lastKey);
    Map.Entry<byte[], Leaf> previous = leavesByFirstKey.floorEntry(leaf.lastKey);
    return range != null
        && KeyEncoding.compareKeys(leaf.firstKey, range.getValue()) < 0
        && (previous == null
            || KeyEncoding.compareKeys(previous.getValue().lastKey, leaf.firstKey) < 0)
        && file.getSectors().isFree(leaf.pointer.sector(), leaf.pointer.getEndSector());
  }

  private void addLeaf(Leaf leaf) {
    leavesByFirstKey.put(leaf.firstKey, leaf);
    file.getSectors().markUsed(leaf.pointer);
  }

  private @Nullable NodePointer writeTree(DatabaseHeader header) throws IOException {
    TreeBuilder builder = new TreeBuilder(file, header);
    for (Leaf leaf : leavesByFirstKey.values()) {
      NodePointer pointer = leaf.pointer;
      if (file.findHeader(pointer, pointer.getOffset()) != null
          && file.findHeader(pointer, pointer.getCopyOffset()) != null) {
        builder.addSubtree(1, TreeEntry.ofChild(leaf.firstKey, pointer), pointer);
        continue;
      }
      TreeNode node = findNode(pointer);
      if (node == null) {
        throw new IOException("sector " + pointer.sector() + " failed during the repair");
      }
      byte[] blobs = file.readBlobs(pointer, node);
      for (int index = 0; index < node.getEntryCount(); index++) {
        builder.addRow(node.getEntry(index, blobs));
      }
    }
    return builder.finishTree();
  }

  private @Nullable TreeNode findNode(NodePointer pointer) throws IOException {
    byte[] header = file.findHeader(pointer, pointer.getOffset());
    header = header != null ? header : file.findHeader(pointer, pointer.getCopyOffset());
    return header == null ? null : new TreeNode(header);
  }

  private static Leaf describeLeaf(TreeNode node, NodePointer pointer) {
    return new Leaf(
        pointer, node.getKey(0), node.getKey(node.getEntryCount() - 1), node.getGeneration());
  }

  /** The repair writes in place, so a link would not do, and the copy must leave it room. */
  private static void keepDamagedFile(FilePort files, Path path) throws IOException {
    Path kept = path.resolveSibling(path.getFileName() + DurableFiles.DAMAGED_SUFFIX);
    Files.deleteIfExists(kept);
    long requiredBytes = 2 * Files.size(path) + DiskSpace.FULL_DISK_MARGIN_BYTES;
    if (files.getUsableBytes(DurableFiles.getParent(path)) > requiredBytes) {
      Files.copy(path, kept);
    } else {
      LoggerFactory.getLogger(DatabaseSalvage.class).warn("No space to keep a copy of {}", path);
    }
  }
}
