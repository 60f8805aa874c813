package org.vikela.core.file.storage;

import java.util.BitSet;
import org.vikela.core.file.catalog.Title;

/** What a device stores of one title. Only {@link Copies} changes it. */
public final class Copy {
  /** A durable property of a copy. The order is part of the storage format. */
  enum Flag {
    /** Every block is stored, and the hash of the content was verified. */
    WHOLE,
    /** The copy is never evicted, and is repaired if it is not whole. */
    PINNED,
    /** This device's own listing is live, and its end has not been reported. */
    PUBLISHED,
    HAS_MANIFEST;

    boolean isSetIn(int flags) {
      return (flags & getMask()) != 0;
    }

    int getMask() {
      return 1 << ordinal();
    }
  }

  private final Title title;
  private final long storageId;
  private final BitSet blocks;
  private int flags;
  private long heldBytes;

  Copy(Title title, long storageId, int flags, BitSet blocks) {
    this.title = title;
    this.storageId = storageId;
    this.flags = flags;
    this.blocks = blocks;
    heldBytes = title.getLayout().getNominalBytes(blocks);
  }

  public Title getTitle() {
    return title;
  }

  public boolean isWhole() {
    return Flag.WHOLE.isSetIn(flags);
  }

  public boolean isPinned() {
    return Flag.PINNED.isSetIn(flags);
  }

  public boolean isPublished() {
    return Flag.PUBLISHED.isSetIn(flags);
  }

  public boolean hasManifest() {
    return Flag.HAS_MANIFEST.isSetIn(flags);
  }

  /** Returns whether this device is a custodian: it has a whole copy that it will not evict. */
  public boolean isInCustody() {
    return isWhole() && isPinned();
  }

  /** Returns the nominal size of the stored blocks. */
  public long getHeldBytes() {
    return heldBytes;
  }

  public boolean hasChunk(int chunkIndex) {
    return title.getLayout().containsChunk(blocks, chunkIndex);
  }

  /** Returns the prefix of the copy's row keys. An upload needs one before its hash is known. */
  long getStorageId() {
    return storageId;
  }

  BitSet getBlocks() {
    return blocks;
  }

  int getFlags() {
    return flags;
  }

  void setFlag(Flag flag, boolean value) {
    flags = value ? flags | flag.getMask() : flags & ~flag.getMask();
  }

  void setBlocks(int firstBlock, int endBlock, boolean stored) {
    blocks.set(firstBlock, endBlock, stored);
    heldBytes = title.getLayout().getNominalBytes(blocks);
  }
}
