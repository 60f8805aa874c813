package org.vikela.core.file.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

  /** Must run at start-up, before any copy is created. */
  public void recoverCopies() {
    LostRows lostRows = transaction.getLostRows();
    for (byte[] encodedKey : lostRows.listKeys(ContentRows.CHUNKS)) {
      ContentRows.Key key = ContentRows.Key.decode(encodedKey);
      Copy copy = copiesByStorageId.get(key.storageId());
      if (copy != null && copy.hasChunk(key.index())) {
        copies.markCorrupt(copy);
        copies.deleteChunk(copy, key.index());
        reportCopy(copy);
      }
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
      copies.getUnlistedRows().forEach(row -> orphans.remove(row.storageId()));
      orphans.keySet().forEach(copies::reserveStorageId);
      orphans.forEach(this::rebuildCopy);
    }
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

  private void reportCopy(Copy copy) {
    transaction
        .getLostRows()
        .reportItem(DamagedItem.Kind.FILE, copy.getTitle().getId().toHex(), true);
  }
}
