package org.vikela.core.file.transfer;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.storage.ContentReader;

/** Reads the blocks of a file in turn, and verifies each chunk once. It holds one chunk. */
final class ChunkCursor {
  private final ContentReader reader;
  private @Nullable Title currentTitle;
  private int currentChunkIndex;
  private @Nullable BlockTree tree;

  ChunkCursor(ContentReader reader) {
    this.reader = reader;
  }

  /** Returns null if the block's chunk is missing or corrupt. */
  @Nullable Block readBlock(Title title, int blockIndex) {
    int chunkIndex = FileLayout.getChunkIndex(blockIndex);
    if (tree == null || !title.equals(currentTitle) || chunkIndex != currentChunkIndex) {
      tree = reader.readChunk(title, chunkIndex);
      currentTitle = title;
      currentChunkIndex = chunkIndex;
    }
    return tree == null ? null : tree.extractBlock(blockIndex);
  }
}
