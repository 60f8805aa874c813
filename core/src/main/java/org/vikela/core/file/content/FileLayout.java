package org.vikela.core.file.content;

import java.util.BitSet;
import org.vikela.core.platform.FileScale;

/**
 * The division of a file into chunks, which are the unit of storage and verification. Boundaries
 * are nominal, so their number does not depend on the scale.
 */
public record FileLayout(long sizeBytes, FileScale scale) {
  public static final int CHUNK_BYTES = ChunkHash.LEAF_BYTES * ChunkHash.LEAF_COUNT;

  public int getChunkCount() {
    return (int) ((sizeBytes + CHUNK_BYTES - 1) / CHUNK_BYTES);
  }

  /** Returns the nominal size of a chunk. */
  public int getChunkBytes(int chunkIndex) {
    return (int) Math.min(CHUNK_BYTES, sizeBytes - (long) chunkIndex * CHUNK_BYTES);
  }

  /** Returns the nominal size of {@code chunks}. */
  public long sumChunkBytes(BitSet chunks) {
    int lastIndex = getChunkCount() - 1;
    return (long) chunks.cardinality() * CHUNK_BYTES
        - (chunks.get(lastIndex) ? CHUNK_BYTES - getChunkBytes(lastIndex) : 0);
  }

  /** Returns the length of the stored content. */
  public long getContentBytes() {
    return scale.toStoredBytes(sizeBytes);
  }

  /** Returns the offset of a chunk in the stored content. */
  public long getStoredOffset(int chunkIndex) {
    return scale.toStoredBytes((long) chunkIndex * CHUNK_BYTES);
  }

  /** Returns the stored length of the first {@code nominalBytes} of a chunk. */
  public int getStoredBytes(int chunkIndex, int nominalBytes) {
    return (int)
        (scale.toStoredBytes((long) chunkIndex * CHUNK_BYTES + nominalBytes)
            - getStoredOffset(chunkIndex));
  }

  public int getStoredChunkBytes(int chunkIndex) {
    return getStoredBytes(chunkIndex, getChunkBytes(chunkIndex));
  }

  /** Returns the chunk that has {@code storedOffset}, which must be inside the content. */
  public int findChunkAt(long storedOffset) {
    return (int) (scale.toNominalBytes(storedOffset) / CHUNK_BYTES);
  }
}
