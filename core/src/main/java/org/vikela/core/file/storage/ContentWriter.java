package org.vikela.core.file.storage;

import java.security.MessageDigest;
import java.util.List;
import java.util.function.LongPredicate;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * Verifies and stores received content. A copy becomes whole only after its stored content has been
 * read back and its SHA-256 equals the title's id.
 */
public final class ContentWriter {
  /** What became of received content. */
  public enum Result {
    STORED,
    /** It is stored already, or its copy or manifest is gone. */
    IGNORED,
    /** The cache has no space for it. */
    NOT_ADMITTED,
    CORRUPT
  }

  /** Observes downloads, inside the transaction that stores them. */
  public interface Listener {
    void onBytesStored(Title title, long nominalBytes);

    void onCopyCompleted(Copy copy);

    /** The publisher signed a manifest whose content does not have the title's hash. */
    void onHashMismatch(Copy copy);
  }

  private final Copies copies;
  private final ContentRows rows;
  private final ContentReader reader;
  private final Listener listener;

  public ContentWriter(Copies copies, ContentReader reader, Listener listener) {
    this.copies = copies;
    this.reader = reader;
    this.listener = listener;
    rows = copies.getRows();
  }

  public Result storeManifest(Title title, Manifest manifest) {
    if (!title.isLive() || copies.hasManifest(title)) {
      return Result.IGNORED;
    }
    if (!title.getDescriptor().matchesManifest(manifest)) {
      return Result.CORRUPT;
    }
    Copy copy = copies.getOrCreateCopy(title);
    copies.saveManifest(copy, manifest);
    completeIfFull(copy);
    return Result.STORED;
  }

  /** Stores a chunk if it verifies and {@code allocator} then finds room for its nominal size. */
  public Result storeChunk(Title title, int chunkIndex, byte[] chunk, LongPredicate allocator) {
    Copy copy = copies.findCopy(title);
    if (copy == null || !copy.hasManifest() || copy.hasChunk(chunkIndex)) {
      return Result.IGNORED;
    }
    FileLayout layout = title.getLayout();
    if (!reader.matchesManifest(
        copy, chunkIndex, new BlockTree(layout, chunkIndex, chunk).getRoot())) {
      return Result.CORRUPT;
    }
    int firstBlock = FileLayout.getFirstBlock(chunkIndex);
    int endBlock = layout.getEndBlock(chunkIndex);
    long addedBytes = 0;
    for (int blockIndex = firstBlock; blockIndex < endBlock; blockIndex++) {
      addedBytes +=
          copy.getBlocks().get(blockIndex) ? 0 : layout.getNominalBytes(blockIndex, blockIndex + 1);
    }
    if (!allocator.test(addedBytes)) {
      return Result.NOT_ADMITTED;
    }
    copies.deleteChunk(copy, chunkIndex);
    rows.putChunk(copy.getStorageId(), chunkIndex, chunk);
    copies.setBlocks(copy, firstBlock, endBlock, true);
    return finishWrite(copy, addedBytes);
  }

  /**
   * Stores blocks of one chunk: at once if they are the whole chunk in order, which needs a third
   * of the hashes, and otherwise each by its proof.
   */
  public void storeBlocks(
      Title title, int chunkIndex, List<Block> blocks, LongPredicate allocator) {
    int chunkBytes = title.getLayout().getStoredChunkBytes(chunkIndex);
    if (blocks.stream().mapToLong(block -> block.data().length).sum() == chunkBytes) {
      ByteWriter chunk = new ByteWriter(chunkBytes);
      blocks.forEach(block -> chunk.writeRaw(block.data()));
      if (storeChunk(title, chunkIndex, chunk.toByteArray(), allocator) == Result.STORED) {
        return;
      }
    }
    blocks.forEach(block -> storeBlock(title, block, allocator));
  }

  /** Stores a block if it verifies and {@code allocator} then finds room for its nominal size. */
  public Result storeBlock(Title title, Block block, LongPredicate allocator) {
    Copy copy = copies.findCopy(title);
    if (copy == null || !copy.hasManifest() || copy.getBlocks().get(block.index())) {
      return Result.IGNORED;
    }
    int chunkIndex = FileLayout.getChunkIndex(block.index());
    if (!reader.matchesManifest(copy, chunkIndex, BlockTree.computeRoot(block))) {
      return Result.CORRUPT;
    }
    long addedBytes = title.getLayout().getNominalBytes(block.index(), block.index() + 1);
    if (!allocator.test(addedBytes)) {
      return Result.NOT_ADMITTED;
    }
    rows.putBlock(copy.getStorageId(), block);
    copies.setBlocks(copy, block.index(), block.index() + 1, true);
    if (copy.hasChunk(chunkIndex)) {
      joinBlocks(copy, chunkIndex);
    }
    return finishWrite(copy, addedBytes);
  }

  private void joinBlocks(Copy copy, int chunkIndex) {
    FileLayout layout = copy.getTitle().getLayout();
    ByteWriter chunk = new ByteWriter(layout.getStoredChunkBytes(chunkIndex));
    int endBlock = layout.getEndBlock(chunkIndex);
    for (int blockIndex = FileLayout.getFirstBlock(chunkIndex);
        blockIndex < endBlock;
        blockIndex++) {
      chunk.writeRaw(rows.removeBlock(copy.getStorageId(), blockIndex));
    }
    rows.putChunk(copy.getStorageId(), chunkIndex, chunk.toByteArray());
  }

  private Result finishWrite(Copy copy, long addedBytes) {
    listener.onBytesStored(copy.getTitle(), addedBytes);
    completeIfFull(copy);
    return Result.STORED;
  }

  private void completeIfFull(Copy copy) {
    Title title = copy.getTitle();
    if (copy.getHeldBytes() < title.getSizeBytes()) {
      return;
    }
    MessageDigest digest = Hashes.createSha256();
    for (int chunkIndex = 0; chunkIndex < title.getLayout().getChunkCount(); chunkIndex++) {
      digest.update(rows.getChunk(copy.getStorageId(), chunkIndex));
    }
    FileId hash = FileId.fromBytes(digest.digest());
    if (hash.equals(title.getId())) {
      copies.markWhole(copy, hash);
      listener.onCopyCompleted(copy);
    } else if (reader.verifyChunks(title)) {
      listener.onHashMismatch(copy);
    }
  }
}
