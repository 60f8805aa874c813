package org.vikela.core.file.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.ChunkHash;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/** Brings the copies into agreement with the rows that flash damage has left, and reports them. */
public final class CopyRecovery {
  private final Transaction transaction;
  private final Catalog catalog;
  private final Copies copies;
  private final ContentWriter writer;
  private final Map<Long, Copy> copiesByStorageId = new HashMap<>();

  public CopyRecovery(
      Transaction transaction, Catalog catalog, Copies copies, ContentWriter writer) {
    this.transaction = transaction;
    this.catalog = catalog;
    this.copies = copies;
    this.writer = writer;
    copies.getAll().forEach(copy -> copiesByStorageId.put(copy.getStorageId(), copy));
  }

  /** Lists the copies in {@code store} as the next start-up will find them, without a write. */
  public static List<StoredFile> listStored(StoreReader store) {
    Set<Long> damagedStorageIds = new HashSet<>();
    for (byte[] key : new LostRows(store).listKeys(ContentRows.CHUNKS)) {
      damagedStorageIds.add(ContentRows.Key.decode(key).storageId());
    }
    List<StoredFile> files = new ArrayList<>();
    store.scan(
        CopyRow.TABLE,
        (key, value) -> {
          CopyRow row = CopyRow.decode(value);
          boolean whole =
              Copy.Flag.WHOLE.isSetIn(row.flags()) && !damagedStorageIds.contains(row.storageId());
          files.add(
              new StoredFile(
                  FileId.fromBytes(key), whole, whole && Copy.Flag.CUSTODY.isSetIn(row.flags())));
        });
    return files;
  }

  /** Returns the tables that describe copies. */
  public static List<Table> listMetadataTables() {
    return List.of(CopyRow.TABLE, ContentRows.MANIFESTS);
  }

  /** Returns the tables that hold the bytes of files. */
  public static List<Table> listContentTables() {
    return List.of(ContentRows.CHUNKS, ContentRows.PIECES);
  }

  /** Must run at start-up, before any copy is created. */
  public void recoverCopies() {
    LostRows lostRows = transaction.getLostRows();
    if (lostRows.affectsAny(ContentRows.CHUNKS)) {
      removeLostChunks(lostRows);
    }
    for (byte[] key : lostRows.listKeys(ContentRows.MANIFESTS)) {
      // The next read rebuilds the manifest from the chunks.
      Copy copy = copiesByStorageId.get(ContentRows.Key.decode(key).storageId());
      if (copy != null) {
        reportCopy(copy);
      }
    }
    if (lostRows.affectsAny(CopyRow.TABLE)) {
      Map<Long, Manifest> orphans = new TreeMap<>();
      transaction
          .getCommitted()
          .scan(
              ContentRows.MANIFESTS,
              (key, row) ->
                  orphans.put(ContentRows.Key.decode(key).storageId(), new Manifest(row)));
      orphans.keySet().removeAll(copiesByStorageId.keySet());
      copies.getUnlistedRows().values().forEach(row -> orphans.remove(row.storageId()));
      orphans.keySet().forEach(copies::reserveStorageId);
      orphans.forEach(this::rebuildCopy);
    }
  }

  private void removeLostChunks(LostRows lostRows) {
    Set<ContentRows.Key> lostKeys =
        lostRows.listKeys(ContentRows.CHUNKS).stream()
            .map(ContentRows.Key::decode)
            .collect(Collectors.toSet());
    for (Copy copy : copies.getAll()) {
      for (int chunkIndex : findLostChunks(copy.toRow(), lostKeys).stream().toArray()) {
        copies.markCorrupt(copy);
        copies.deleteChunk(copy, chunkIndex);
        reportLostContent(copy.getTitle().getId(), copy.toRow());
      }
    }
    for (Map.Entry<FileId, CopyRow> unlisted : copies.getUnlistedRows().entrySet()) {
      BitSet lostChunks = findLostChunks(unlisted.getValue(), lostKeys);
      if (!lostChunks.isEmpty()) {
        unlisted.setValue(unlisted.getValue().removeChunks(lostChunks));
        transaction.put(CopyRow.TABLE, unlisted.getKey().toBytes(), unlisted.getValue().encode());
        reportLostContent(unlisted.getKey(), unlisted.getValue());
      }
    }
  }

  /** Reads every chunk of {@code row} if the store cannot name all that it lost. */
  private BitSet findLostChunks(CopyRow row, Set<ContentRows.Key> lostKeys) {
    BitSet lostChunks = new BitSet();
    for (int index : row.chunks().stream().toArray()) {
      lostChunks.set(
          index,
          transaction.getLostRows().hasUnknownRows()
              ? copies.getRows().getChunk(row.storageId(), index).length == 0
              : lostKeys.contains(new ContentRows.Key(row.storageId(), index)));
    }
    return lostChunks;
  }

  /** Rebuilds a lost row of a copy from its manifest, whose hash identifies the title. */
  private void rebuildCopy(long storageId, Manifest manifest) {
    int chunkCount = manifest.bytes().length / ChunkHash.BYTES;
    for (Title title : catalog.getTitles()) {
      if (copies.findCopy(title) == null && title.getDescriptor().matchesManifest(manifest)) {
        Copy copy = copies.createCopy(title, storageId);
        copies.saveManifest(copy, manifest);
        copies.setChunks(copy, 0, chunkCount, true);
        // Other devices may have relied on it. Verification removes the chunks that it never had.
        copies.commitFlag(copy, Copy.Flag.CUSTODY, true);
        writer.completeIfFull(copy);
        reportCopy(copy);
        return;
      }
    }
    copies.getRows().deleteManifest(storageId);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      copies.getRows().deleteChunk(storageId, chunkIndex, 0);
    }
  }

  private void reportLostContent(FileId id, CopyRow row) {
    boolean recoverable =
        !Copy.Flag.PUBLISHED.isSetIn(row.flags()) || Copy.Flag.REPLICATED.isSetIn(row.flags());
    transaction.getLostRows().reportItem(DamagedItem.Kind.FILE, id.toHex(), recoverable);
  }

  private void reportCopy(Copy copy) {
    transaction
        .getLostRows()
        .reportItem(DamagedItem.Kind.FILE, copy.getTitle().getId().toHex(), true);
  }
}
