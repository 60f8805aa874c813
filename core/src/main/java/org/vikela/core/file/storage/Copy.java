package org.vikela.core.file.storage;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Title;

/** What a device stores of one title. Only {@link Copies} changes its stored state. */
public final class Copy {
  /** A durable property of a copy. */
  public enum Flag {
    /** Every chunk is stored, and the hash of the content was verified. */
    WHOLE(1),
    /** Other devices evict their copies on the evidence of this one. */
    CUSTODY(2),
    /** This device's own listing is live, and its end has not been reported. */
    PUBLISHED(4),
    HAS_MANIFEST(8),
    /** This is the copy that its village keeps. */
    VILLAGE_COPY(16),
    /** The app has exempted the title from eviction. */
    KEPT(32),
    /** The copy takes the place of a damaged or outdated one, and is not whole yet. */
    NEEDED(64),
    /** The copy came over an uplink, for another device. */
    IN_TRANSIT(128),
    /** Another custodian of this device's publication has been known. */
    REPLICATED(256);

    private final int mask;

    Flag(int mask) {
      this.mask = mask;
    }

    boolean isSetIn(int flags) {
      return (flags & mask) != 0;
    }

    int setIn(int flags, boolean value) {
      return value ? flags | mask : flags & ~mask;
    }
  }

  private static final int PINNING_FLAGS =
      Flag.CUSTODY.mask | Flag.VILLAGE_COPY.mask | Flag.KEPT.mask | Flag.NEEDED.mask;

  private final Title title;
  private final long storageId;
  private final BitSet chunks;
  private int flags;
  private long chunkBytes;

  private @Nullable ChunkPrefix prefix;

  Copy(Title title, long storageId, int flags, BitSet chunks) {
    this.title = title;
    this.storageId = storageId;
    this.flags = flags;
    this.chunks = chunks;
    chunkBytes = title.getLayout().sumChunkBytes(chunks);
  }

  public Title getTitle() {
    return title;
  }

  public boolean hasFlag(Flag flag) {
    return flag.isSetIn(flags);
  }

  public boolean isWhole() {
    return hasFlag(Flag.WHOLE);
  }

  /** Returns whether no download may evict the copy. If it is not whole, it is downloaded. */
  public boolean isPinned() {
    return (flags & PINNING_FLAGS) != 0;
  }

  public boolean isPublished() {
    return hasFlag(Flag.PUBLISHED);
  }

  public boolean hasManifest() {
    return hasFlag(Flag.HAS_MANIFEST);
  }

  /** Returns whether this device is a custodian. A damaged copy does not count until its repair. */
  public boolean isInCustody() {
    return isWhole() && hasFlag(Flag.CUSTODY);
  }

  /** Returns the nominal size of the stored chunks and pieces. */
  public long getHeldBytes() {
    return chunkBytes + (prefix == null ? 0 : prefix.getEnd());
  }

  boolean hasChunk(int chunkIndex) {
    return chunks.get(chunkIndex);
  }

  /** Returns the nominal offset from which a missing chunk is needed. */
  public int getResumeOffset(int chunkIndex) {
    return prefix != null && prefix.getChunkIndex() == chunkIndex ? prefix.getEnd() : 0;
  }

  /** Returns the prefix of the copy's row keys. An upload needs one before its hash is known. */
  long getStorageId() {
    return storageId;
  }

  @Nullable ChunkPrefix getPrefix() {
    return prefix;
  }

  void setPrefix(@Nullable ChunkPrefix prefix) {
    this.prefix = prefix;
  }

  CopyRow toRow() {
    return new CopyRow(flags, storageId, chunks, chunkBytes);
  }

  void setFlag(Flag flag, boolean value) {
    flags = flag.setIn(flags, value);
  }

  void setChunks(int firstIndex, int endIndex, boolean stored) {
    chunks.set(firstIndex, endIndex, stored);
    chunkBytes = title.getLayout().sumChunkBytes(chunks);
  }
}
