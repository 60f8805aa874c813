package org.vikela.core.file.storage;

import org.vikela.core.file.content.Manifest;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The rows that hold file content, unverified. A missing row reads as no bytes, which then fails
 * verification.
 *
 * <p>Nobody is told that a partial download is durable, so its rows wait for the next commit until
 * they are worth one of their own.
 */
final class ContentRows {
  static final Table MANIFESTS = new Table(32, "file_manifest");
  static final Table CHUNKS = new Table(33, "file_chunk");
  static final Table PIECES = new Table(39, "file_piece");

  private static final int INDEX_BITS = 24;
  private static final long NO_STORAGE_ID = -1;

  /** Bounds the heap that uncommitted rows take. */
  private static final long MAX_UNCOMMITTED_BYTES = 1 << 20;

  /** The key of a row in any of the three tables. */
  record Key(long storageId, int index) {
    static Key decode(byte[] key) {
      long bits = new ByteReader(key).readLong();
      return new Key(bits >>> INDEX_BITS, (int) bits & ((1 << INDEX_BITS) - 1));
    }

    byte[] encode() {
      return new ByteWriter(Long.BYTES).writeLong((storageId << INDEX_BITS) | index).toByteArray();
    }
  }

  private final Transaction transaction;
  private final Runnable countResetter = this::resetCounts;
  private final VerifiedChunks verifiedChunks = new VerifiedChunks();
  private long lastManifestId = NO_STORAGE_ID;
  private Manifest lastManifest = new Manifest(new byte[0]);
  private long addedBytes;
  private long deletedBytes;

  ContentRows(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Returns the flash that will be free after the next commit. */
  long getFreeFlashBytes() {
    return transaction.getFreeBytes() - addedBytes + deletedBytes;
  }

  Manifest getManifest(long storageId) {
    lastManifest = new Manifest(getRow(MANIFESTS, storageId, 0));
    lastManifestId = storageId;
    return lastManifest;
  }

  /** Reads the row only if another manifest was read since, as each chunk needs it. */
  Manifest getCachedManifest(long storageId) {
    return lastManifestId == storageId ? lastManifest : getManifest(storageId);
  }

  void putManifest(long storageId, Manifest manifest) {
    lastManifestId = NO_STORAGE_ID;
    putRow(MANIFESTS, storageId, 0, manifest.bytes());
  }

  void deleteManifest(long storageId) {
    lastManifestId = NO_STORAGE_ID;
    deleteRow(MANIFESTS, storageId, 0);
  }

  byte[] getChunk(long storageId, int chunkIndex) {
    return getRow(CHUNKS, storageId, chunkIndex);
  }

  void putChunk(long storageId, int chunkIndex, byte[] chunk) {
    putRow(CHUNKS, storageId, chunkIndex, chunk);
  }

  /** Stores {@code chunk}, whose hash is the one in its manifest. */
  void putVerifiedChunk(long storageId, int chunkIndex, byte[] chunk) {
    putChunk(storageId, chunkIndex, chunk);
    verifiedChunks.addChunk(storageId, chunkIndex, chunk);
  }

  VerifiedChunks getVerifiedChunks() {
    return verifiedChunks;
  }

  void deleteChunk(long storageId, int chunkIndex, int storedBytes) {
    deleteRow(CHUNKS, storageId, chunkIndex);
    countDeletedBytes(storedBytes);
  }

  void countDeletedBytes(long storedBytes) {
    deletedBytes += storedBytes;
    transaction.runBeforeNextCommit(countResetter);
  }

  byte[] getPiece(long storageId, int rowIndex) {
    return getRow(PIECES, storageId, rowIndex);
  }

  void putPiece(long storageId, int rowIndex, byte[] row) {
    putRow(PIECES, storageId, rowIndex, row);
  }

  void deletePiece(long storageId, int rowIndex) {
    deleteRow(PIECES, storageId, rowIndex);
  }

  private byte[] getRow(Table table, long storageId, int index) {
    byte[] row = transaction.get(table, new Key(storageId, index).encode());
    return row != null ? row : new byte[0];
  }

  private void putRow(Table table, long storageId, int index, byte[] value) {
    transaction.writeDeferred(table, new Key(storageId, index).encode(), value);
    addedBytes += value.length;
    transaction.runBeforeNextCommit(countResetter);
    if (addedBytes >= MAX_UNCOMMITTED_BYTES) {
      transaction.requireCommit();
    }
  }

  private void deleteRow(Table table, long storageId, int index) {
    transaction.writeDeferred(table, new Key(storageId, index).encode(), null);
  }

  private void resetCounts() {
    addedBytes = 0;
    deletedBytes = 0;
  }
}
