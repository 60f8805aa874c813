package org.vikela.core.file.storage;

import java.security.MessageDigest;
import org.vikela.core.file.catalog.FileDescriptor;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.BlockTree;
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
 * A file that the app is streaming in. It keeps one chunk on the heap. Its chunks belong to no
 * title until {@link #convertToCopy}; a marker row lets the next start-up delete them.
 */
public final class Upload {
  private static final Table MARKERS = new Table(35, "file_upload");

  private final Transaction transaction;
  private final Copies copies;
  private final PublishOptions options;
  private final long storageId;
  private final MessageDigest digest = Hashes.createSha256();
  private final ByteWriter roots = new ByteWriter();
  private FileLayout layout;
  private ByteWriter buffer = new ByteWriter();
  private int chunkCount;
  private long uploadedBytes;
  private long chargedBytes;

  public Upload(Kernel kernel, Copies copies, PublishOptions options) {
    this.copies = copies;
    this.options = options;
    transaction = kernel.getTransaction();
    storageId = copies.allocateStorageId();
    layout = createLayout(kernel, options.sizeBytes());
    saveMarker();
  }

  /** Deletes the chunks of the uploads that a restart interrupted. */
  public static void deleteInterrupted(Kernel kernel, Copies copies) {
    FileLayout layout = createLayout(kernel, PublishOptions.UNKNOWN_SIZE);
    Transaction transaction = kernel.getTransaction();
    transaction
        .getCommitted()
        .scan(
            MARKERS,
            (key, row) -> {
              deleteChunks(
                  copies, new ByteReader(key).readLong(), new ByteReader(row).readInt(), layout);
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
    return toNominalBytes(uploadedBytes + byteCount) - chargedBytes;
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
    if (options.sizeBytes() == PublishOptions.UNKNOWN_SIZE) {
      FileLayout scaled = new FileLayout(toNominalBytes(uploadedBytes), layout.fileScale());
      layout =
          scaled.getContentBytes() == uploadedBytes
              ? scaled
              : new FileLayout(uploadedBytes, layout.fileScale());
    }
    while (chunkCount < layout.getChunkCount()) {
      flushChunk();
    }
    byte[] manifestHash = new Manifest(roots.toByteArray()).computeHash();
    return new FileDescriptor(
        FileId.fromBytes(digest.digest()), layout.sizeBytes(), manifestHash, options.name());
  }

  /** Makes the finished content the copy of {@code title}, which must not be whole here. */
  public void convertToCopy(Title title, FileId verifiedHash) {
    releaseMarker();
    Copy copy = copies.createCopy(title, storageId);
    copies.saveManifest(copy, new Manifest(roots.toByteArray()));
    copies.setBlocks(copy, 0, layout.getBlockCount(), true);
    copies.markWhole(copy, verifiedHash);
  }

  public void discardContent() {
    releaseMarker();
    deleteChunks(copies, storageId, chunkCount, layout);
  }

  private static FileLayout createLayout(Kernel kernel, long sizeBytes) {
    return new FileLayout(
        sizeBytes == PublishOptions.UNKNOWN_SIZE ? PublishOptions.MAX_SIZE_BYTES : sizeBytes,
        kernel.getSettings().fileScale());
  }

  private static void deleteChunks(
      Copies copies, long storageId, int chunkCount, FileLayout layout) {
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      copies.getRows().deleteChunk(storageId, chunkIndex, layout);
    }
  }

  private long toNominalBytes(long storedBytes) {
    return Math.min(layout.sizeBytes(), storedBytes * layout.fileScale());
  }

  private void flushChunk() {
    byte[] chunk = buffer.toByteArray();
    roots.writeRaw(new BlockTree(layout, chunkCount, chunk).getRoot());
    copies.getRows().putChunk(storageId, chunkCount++, chunk);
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
