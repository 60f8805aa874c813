package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.FilePort;

/**
 * The checkpointed rows, in a copy-on-write B+ tree of {@link TreeNode}s. A transaction writes new
 * nodes to free sectors, and then the {@link DatabaseHeader}. Each read verifies its node against
 * the parent's checksum, and old values remain only in free sectors, so neither a checkpoint nor an
 * erasure reads the rest of the file. journal/copy-on-write-store.md has the measurements.
 */
final class Database implements Closeable {
  static final String FILE_NAME = "store.db";

  /** Bounds the start-up time. A larger database's leaves are verified only as they are read. */
  private static final long MAX_SCANNED_BYTES = 64 << 20;

  /** The sectors that one transaction replaces: an eighth of those in use, within these bounds. */
  private static final int MIN_REPLACED_SECTORS = SectorMap.toSectors(1 << 20);

  private static final int MAX_REPLACED_SECTORS = SectorMap.toSectors(8 << 20);

  /** A checkpoint leaves this much free space, and this much old data, to the next erasure. */
  private static final int MAX_DEFERRED_SECTORS = 3 * MAX_REPLACED_SECTORS;

  /** A compaction moves at least the largest node, a leaf with one blob. */
  private static final int MIN_MOVED_SECTORS =
      SectorMap.toSectors(SqliteStore.MIN_FILE_VALUE_BYTES) + 1;

  /** A compaction vacates no range that has this many sectors for each free one. */
  private static final int MAX_COPIES_PER_GAIN = 8;

  /** A compaction ends after this many consecutive rounds that leave the file no shorter. */
  private static final int MAX_COMPACTION_FAILURES = 3;

  private static final TreeUpdate.RowLoader NO_ROWS =
      key -> Row.create(key, null, Descriptor.NO_FILE);

  private final NodeFile file;
  private final SectorMap sectors;
  private DatabaseHeader header;
  private int fileSectorCount;

  /** Only a database of up to {@link #MAX_SCANNED_BYTES} has one. */
  private @Nullable KeyFilter keys;

  /** Continues from {@code header}. The {@link SectorMap} of {@code file} must have its nodes. */
  Database(NodeFile file, DatabaseHeader header) throws IOException {
    this.file = file;
    this.header = header;
    sectors = file.getSectors();
    fileSectorCount = SectorMap.toSectors(file.getHandle().getLength());
  }

