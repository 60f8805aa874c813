package org.vikela.core.file.storage;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.wire.ByteWriter;

/**
 * Reads content and verifies it each time. A corrupt chunk is deleted, and its copy becomes partial
 * and pinned, so that it is repaired from the next holder.
 */
public final class ContentReader {
  private final Copies copies;
  private final ContentRows rows;

  public ContentReader(Copies copies) {
    this.copies = copies;
    rows = copies.getRows();
  }

  /** Returns the verified chunk, or null if it is missing or corrupt. */
  public @Nullable BlockTree readChunk(Title title, int chunkIndex) {
    Copy copy = copies.findCopy(title);
    if (copy == null || !copy.hasManifest() || !copy.hasChunk(chunkIndex)) {
      return null;
    }
    BlockTree tree = hashChunk(copy, chunkIndex);
    if (tree != null && matchesManifest(copy, chunkIndex, tree.getRoot())) {
      return tree;
    }
    if (copy.hasManifest()) {
      markCorrupt(copy);
      copies.deleteChunk(copy, chunkIndex);
    }
    return null;
  }

  /** Returns the verified manifest. A corrupt one is rebuilt from the content if that is intact. */
  public @Nullable Manifest readManifest(Title title) {
    Copy copy = copies.findCopy(title);
    if (copy == null || !copy.hasManifest()) {
      return null;
    }
    Manifest stored = rows.getManifest(copy.getStorageId());
    if (title.getDescriptor().matchesManifest(stored)) {
      return stored;
    }
    Manifest rebuilt = rebuildManifest(copy);
    if (title.getDescriptor().matchesManifest(rebuilt)) {
      copies.saveManifest(copy, rebuilt);
      return rebuilt;
    }
    markCorrupt(copy);
    copies.deleteManifest(copy);
    return null;
  }

  /** Reads every chunk of {@code title}, and returns whether all are intact. */
  public boolean verifyChunks(Title title) {
    boolean intact = true;
    for (int chunkIndex = 0; chunkIndex < title.getLayout().getChunkCount(); chunkIndex++) {
      intact &= readChunk(title, chunkIndex) != null;
    }
    return intact;
  }

  /** On a mismatch, either side may be the corrupt one, so only then is the manifest verified. */
  boolean matchesManifest(Copy copy, int chunkIndex, byte[] root) {
    if (rows.getCachedManifest(copy.getStorageId()).hasRoot(chunkIndex, root)) {
      return true;
    }
    Manifest verified = readManifest(copy.getTitle());
    return verified != null && verified.hasRoot(chunkIndex, root);
  }

  private Manifest rebuildManifest(Copy copy) {
    ByteWriter roots = new ByteWriter();
    for (int chunkIndex = 0;
        chunkIndex < copy.getTitle().getLayout().getChunkCount();
        chunkIndex++) {
      BlockTree tree = hashChunk(copy, chunkIndex);
      if (tree != null) {
        roots.writeRaw(tree.getRoot());
      }
    }
    return new Manifest(roots.toByteArray());
  }

  private @Nullable BlockTree hashChunk(Copy copy, int chunkIndex) {
    FileLayout layout = copy.getTitle().getLayout();
    byte[] chunk = rows.getChunk(copy.getStorageId(), chunkIndex);
    return chunk.length == layout.getStoredChunkBytes(chunkIndex)
        ? new BlockTree(layout, chunkIndex, chunk)
        : null;
  }

  private void markCorrupt(Copy copy) {
    if (copy.isWhole()) {
      copies.markPartial(
          copy,
          new FileEvent.CopyLost(copy.getTitle().getId(), FileEvent.LossReason.CORRUPT, 0, 0));
      copies.setPinned(copy, true);
    }
  }
}
