package org.vikela.core.file.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.HomeRegion;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.KeyOrder;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.FileStore;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.model.Availability;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Files for a broadcast scheduler. Titles are named by key, the first 64 bits of their id. Nothing
 * that is imported needs a trusted sender: a manifest is verified by the catalog, and each block by
 * the manifest. Malformed input throws a {@code MalformedDataException} and leaves the state
 * consistent.
 */
public final class BlockExchange {
  private final LocalFiles files;
  private final FileStore store;
  private final Catalog catalog;
  private final ChunkCursor cursor;

  public BlockExchange(LocalFiles files) {
    this.files = files;
    store = files.getStore();
    catalog = store.catalog();
    cursor = new ChunkCursor(store.reader());
  }

  /** Returns the keys of the titles in the catalog that this device's app is waiting for. */
  public List<Long> listRequestedKeys() {
    List<Long> keys = new ArrayList<>();
    for (FileId id : files.getRequests().getOpenIds()) {
      if (catalog.findTitle(id) != null) {
        keys.add(id.word0());
      }
    }
    return keys;
  }

  /** Returns the keys of the partial copies that are not requested and that the village lacks. */
  public List<Long> listPartialKeys() {
    List<Long> keys = new ArrayList<>();
    for (Copy copy : store.copies().getAll()) {
      Title title = copy.getTitle();
      if (!copy.isWhole()
          && findAvailability(title) == null
          && !files.getRequests().isOpen(title.getId())) {
        keys.add(title.getKey());
      }
    }
    return keys;
  }

  /** Returns null unless the title is in the catalog, is worth downloading and fits. */
  public @Nullable FileInterest findInterest(long key) {
    Download download = planDownload(key);
    return download != null && files.getSpace().canFit(download, 0)
        ? files.getPlanner().describeDownload(download)
        : null;
  }

  /** Returns whether the app or a frequent peer waits for the title, or some of it is stored. */
  public boolean isRequestedOrPartial(long key) {
    Title title = catalog.findTitle(key);
    return title != null
        && (files.getRequests().isOpen(title.getId())
            || store.copies().getMissingBytes(title) < title.getSizeBytes()
            || files.getPlanner().estimateValue(title).isDirectDelivery());
  }

  public HomeRegion getHomeRegion() {
    return store.knowledge().getRegion();
  }

  public KeyOrder getKeyOrder() {
    return catalog.getKeyOrder();
  }

  /** Returns null if neither this device nor its village is known to have the title. */
  public @Nullable Availability findAvailability(long key) {
    Title title = catalog.findTitle(key);
    return title == null ? null : findAvailability(title);
  }

  private @Nullable Availability findAvailability(Title title) {
    Copy copy = store.copies().findCopy(title);
    boolean inVillage = store.knowledge().getEvidence().isKnownInVillage(title.getSlot());
    if (copy == null || !copy.isWhole()) {
      return inVillage ? Availability.IN_VILLAGE : null;
    }
    return copy.isPublished() && !inVillage && store.policy().usesCustody()
        ? Availability.UNREPLICATED
        : Availability.HELD;
  }

  /** Returns whether this device published a title of which it may have the only copy. */
  public boolean isOnlySource() {
    return store.copies().getAll().stream()
        .anyMatch(
            copy ->
                copy.isPublished()
                    && !store
                        .knowledge()
                        .getEvidence()
                        .isKnownInVillage(copy.getTitle().getSlot()));
  }

  /** Returns the size and block count of a title in the catalog. */
  public @Nullable FileLayout findLayout(long key) {
    Title title = catalog.findTitle(key);
    return title == null ? null : title.getLayout();
  }

  /** Returns a new set, which is empty if the title is not in the catalog. */
  public BitSet listMissingBlocks(long key) {
    Title title = catalog.findTitle(key);
    return title == null ? new BitSet() : store.copies().listMissingBlocks(title);
  }

  public boolean hasManifest(long key) {
    Title title = catalog.findTitle(key);
    return title != null && store.copies().hasManifest(title);
  }

  /** Returns the manifest, 16 bytes for each chunk, or null if this device has none. */
  public byte @Nullable [] exportManifest(long key) {
    Title title = catalog.findTitle(key);
    Manifest manifest = title == null ? null : store.reader().readManifest(title);
    return manifest == null ? null : manifest.bytes();
  }

  /** Stores {@code manifest} if it verifies and the title is worth downloading. */
  public void importManifest(long key, byte[] manifest) {
    Download download = planDownload(key);
    if (download != null) {
      files.getWriter().storeManifest(download.title(), new Manifest(manifest));
    }
  }

  /**
   * Returns a verified block, with its index and proof, and the padding and payload to charge for
   * it; at least 900 bytes of a broadcast frame remain. Reading in order verifies each chunk once.
   *
   * @return null if the block's chunk is missing or corrupt
   */
  public @Nullable Frame readBlock(long key, int blockIndex) {
    Title title = catalog.findTitle(key);
    if (title == null
        || !title.isLive()
        || blockIndex < 0
        || blockIndex >= title.getLayout().getBlockCount()) {
      return null;
    }
    Block block = cursor.readBlock(title, blockIndex);
    int nominalBytes = title.getLayout().getNominalBytes(blockIndex, blockIndex + 1);
    return block == null
        ? null
        : new Frame(
            block.write(new ByteWriter()).toByteArray(),
            nominalBytes - block.data().length,
            nominalBytes);
  }

  /**
   * Verifies and stores the bytes of frames from {@link #readBlock}, in any order, and returns how
   * many were new. Trailing bytes, such as an erasure code's padding, are ignored. Most calls cause
   * no commit.
   */
  public int acceptBlocks(long key, List<byte[]> encodedBlocks) {
    Download download = planDownload(key);
    if (download == null) {
      return 0;
    }
    Title title = download.title();
    int missingCount = store.copies().listMissingBlocks(title).cardinality();
    Map<Integer, List<Block>> blocksByChunk = new LinkedHashMap<>();
    for (byte[] encoded : encodedBlocks) {
      Block block = Block.read(new ByteReader(encoded), title.getLayout());
      blocksByChunk
          .computeIfAbsent(FileLayout.getChunkIndex(block.index()), index -> new ArrayList<>())
          .add(block);
    }
    blocksByChunk.forEach(
        (chunkIndex, blocks) ->
            files
                .getWriter()
                .storeBlocks(
                    title,
                    chunkIndex,
                    blocks,
                    bytes -> files.getSpace().allocateBytes(download, bytes)));
    return Math.max(0, missingCount - store.copies().listMissingBlocks(title).cardinality());
  }

  private @Nullable Download planDownload(long key) {
    Title title = catalog.findTitle(key);
    return title == null ? null : files.getPlanner().planDownload(title, false);
  }
}
