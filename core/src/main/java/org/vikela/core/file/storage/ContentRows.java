package org.vikela.core.file.storage;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/**
 * The rows that hold file content, unverified. A chunk is one row once it is complete, and a row
 * per block until then. A missing row reads as no bytes, which then fails verification.
 *
 * <p>Nobody is told that a partial download is durable, so its rows wait for the next commit until
 * they are worth one of their own.
 */
public final class ContentRows {
  private static final Table MANIFESTS = new Table(32, "file_manifest");
  private static final Table CHUNKS = new Table(33, "file_chunk");
  private static final Table BLOCKS = new Table(34, "file_block");
  private static final int KEY_BYTES = 8;
  private static final int INDEX_BYTES = 3;
  private static final long NO_STORAGE_ID = -1;

  /** Bounds the heap that uncommitted rows take. */
  private static final long MAX_UNCOMMITTED_STORED_BYTES = 1 << 20;

  /** Bounds the progress that a crash loses in a scaled run. */
  private static final long MAX_UNCOMMITTED_NOMINAL_BYTES = 32 << 20;

  private final Transaction transaction;
  private final long commitThresholdBytes;
  private final Runnable blockWriter = this::writeBlocks;

  /** Most blocks become part of a chunk before the next commit, and never need a row. */
  private final Map<Long, byte[]> unwrittenBlocks = new LinkedHashMap<>();

  private long lastManifestId = NO_STORAGE_ID;
  private Manifest lastManifest = new Manifest(new byte[0]);
  private long addedBytes;
  private long deletedBytes;

  ContentRows(Kernel kernel) {
    transaction = kernel.getTransaction();
    commitThresholdBytes =
        Math.min(
            MAX_UNCOMMITTED_STORED_BYTES,
            MAX_UNCOMMITTED_NOMINAL_BYTES / kernel.getSettings().fileScale());
  }

  /** Returns the flash that will be free after the next commit. */
  public long getFreeFlashBytes() {
    return transaction.getFreeBytes() - addedBytes + deletedBytes;
  }

  /** Makes this step commit if any content is not yet durable. */
  public void commitPendingContent() {
    if (addedBytes > 0) {
      transaction.requireCommit();
    }
  }

  Manifest getManifest(long storageId) {
    lastManifest = new Manifest(getRow(MANIFESTS, combineKey(storageId, 0)));
    lastManifestId = storageId;
    return lastManifest;
  }

  /**
   * Reads the row only if another manifest was read since, as each chunk of a transfer needs it.
   */
  Manifest getCachedManifest(long storageId) {
    return lastManifestId == storageId ? lastManifest : getManifest(storageId);
  }

  void putManifest(long storageId, Manifest manifest) {
    lastManifestId = NO_STORAGE_ID;
    writeRow(MANIFESTS, combineKey(storageId, 0), manifest.bytes());
  }

  void deleteManifest(long storageId) {
    lastManifestId = NO_STORAGE_ID;
    writeRow(MANIFESTS, combineKey(storageId, 0), null);
  }

  byte[] getChunk(long storageId, int chunkIndex) {
    return getRow(CHUNKS, combineKey(storageId, chunkIndex));
  }

  void putChunk(long storageId, int chunkIndex, byte[] chunk) {
    writeRow(CHUNKS, combineKey(storageId, chunkIndex), chunk);
    countAddedBytes(chunk.length);
  }

  void deleteChunk(long storageId, int chunkIndex, FileLayout layout) {
    writeRow(CHUNKS, combineKey(storageId, chunkIndex), null);
    deletedBytes += layout.getStoredChunkBytes(chunkIndex);
    transaction.runBeforeNextCommit(blockWriter);
  }

  void putBlock(long storageId, Block block) {
    unwrittenBlocks.put(combineKey(storageId, block.index()), block.data());
    countAddedBytes(block.data().length);
  }

  /** Deletes a block and returns its data. */
  byte[] removeBlock(long storageId, int blockIndex) {
    long key = combineKey(storageId, blockIndex);
    byte[] unwritten = unwrittenBlocks.remove(key);
    if (unwritten != null) {
      addedBytes -= unwritten.length;
      return unwritten;
    }
    byte[] data = getRow(BLOCKS, key);
    writeRow(BLOCKS, key, null);
    return data;
  }

  private void countAddedBytes(int byteCount) {
    addedBytes += byteCount;
    transaction.runBeforeNextCommit(blockWriter);
    if (addedBytes >= commitThresholdBytes) {
      transaction.requireCommit();
    }
  }

  private void writeBlocks() {
    unwrittenBlocks.forEach((key, data) -> writeRow(BLOCKS, key, data));
    unwrittenBlocks.clear();
    addedBytes = 0;
    deletedBytes = 0;
  }

  private byte[] getRow(Table table, long key) {
    byte[] row = transaction.get(table, encodeKey(key));
    return row != null ? row : new byte[0];
  }

  private void writeRow(Table table, long key, byte @Nullable [] value) {
    transaction.writeDeferred(table, encodeKey(key), value);
  }

  private static long combineKey(long storageId, int index) {
    return (storageId << (INDEX_BYTES * Byte.SIZE)) | index;
  }

  private static byte[] encodeKey(long key) {
    return new ByteWriter(KEY_BYTES).writeLong(key).toByteArray();
  }
}
