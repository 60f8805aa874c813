package org.vikela.core.file.storage;

import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.FileDescriptor;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.ChunkHash;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A file that the app is streaming in. It keeps at most one chunk on the heap. Its chunks belong to
 * no title until {@link #convertToCopy}; a marker row lets the next start-up delete them.
 */
public final class Upload {
  /** By storage id: the chunk count of each unfinished upload. */
  static final Table MARKERS = new Table(35, "file_upload");

  private final Transaction transaction;
  private final Copies copies;
  private final PublishOptions options;
  private final long storageId;
  private final MessageDigest digest = Hashes.createSha256();
  private final ByteWriter chunkHashes = new ByteWriter();
  private FileLayout layout;
  private ByteWriter buffer = new ByteWriter();

  /** The SHA-256 of the buffer while that is on flash, in the row of the next chunk. */
  private byte @Nullable [] spilledHash;

  private @Nullable FileId id;
  private int chunkCount;
  private long uploadedBytes;
  private long chargedBytes;

  public Upload(Kernel kernel, Copies copies, PublishOptions options) {
    this.copies = copies;
    this.options = options;
    transaction = kernel.getTransaction();
    storageId = copies.allocateStorageId();
    layout =
        new FileLayout(
            options.sizeBytes() == PublishOptions.UNKNOWN_SIZE
                ? PublishOptions.MAX_SIZE_BYTES
                : options.sizeBytes(),
            kernel.getSettings().fileScale());
    saveMarker();
  }

  /** Deletes the chunks of the uploads that a restart interrupted. */
  public static void deleteInterrupted(Transaction transaction, Copies copies) {
    transaction
        .getCommitted()
        .scan(
            MARKERS,
            (key, row) -> {
              deleteChunks(copies, new ByteReader(key).readLong(), new ByteReader(row).readInt());
              transaction.writeDeferred(MARKERS, key, null);
            });
  }

  public PublishOptions getOptions() {
    return options;
  }

  public long getUploadedBytes() {
    return uploadedBytes;
  }

  /** Returns the stated length of the content, or the greatest possible one if none was stated. */
  public long getMaxContentBytes() {
    return layout.getContentBytes();
  }

  /** Returns the cache space that appending {@code byteCount} bytes takes. */
  public long getRequiredBytes(int byteCount) {
    return Math.min(layout.sizeBytes(), layout.scale().toNominalBytes(uploadedBytes + byteCount))
        - chargedBytes;
  }

  /** Moves the incomplete chunk from the heap to flash, until {@link #restoreBuffer}. */
  public void spillBuffer() {
    if (buffer.size() > 0) {
      byte[] bytes = buffer.toByteArray();
      spilledHash = Hashes.computeSha256(bytes);
      copies.getRows().putChunk(storageId, chunkCount, bytes);
      buffer = new ByteWriter();
    }
  }

  /** Reverses {@link #spillBuffer}, and returns false if the flash has damaged the bytes. */
  public boolean restoreBuffer() {
    if (spilledHash != null) {
      byte[] bytes = copies.getRows().getChunk(storageId, chunkCount);
      if (!Arrays.equals(Hashes.computeSha256(bytes), spilledHash)) {
        return false;
      }
      buffer.writeRaw(bytes);
      spilledHash = null;
    }
    return true;
  }

  /** Appends {@code bytes}, which must not exceed {@link #getMaxContentBytes}. */
  public void appendBytes(byte[] bytes) {
    long requiredBytes = getRequiredBytes(bytes.length);
    copies.addUsedBytes(requiredBytes);
    chargedBytes += requiredBytes;
    uploadedBytes += bytes.length;
    digest.update(bytes);
    int offset = 0;
    while (offset < bytes.length) {
      int length =
          Math.min(bytes.length - offset, layout.getStoredChunkBytes(chunkCount) - buffer.size());
      if (length == 0) {
        flushChunk();
      }
      buffer.writeRaw(bytes, offset, length);
      offset += length;
    }
  }

  /** Stores the last chunk and describes the file. No bytes may be appended afterwards. */
  public FileDescriptor finishContent() {
    layout = new FileLayout(chargedBytes, layout.scale());
    while (chunkCount < layout.getChunkCount()) {
      flushChunk();
    }
    byte[] manifestHash = new Manifest(chunkHashes.toByteArray()).computeHash();
    return new FileDescriptor(getId(), layout.sizeBytes(), manifestHash);
  }

  /** Returns the hash of the content. No bytes may be appended afterwards. */
  public FileId getId() {
    if (id == null) {
      id = FileId.fromBytes(digest.digest());
    }
    return id;
  }

  /** Makes the finished content the copy of {@code title}, which must not be whole here. */
  public void convertToCopy(Title title) {
    releaseMarker();
    Copy copy = copies.createCopy(title, storageId);
    copies.saveManifest(copy, new Manifest(chunkHashes.toByteArray()));
    copies.setChunks(copy, 0, chunkCount, true);
    copies.markWhole(copy, getId());
  }

  public void discardContent() {
    releaseMarker();
    deleteChunks(copies, storageId, chunkCount);
  }

  /** Deletes the complete chunks, and the spilled buffer that may follow them. */
  private static void deleteChunks(Copies copies, long storageId, int chunkCount) {
    for (int chunkIndex = 0; chunkIndex <= chunkCount; chunkIndex++) {
      copies.getRows().deleteChunk(storageId, chunkIndex, 0);
    }
  }

  private void flushChunk() {
    byte[] chunk = buffer.toByteArray();
    chunkHashes.writeRaw(ChunkHash.computeHash(layout, chunkCount, chunk));
    copies.getRows().putVerifiedChunk(storageId, chunkCount++, chunk);
    buffer = new ByteWriter();
    saveMarker();
  }

  private void saveMarker() {
    transaction.put(
        MARKERS, createMarkerKey(), new ByteWriter().writeInt(chunkCount).toByteArray());
  }

  private void releaseMarker() {
    copies.addUsedBytes(-chargedBytes);
    transaction.delete(MARKERS, createMarkerKey());
  }

  private byte[] createMarkerKey() {
    return new ByteWriter(Long.BYTES).writeLong(storageId).toByteArray();
  }
}
