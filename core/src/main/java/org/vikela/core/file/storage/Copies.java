package org.vikela.core.file.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The index of a device's copies. It writes their rows and audits each change of state. */
public final class Copies {
  private static final Table TABLE = new Table(31, "file_copy");

  private final Transaction transaction;
  private final ContentRows rows;
  private final List<Copy> allCopies = new ArrayList<>();
  private final Set<Copy> unsavedCopies = new LinkedHashSet<>();
  private final Runnable rowWriter = this::writeRows;
  private @Nullable Copy[] copiesBySlot = new Copy[0];
  private long usedBytes;
  private long nextStorageId;

  public Copies(Kernel kernel, Catalog catalog) {
    transaction = kernel.getTransaction();
    rows = new ContentRows(kernel);
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) ->
                loadCopy(
                    Objects.requireNonNull(catalog.findTitle(FileId.fromBytes(key))),
                    new ByteReader(row)));
    if (kernel.isFencedAtBoot()) {
      // An old disk can only add copies and custodians, so it keeps them all.
      getAll().stream()
          .filter(Copy::isWhole)
          .forEach(copy -> auditGain(copy, copy.getTitle().getId()));
    }
  }

  /** Lists the copies in {@code store} without loading the catalog. */
  public static List<StoredFile> listStored(StoreReader store) {
    List<StoredFile> files = new ArrayList<>();
    store.scan(
        TABLE,
        (key, row) -> {
          int flags = new ByteReader(row).readByte();
          boolean whole = Copy.Flag.WHOLE.isSetIn(flags);
          files.add(
              new StoredFile(
                  FileId.fromBytes(key), whole, whole && Copy.Flag.PINNED.isSetIn(flags)));
        });
    return files;
  }

  public ContentRows getRows() {
    return rows;
  }

  public Collection<Copy> getAll() {
    return Collections.unmodifiableCollection(allCopies);
  }

  public @Nullable Copy findCopy(Title title) {
    return title.getSlot() < copiesBySlot.length ? copiesBySlot[title.getSlot()] : null;
  }

  public boolean isWhole(Title title) {
    Copy copy = findCopy(title);
    return copy != null && copy.isWhole();
  }

  public boolean hasManifest(Title title) {
    Copy copy = findCopy(title);
    return copy != null && copy.hasManifest();
  }

  public long getMissingBytes(Title title) {
    Copy copy = findCopy(title);
    return title.getSizeBytes() - (copy == null ? 0 : copy.getHeldBytes());
  }

  public BitSet listMissingBlocks(Title title) {
    BitSet missing = new BitSet();
    missing.set(0, title.getLayout().getBlockCount());
    Copy copy = findCopy(title);
    if (copy != null) {
      missing.andNot(copy.getBlocks());
    }
    return missing;
  }

  /** Returns the slots of the copies that satisfy {@code filter}. */
  public BitSet listSlots(Predicate<Copy> filter) {
    BitSet slots = new BitSet();
    allCopies.forEach(copy -> slots.set(copy.getTitle().getSlot(), filter.test(copy)));
    return slots;
  }

  /** Returns the nominal bytes of all copies and unfinished uploads. */
  public long getUsedBytes() {
    return usedBytes;
  }

  public void setPinned(Copy copy, boolean pinned) {
    if (copy.isWhole() && copy.isPinned() != pinned) {
      transaction.audit(new FileEvent.CustodyChanged(copy.getTitle().getId(), pinned));
    }
    commitFlag(copy, Copy.Flag.PINNED, pinned);
  }

  /** Records that this device publishes {@code title}, and returns its copy, which may be empty. */
  public Copy markPublished(Title title) {
    Copy copy = getOrCreateCopy(title);
    commitFlag(copy, Copy.Flag.PUBLISHED, true);
    return copy;
  }

  public void endPublication(Copy copy, FileState state) {
    commitFlag(copy, Copy.Flag.PUBLISHED, false);
    transaction.audit(new FileEvent.PublicationEnded(copy.getTitle().getId(), state));
  }

  /** Deletes {@code copy}; {@code loss} is audited if it was whole. */
  public void deleteCopy(Copy copy, FileEvent.CopyLost loss) {
    markPartial(copy, loss);
    deletePartialCopy(copy);
  }

  Copy getOrCreateCopy(Title title) {
    Copy copy = findCopy(title);
    return copy != null ? copy : createCopy(title, allocateStorageId());
  }

  /** Creates an empty copy, in place of a partial one if there is one. */
  Copy createCopy(Title title, long storageId) {
    Copy previous = findCopy(title);
    if (previous != null) {
      deletePartialCopy(previous);
    }
    Copy copy = new Copy(title, storageId, 0, new BitSet());
    indexCopy(copy);
    markUnsaved(copy);
    return copy;
  }

  long allocateStorageId() {
    return nextStorageId++;
  }

  void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void setBlocks(Copy copy, int firstBlock, int endBlock, boolean stored) {
    usedBytes -= copy.getHeldBytes();
    copy.setBlocks(firstBlock, endBlock, stored);
    usedBytes += copy.getHeldBytes();
    markUnsaved(copy);
  }

  void saveManifest(Copy copy, Manifest manifest) {
    rows.putManifest(copy.getStorageId(), manifest);
    copy.setFlag(Copy.Flag.HAS_MANIFEST, true);
    markUnsaved(copy);
  }

  void deleteManifest(Copy copy) {
    rows.deleteManifest(copy.getStorageId());
    commitFlag(copy, Copy.Flag.HAS_MANIFEST, false);
  }

  /** Deletes the chunk's row, or the rows of its blocks. */
  void deleteChunk(Copy copy, int chunkIndex) {
    FileLayout layout = copy.getTitle().getLayout();
    int firstBlock = FileLayout.getFirstBlock(chunkIndex);
    int endBlock = layout.getEndBlock(chunkIndex);
    if (copy.hasChunk(chunkIndex)) {
      rows.deleteChunk(copy.getStorageId(), chunkIndex, layout);
    } else {
      for (int blockIndex = firstBlock; blockIndex < endBlock; blockIndex++) {
        if (copy.getBlocks().get(blockIndex)) {
          rows.removeBlock(copy.getStorageId(), blockIndex);
        }
      }
    }
    setBlocks(copy, firstBlock, endBlock, false);
  }

  void markWhole(Copy copy, FileId verifiedHash) {
    commitFlag(copy, Copy.Flag.WHOLE, true);
    auditGain(copy, verifiedHash);
  }

  void markPartial(Copy copy, FileEvent.CopyLost loss) {
    if (copy.isWhole()) {
      transaction.audit(loss);
    }
    if (copy.isInCustody()) {
      transaction.audit(new FileEvent.CustodyChanged(loss.id(), false));
    }
    commitFlag(copy, Copy.Flag.WHOLE, false);
  }

  private void indexCopy(Copy copy) {
    int slot = copy.getTitle().getSlot();
    if (slot >= copiesBySlot.length) {
      copiesBySlot = Arrays.copyOf(copiesBySlot, slot + 1);
    }
    copiesBySlot[slot] = copy;
    allCopies.add(copy);
  }

  private void deletePartialCopy(Copy copy) {
    Title title = copy.getTitle();
    for (int chunkIndex = 0; chunkIndex < title.getLayout().getChunkCount(); chunkIndex++) {
      deleteChunk(copy, chunkIndex);
    }
    deleteManifest(copy);
    copiesBySlot[title.getSlot()] = null;
    allCopies.remove(copy);
    unsavedCopies.remove(copy);
    transaction.delete(TABLE, title.getId().toBytes());
  }

  private void auditGain(Copy copy, FileId verifiedHash) {
    Title title = copy.getTitle();
    transaction.audit(new FileEvent.CopyGained(title.getId(), verifiedHash, title.getSizeBytes()));
    if (copy.isPinned()) {
      transaction.audit(new FileEvent.CustodyChanged(title.getId(), true));
    }
  }

  private void commitFlag(Copy copy, Copy.Flag flag, boolean value) {
    if (flag.isSetIn(copy.getFlags()) != value) {
      copy.setFlag(flag, value);
      markUnsaved(copy);
      transaction.requireCommit();
    }
  }

  private void markUnsaved(Copy copy) {
    if (unsavedCopies.add(copy)) {
      transaction.runBeforeNextCommit(rowWriter);
    }
  }

  private void loadCopy(Title title, ByteReader row) {
    int flags = row.readByte();
    long storageId = row.readVarint();
    Copy copy =
        new Copy(title, storageId, flags, BitSets.readRuns(row, title.getLayout().getBlockCount()));
    indexCopy(copy);
    usedBytes += copy.getHeldBytes();
    nextStorageId = Math.max(nextStorageId, storageId + 1);
  }

  private void writeRows() {
    for (Copy copy : unsavedCopies) {
      ByteWriter row = new ByteWriter().writeByte(copy.getFlags()).writeVarint(copy.getStorageId());
      BitSets.writeRuns(row, copy.getBlocks());
      transaction.writeDeferred(TABLE, copy.getTitle().getId().toBytes(), row.toByteArray());
    }
    unsavedCopies.clear();
  }
}