  /** Opens an existing database. Call {@link #loadDatabase} next. */
  static Database open(FilePort files, Path path) throws IOException {
    NodeFile file = new NodeFile(files, path);
    try {
      DatabaseHeader header = DatabaseHeader.findLatest(file.getHandle());
      if (header == null) {
        throw createDamageException();
      }
      header.repairCopies(file.getHandle());
      return new Database(file, header);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /**
   * Reads the interior nodes, and visits at least the rows whose values are in chunk files. It
   * visits all rows if the database is small, or has the rows of an earlier release.
   */
  void loadDatabase(RowVisitor visitor) throws IOException {
    NodePointer root = header.root();
    if (root != null) {
      loadSubtree(root, file.getNode(root).getLevel(), visitor);
    }
    requireIntact(sectors.getEndSector() <= fileSectorCount);
    if (isSmall()) {
      loadKeys(visitor);
    } else if (header.version() < DatabaseHeader.FORMAT_VERSION) {
      scanRows(0, KeyEncoding.END_TABLE_ID, visitor);
    }
  }

  boolean isSmall() {
    return SectorMap.toBytes(sectors.getUsedCount()) <= MAX_SCANNED_BYTES;
  }

  long getLogSalt() {
    return header.logSalt();
  }

  /** Returns the size of the free sectors. */
  long getReusableBytes() {
    return SectorMap.toBytes(countFreeSectors());
  }

  /** Returns a bound on the space that a repair needs: new interior nodes, and one transaction. */
  long getRepairBytes() {
    return SectorMap.toBytes(sectors.getUsedCount() / 100 + getReplacedSectorLimit());
  }

  boolean mayContain(StoreKey key) {
    return keys == null || keys.mayContain(key);
  }

  /** Returns the row of {@code key} without its blob, which is valid until the next write. */
  @Nullable Row findRow(StoreKey key) throws IOException {
    NodePointer pointer = header.root();
    if (pointer == null || !mayContain(key)) {
      return null;
    }
    byte[] encodedKey = KeyEncoding.encodeKey(key);
    while (true) {
      TreeNode node = file.getNode(pointer);
      int index = node.findFloorIndex(encodedKey);
      if (index < 0) {
        return null;
      } else if (node.isLeaf()) {
        return node.compareKey(index, encodedKey) == 0 ? node.getRow(index, pointer) : null;
      }
      pointer = node.getChild(index);
    }
  }

  /**
   * Visits, in key order, the rows from {@code firstTableId} and below {@code endTableId}. The
   * visitor may write to the database.
   */
  void scanRows(int firstTableId, int endTableId, RowVisitor visitor) throws IOException {
    byte[] endKey = KeyEncoding.encodeFirstKey(endTableId);
    byte[] nextKey = KeyEncoding.encodeFirstKey(firstTableId);
    while (KeyEncoding.compareKeys(nextKey, endKey) < 0) {
      nextKey = scanLeaf(nextKey, endKey, visitor);
    }
  }

  /** Returns the blob of {@code descriptor}, or null if it is damaged. */
  byte @Nullable [] findBlob(Descriptor descriptor) throws IOException {
    byte[] value = file.readBytes(descriptor.position(), descriptor.length());
    return descriptor.matchesValue(value) ? value : null;
  }

  /**
   * Puts or deletes the rows of {@code sortedKeys}, in as many transactions as bound the space that
   * they need. The last one also applies {@code atomicRows} and {@code logSalt}. After a failure
   * the database may have some rows of {@code sortedKeys}, and has its old salt.
   */
  void writeRows(
      List<StoreKey> sortedKeys, TreeUpdate.RowLoader loader, List<Row> atomicRows, long logSalt)
      throws IOException {
    Map<StoreKey, Row> atomicRowsByKey = new TreeMap<>();
    atomicRows.forEach(row -> atomicRowsByKey.put(row.key(), row));
    TreeUpdate update = createUpdate(sortedKeys, loader);
    TreeUpdate atomicUpdate =
        createUpdate(
            new ArrayList<>(atomicRowsByKey.keySet()),
            key -> Objects.requireNonNull(atomicRowsByKey.get(key)));
    do {
      runTransaction(
          () -> {
            NodePointer root = update.applyRows(header, header.root(), getReplacedSectorLimit());
            return update.isFinished()
                ? header.createSuccessor(
                    header.version(),
                    logSalt,
                    atomicUpdate.applyRows(header, root, Integer.MAX_VALUE))
                : header.createSuccessor(header.version(), header.logSalt(), root);
          });
    } while (!update.isFinished());
  }

  /** Applies {@code atomicRows} and {@code logSalt} in one transaction. */
  void writeRows(List<Row> atomicRows, long logSalt) throws IOException {
    writeRows(List.of(), NO_ROWS, atomicRows, logSalt);
  }

  void raiseFormatVersion() throws IOException {
    runTransaction(
        () ->
            header.createSuccessor(DatabaseHeader.FORMAT_VERSION, header.logSalt(), header.root()));
  }

  /**
   * Does a bounded share of the work that would otherwise pile up for the next erasure, and renews
   * a saturated filter.
   */
  void maintainFile() throws IOException {
    if (!isSmall()) {
      keys = null;
    } else if (keys == null || keys.isSaturated()) {
      loadKeys(row -> {});
    }
    if (countFreeSectors() > Math.max(MAX_DEFERRED_SECTORS, sectors.getUsedCount())) {
      shrinkFile();
    }
    if (countFreeSectors() > MAX_DEFERRED_SECTORS
        && sectors.countDirtySectors(fileSectorCount) > MAX_DEFERRED_SECTORS) {
      zeroFreeSectors(2 * MAX_REPLACED_SECTORS);
    }
  }

  /** Returns whether most of the file is free, and worth {@link #shrinkFile}. */
  boolean isSparse() {
    return countFreeSectors() > Math.max(MIN_REPLACED_SECTORS, sectors.getUsedCount());
  }

  /**
   * Moves one transaction's worth of nodes from the end of the file to its free sectors, and
   * truncates it. Returns whether it became shorter.
   */
  boolean shrinkFile() throws IOException {
    int previousSectorCount = fileSectorCount;
    truncateFile(sectors.getEndSector());
    if (isSparse()) {
      // Half of the budget is left for the interior nodes above the moved ones.
      moveTail(sectors.findTailStart(getReplacedSectorLimit() / 2, sectors.getUsedCount() * 3 / 2));
    }
    return fileSectorCount < previousSectorCount;
  }

  /**
   * Durably shortens the file by {@code byteCount}, or as far as it can, and returns whether that
   * was enough. If the free sectors are too scattered for the last nodes, it first vacates a range.
   */
  boolean compactFile(long byteCount) throws IOException {
    int targetSectorCount = fileSectorCount - SectorMap.toSectors(byteCount);
    truncateFile(sectors.getEndSector());
    int shortestSectorCount = fileSectorCount;
    int failureCount = 0;
    while (fileSectorCount > targetSectorCount && failureCount < MAX_COMPACTION_FAILURES) {
      if ((failureCount > 0 || countMovableSectors() < MIN_MOVED_SECTORS) && !vacateRange()) {
        break;
      }
      moveTail(sectors.findTailStart(countMovableSectors(), sectors.getUsedCount()));
      failureCount = fileSectorCount < shortestSectorCount ? 0 : failureCount + 1;
      shortestSectorCount = Math.min(shortestSectorCount, fileSectorCount);
    }
    file.getHandle().syncContent();
    return fileSectorCount <= targetSectorCount;
  }

  /**
   * Durably removes every old value. The first call reads all free sectors, since an interrupted
   * transaction may have filled any; later ones read those that were written since.
   */
  void eraseFreeSectors() throws IOException {
    zeroFreeSectors(Integer.MAX_VALUE);
    file.getHandle().syncContent();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  static void requireIntact(boolean intact) throws DamagedFileException {
    if (!intact) {
      throw createDamageException();
    }
  }

  static DamagedFileException createDamageException() {
    return new DamagedFileException(FILE_NAME + " failed verification");
  }

  /** Writes nodes, and returns the header that commits them. */
  private interface Transaction {
    DatabaseHeader writeNodes() throws IOException;
  }

  private void runTransaction(Transaction transaction) throws IOException {
    DatabaseHeader next;
    try {
      next = transaction.writeNodes();
      file.getHandle().syncContent();
    } catch (IOException e) {
      IOException failure = file.classifyFailure(e);
      sectors.endTransaction(false);
      // On a full disk, the space that the transaction took is what commits need.
      file.getHandle()
          .truncate(Math.min(file.getHandle().getLength(), SectorMap.toBytes(fileSectorCount)));
      throw failure;
    }
    try {
      next.writeCopies(file.getHandle());
    } catch (IOException e) {
      // Either header may now be the durable one, so no caller may treat this as a full disk.
      throw new UncheckedIOException(e);
    }
    header = next;
    fileSectorCount = Math.max(fileSectorCount, sectors.getEndSector());
    sectors.endTransaction(true);
  }

  private int countMovableSectors() {
    return Math.min(
        getReplacedSectorLimit() / 2,
        sectors.countFittingSectors(sectors.getUsedCount(), TreeBuilder.MAX_NODE_SECTORS));
  }

  /** Moves the nodes that extend past {@code startSector}, and truncates the file. */
  private void moveTail(int startSector) throws IOException {
    relocateNodes(node -> node.subtreeEndSector() > startSector);
    truncateFile(sectors.getEndSector());
  }

  /** Moves the nodes out of the sparsest range. Returns false if that would gain too little. */
  private boolean vacateRange() throws IOException {
    int sectorCount = getReplacedSectorLimit() / 2;
    int startSector = sectors.findSparsestRange(sectorCount, sectors.getUsedCount());
    int endSector = Math.min(startSector + sectorCount, sectors.getUsedCount());
    NodePointer root = header.root();
    if (root == null
        || sectors.countFreeSectors(startSector, endSector) < sectorCount / MAX_COPIES_PER_GAIN) {
      return false;
    }
    Set<NodePointer> nodes = new HashSet<>();
    collectNodes(root, file.getNode(root).getLevel(), startSector, endSector, nodes);
    sectors.excludeRange(startSector, endSector);
    relocateNodes(nodes::contains);
    return true;
  }

  /** Adds to {@code nodes} those of a subtree that overlap a range, and their ancestors. */
  private void collectNodes(
      NodePointer pointer, int level, int startSector, int endSector, Set<NodePointer> nodes)
      throws IOException {
    int previousCount = nodes.size();
    if (level > 0 && pointer.subtreeEndSector() > startSector) {
      TreeNode node = file.getNode(pointer);
      for (int index = 0; index < node.getEntryCount(); index++) {
        collectNodes(node.getChild(index), level - 1, startSector, endSector, nodes);
      }
    }
    if (nodes.size() > previousCount
        || (pointer.sector() < endSector && pointer.getEndSector() > startSector)) {
      nodes.add(pointer);
    }
  }

  private void relocateNodes(Predicate<NodePointer> test) throws IOException {
    TreeUpdate update = createUpdate(List.of(), NO_ROWS).withRelocation(test);
    runTransaction(
        () ->
            header.createSuccessor(
                header.version(),
                header.logSalt(),
                update.applyRows(header, header.root(), Integer.MAX_VALUE)));
  }

  private TreeUpdate createUpdate(List<StoreKey> sortedKeys, TreeUpdate.RowLoader loader) {
    return new TreeUpdate(
        file,
        sortedKeys,
        key -> {
          Row row = loader.loadRow(key);
          if (keys != null && !row.descriptor().isDeleted()) {
            keys.addKey(key);
          }
          return row;
        });
  }

  private void loadSubtree(NodePointer pointer, int level, RowVisitor visitor) throws IOException {
    requireIntact(sectors.isFree(pointer.sector(), pointer.getEndSector()));
    sectors.markUsed(pointer);
    if (level > 0 || pointer.hasFileRows()) {
      TreeNode node = file.readNode(pointer);
      for (int index = 0; index < node.getEntryCount(); index++) {
        if (level > 0) {
          loadSubtree(node.getChild(index), level - 1, visitor);
        } else {
          visitor.visitRow(node.getRow(index, pointer));
        }
      }
    }
  }

  /** Visits rows of the leaf for {@code startKey}, and returns the key at which to continue. */
  private byte[] scanLeaf(byte[] startKey, byte[] endKey, RowVisitor visitor) throws IOException {
    DatabaseHeader scanned = header;
    NodePointer pointer = scanned.root();
    if (pointer == null) {
      return endKey;
    }
    byte[] nextLeafKey = endKey;
    TreeNode node = file.getNode(pointer);
    while (!node.isLeaf()) {
      int index = Math.max(0, node.findFloorIndex(startKey));
      nextLeafKey = index + 1 < node.getEntryCount() ? node.getKey(index + 1) : nextLeafKey;
      pointer = node.getChild(index);
      node = file.getNode(pointer);
    }
    int index = Math.max(0, node.findFloorIndex(startKey));
    index += node.compareKey(index, startKey) < 0 ? 1 : 0;
    for (; index < node.getEntryCount() && node.compareKey(index, endKey) < 0; index++) {
      visitor.visitRow(node.getRow(index, pointer));
      if (header.generation() != scanned.generation()) {
        return KeyEncoding.getNextKey(node.getKey(index));
      }
    }
    return nextLeafKey;
  }

  private void loadKeys(RowVisitor visitor) throws IOException {
    IntStream.Builder hashCodes = IntStream.builder();
    scanRows(
        0,
        KeyEncoding.END_TABLE_ID,
        row -> {
          hashCodes.add(row.key().hashCode());
          visitor.visitRow(row);
        });
    keys = new KeyFilter(hashCodes.build().toArray());
  }

  private void zeroFreeSectors(int maxSectorCount) throws IOException {
    sectors.zeroDirtySectors(
        fileSectorCount,
        maxSectorCount,
        (start, end) ->
            Zeros.zeroRange(file.getHandle(), SectorMap.toBytes(start), SectorMap.toBytes(end)));
  }

  private void truncateFile(int sectorCount) throws IOException {
    if (sectorCount < fileSectorCount) {
      file.getHandle().truncate(SectorMap.toBytes(sectorCount));
      fileSectorCount = sectorCount;
    }
  }

  private int countFreeSectors() {
    return Math.max(0, fileSectorCount - sectors.getUsedCount());
  }

  private int getReplacedSectorLimit() {
    return Math.max(
        MIN_REPLACED_SECTORS, Math.min(MAX_REPLACED_SECTORS, sectors.getUsedCount() / 8));
  }
}
