package org.vikela.core.file.content;

import java.util.BitSet;
import org.vikela.core.file.model.FileScale;

/**
 * The division of a file into blocks, which fit a broadcast frame, and chunks of 32 blocks, which
 * fit a unicast frame. Boundaries are nominal, so their number does not depend on the file scale.
 */
public record FileLayout(long sizeBytes, int fileScale) {
  /** Leaves 1 KiB of a broadcast frame for the block's proof and headers. */
  public static final int BLOCK_BYTES = 63 << 10;

  public static final int BLOCKS_PER_CHUNK = 32;
  public static final int CHUNK_BYTES = BLOCK_BYTES * BLOCKS_PER_CHUNK;

  public static int getChunkIndex(int blockIndex) {
    return blockIndex / BLOCKS_PER_CHUNK;
  }

  public static int getFirstBlock(int chunkIndex) {
    return chunkIndex * BLOCKS_PER_CHUNK;
  }

  public int getBlockCount() {
    return (int) ((sizeBytes + BLOCK_BYTES - 1) / BLOCK_BYTES);
  }

  public int getChunkCount() {
    return (int) ((sizeBytes + CHUNK_BYTES - 1) / CHUNK_BYTES);
  }

  /** Returns the index after the last block of the chunk. */
  public int getEndBlock(int chunkIndex) {
    return Math.min(getBlockCount(), getFirstBlock(chunkIndex + 1));
  }

  /** Returns whether {@code blocks} has every block of the chunk. */
  public boolean containsChunk(BitSet blocks, int chunkIndex) {
    return blocks.nextClearBit(getFirstBlock(chunkIndex)) >= getEndBlock(chunkIndex);
  }

  /** Returns the nominal size of the blocks from {@code firstBlock} until {@code endBlock}. */
  public int getNominalBytes(int firstBlock, int endBlock) {
    return (int) (getNominalOffset(endBlock) - getNominalOffset(firstBlock));
  }

  public long getNominalBytes(BitSet blocks) {
    int blockCount = getBlockCount();
    long lastBlockShortfall = (long) blockCount * BLOCK_BYTES - sizeBytes;
    return (long) blocks.cardinality() * BLOCK_BYTES
        - (blocks.get(blockCount - 1) ? lastBlockShortfall : 0);
  }

  /** Returns the stored size of the blocks from {@code firstBlock} until {@code endBlock}. */
  public int getStoredBytes(int firstBlock, int endBlock) {
    return (int) (getStoredOffset(endBlock) - getStoredOffset(firstBlock));
  }

  public int getStoredChunkBytes(int chunkIndex) {
    return getStoredBytes(getFirstBlock(chunkIndex), getEndBlock(chunkIndex));
  }

  /** Returns the length of the stored content. */
  public long getContentBytes() {
    return FileScale.toStoredBytes(sizeBytes, fileScale);
  }

  public long getStoredOffset(int blockIndex) {
    return FileScale.toStoredBytes(getNominalOffset(blockIndex), fileScale);
  }

  /** Returns the chunk that has {@code storedOffset}, which must be inside the content. */
  public int findChunkAt(long storedOffset) {
    int chunkIndex = (int) Math.min(getChunkCount() - 1, storedOffset * fileScale / CHUNK_BYTES);
    while (getStoredOffset(getFirstBlock(chunkIndex)) > storedOffset) {
      chunkIndex--;
    }
    return chunkIndex;
  }

  private long getNominalOffset(int blockIndex) {
    return Math.min(sizeBytes, (long) blockIndex * BLOCK_BYTES);
  }
}
