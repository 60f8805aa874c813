package org.vikela.core.file.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.content.Piece;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.FileScale;

/** The index of a device's copies. It writes their rows and audits each change of state. */
public final class Copies {
  private final Transaction transaction;
  private final ContentRows rows;
  private final FileScale fileScale;
  private final List<Copy> allCopies = new ArrayList<>();
  private final Set<Copy> unsavedCopies = new LinkedHashSet<>();
  private final Runnable rowWriter = this::writeRows;

  /** The copies whose catalog page is lost or suspended. Each is used again once that applies. */
  private final Map<FileId, CopyRow> unlistedRows = new TreeMap<>();

  private @Nullable Copy[] copiesBySlot = new Copy[0];

  /** The title keys of {@link #copiesBySlot}, so that a search by key loads no other copy. */
  private long[] keysBySlot = new long[0];

  private long usedBytes;
  private long nextStorageId;

  public Copies(Kernel kernel, Catalog catalog) {
    transaction = kernel.getTransaction();
    rows = new ContentRows(transaction);
    fileScale = kernel.getSettings().fileScale();
    Map<Long, Copy> copiesByStorageId = new HashMap<>();
    transaction
        .getCommitted()
        .scan(
            CopyRow.TABLE,
            (key, value) -> {
              CopyRow row = CopyRow.decode(value);
              reserveStorageId(row.storageId());
              Title title = catalog.findTitle(FileId.fromBytes(key));
              if (title == null) {
                unlistedRows.put(FileId.fromBytes(key), row);
                usedBytes += row.chunkBytes();
              } else {
                copiesByStorageId.put(row.storageId(), indexCopy(title, row));
              }
            });
    transaction
        .getCommitted()
        .scan(ContentRows.PIECES, (key, row) -> loadPiece(copiesByStorageId, key, row));
    if (kernel.isFencedAtBoot()) {
      // An old disk can only add copies and custodians, so it keeps them all.
      allCopies.stream()
          .filter(Copy::isWhole)
          .forEach(copy -> auditGain(copy, copy.getTitle().getId()));
    }
  }

  public Collection<Copy> getAll() {
    return Collections.unmodifiableCollection(allCopies);
  }

  /** Returns the copies whose title's key {@code keyFilter} accepts. */
  public List<Copy> listCopies(LongPredicate keyFilter) {
    List<Copy> accepted = new ArrayList<>();
    for (int slot = 0; slot < copiesBySlot.length; slot++) {
      Copy copy = copiesBySlot[slot];
      if (copy != null && keyFilter.test(keysBySlot[slot])) {
        accepted.add(copy);
      }
    }
    return accepted;
  }

  public @Nullable Copy findCopy(int slot) {
    return slot < copiesBySlot.length ? copiesBySlot[slot] : null;
  }

  public @Nullable Copy findCopy(Title title) {
    return findCopy(title.getSlot());
  }

  /** Returns the copy of {@code title}, which may be empty. */
  public Copy getOrCreateCopy(Title title) {
    attachUnlistedCopy(title);
    Copy copy = findCopy(title);
    return copy != null ? copy : createCopy(title, allocateStorageId());
  }

  /** Indexes the stored copy of a title that the catalog now lists, if there is one. */
  public void attachUnlistedCopy(Title title) {
    CopyRow row = unlistedRows.remove(title.getId());
    if (row != null) {
      usedBytes -= row.chunkBytes();
      Copy copy = indexCopy(title, row);
      if (copy.isWhole()) {
        auditGain(copy, title.getId());
      }
    }
  }

  /** Keeps the chunks of {@code copy} on flash, where no app or peer can read them. */
  public void detachCopy(Copy copy) {
    deletePrefix(copy);
    FileId id = copy.getTitle().getId();
    if (unsavedCopies.contains(copy)) {
      transaction.writeDeferred(CopyRow.TABLE, id.toBytes(), copy.toRow().encode());
    }
    unlistedRows.put(id, copy.toRow());
    unindexCopy(copy);
  }

  /**
   * Returns the nominal size of each unlisted copy among {@code ids}.
   *
   * @param wholeFilter selects the whole copies to include; partial ones always are
   */
  public Map<FileId, Long> getUnlistedBytes(Set<FileId> ids, Predicate<FileId> wholeFilter) {
    Map<FileId, Long> bytesById = new TreeMap<>();
    unlistedRows.forEach(
        (id, row) -> {
          if (ids.contains(id) && (!Copy.Flag.WHOLE.isSetIn(row.flags()) || wholeFilter.test(id))) {
            bytesById.put(id, row.chunkBytes());
          }
        });
    return bytesById;
  }

  /** Deletes the unlisted copy that {@code loss} names, if there is one. */
  public void deleteUnlistedCopy(FileEvent.CopyLost loss) {
    CopyRow row = unlistedRows.remove(loss.id());
    if (row != null) {
      usedBytes -= row.chunkBytes();
      row.chunks().stream().forEach(index -> rows.deleteChunk(row.storageId(), index, 0));
      rows.countDeletedBytes(fileScale.toStoredBytes(row.chunkBytes()));
      rows.deleteManifest(row.storageId());
      transaction.delete(CopyRow.TABLE, loss.id().toBytes());
      if (Copy.Flag.WHOLE.isSetIn(row.flags())) {
        transaction.audit(loss);
      }
    }
  }

  public boolean isWhole(Title title) {
    Copy copy = findCopy(title);
    return copy != null && copy.isWhole();
  }

  public long getMissingBytes(Title title) {
    Copy copy = findCopy(title);
    return title.getSizeBytes() - (copy == null ? 0 : copy.getHeldBytes());
  }

  public BitSet listMissingChunks(Title title) {
    BitSet missing = new BitSet();
    missing.set(0, title.getLayout().getChunkCount());
    Copy copy = findCopy(title);
    if (copy != null) {
      missing.andNot(copy.toRow().chunks());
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

  /** Returns the flash that will be free after the next commit. */
  public long getFreeFlashBytes() {
    return rows.getFreeFlashBytes();
  }

  /** Changes a flag in this step's commit. */
  public void commitFlag(Copy copy, Copy.Flag flag, boolean value) {
    if (copy.hasFlag(flag) == value) {
      return;
    }
    boolean hadCustody = copy.isInCustody();
    copy.setFlag(flag, value);
    markUnsaved(copy);
    transaction.requireCommit();
    if (copy.isInCustody() != hadCustody) {
      transaction.audit(new FileEvent.CustodyChanged(copy.getTitle().getId(), !hadCustody));
    }
  }

  /** Sets {@link Copy.Flag#REPLICATED} on a publication with the next commit, and causes none. */
  public void markReplicated(Copy copy) {
    if (copy.isPublished() && !copy.hasFlag(Copy.Flag.REPLICATED)) {
      copy.setFlag(Copy.Flag.REPLICATED, true);
      markUnsaved(copy);
    }
  }

  /** Deletes {@code copy}; {@code loss} is audited if it was whole. */
  public void deleteCopy(Copy copy, FileEvent.CopyLost loss) {
    markPartial(copy, loss);
    deletePartialCopy(copy);
  }

  /** Deletes {@code copy} for a reason other than an eviction. */
  public void deleteCopy(Copy copy, FileEvent.LossReason reason) {
    deleteCopy(copy, new FileEvent.CopyLost(copy.getTitle().getId(), reason, 0, 0));
  }

  ContentRows getRows() {
    return rows;
  }

  Map<FileId, CopyRow> getUnlistedRows() {
    return unlistedRows;
  }

  /** Creates an empty copy. It takes the place, and the flags, of a partial one. */
  Copy createCopy(Title title, long storageId) {
    Copy previous = findCopy(title);
    if (previous != null) {
      deletePartialCopy(previous);
    }
    int flags = previous == null ? 0 : previous.toRow().flags();
    Copy copy = indexCopy(title, new CopyRow(flags, storageId, new BitSet(), 0));
    markUnsaved(copy);
    return copy;
  }

  long allocateStorageId() {
    return nextStorageId++;
  }

  void reserveStorageId(long storageId) {
    nextStorageId = Math.max(nextStorageId, storageId + 1);
  }

  void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void setChunks(Copy copy, int firstIndex, int endIndex, boolean stored) {
    usedBytes -= copy.getHeldBytes();
    copy.setChunks(firstIndex, endIndex, stored);
    usedBytes += copy.getHeldBytes();
    markUnsaved(copy);
  }

  /** Appends {@code piece} at its chunk's resume offset. It discards another chunk's prefix. */
  ChunkPrefix appendPiece(Copy copy, Piece piece) {
    ChunkPrefix prefix = copy.getPrefix();
    if (prefix == null || prefix.getChunkIndex() != piece.chunkIndex()) {
      deletePrefix(copy);
      prefix = new ChunkPrefix(rows, copy, piece.chunkIndex());
      copy.setPrefix(prefix);
    }
    prefix.appendPiece(piece);
    usedBytes += piece.end() - piece.start();
    return prefix;
  }

  void deletePrefix(Copy copy) {
    ChunkPrefix prefix = copy.getPrefix();
    if (prefix != null) {
      usedBytes -= prefix.getEnd();
      prefix.deleteRows();
      copy.setPrefix(null);
    }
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

  void deleteChunk(Copy copy, int chunkIndex) {
    rows.deleteChunk(
        copy.getStorageId(),
        chunkIndex,
        copy.getTitle().getLayout().getStoredChunkBytes(chunkIndex));
    setChunks(copy, chunkIndex, chunkIndex + 1, false);
  }

  void markWhole(Copy copy, FileId verifiedHash) {
    auditGain(copy, verifiedHash);
    commitFlag(copy, Copy.Flag.WHOLE, true);
    commitFlag(copy, Copy.Flag.NEEDED, false);
  }

  /** Makes a whole copy partial, so that it is repaired from the next holder. */
  void markCorrupt(Copy copy) {
    if (copy.isWhole()) {
      markPartial(
          copy,
          new FileEvent.CopyLost(copy.getTitle().getId(), FileEvent.LossReason.CORRUPT, 0, 0));
      commitFlag(copy, Copy.Flag.NEEDED, true);
    }
  }

  private void markPartial(Copy copy, FileEvent.CopyLost loss) {
    if (copy.isWhole()) {
      transaction.audit(loss);
    }
    commitFlag(copy, Copy.Flag.WHOLE, false);
  }

  private Copy indexCopy(Title title, CopyRow row) {
    Copy copy = new Copy(title, row.storageId(), row.flags(), row.chunks());
    if (title.getSlot() >= copiesBySlot.length) {
      copiesBySlot = Arrays.copyOf(copiesBySlot, title.getSlot() + 1);
      keysBySlot = Arrays.copyOf(keysBySlot, copiesBySlot.length);
    }
    keysBySlot[title.getSlot()] = title.getKey();
    copiesBySlot[title.getSlot()] = copy;
    allCopies.add(copy);
    usedBytes += copy.getHeldBytes();
    return copy;
  }

  private void loadPiece(Map<Long, Copy> copiesByStorageId, byte[] encodedKey, byte[] row) {
    ContentRows.Key key = ContentRows.Key.decode(encodedKey);
    Copy copy = copiesByStorageId.get(key.storageId());
    long previousBytes = copy == null ? 0 : copy.getHeldBytes();
    if (copy != null && ChunkPrefix.loadRow(rows, copy, key.index(), row)) {
      usedBytes += copy.getHeldBytes() - previousBytes;
    } else {
      rows.deletePiece(key.storageId(), key.index());
    }
  }

  private void deletePartialCopy(Copy copy) {
    for (int chunkIndex : copy.toRow().chunks().stream().toArray()) {
      deleteChunk(copy, chunkIndex);
    }
    deletePrefix(copy);
    deleteManifest(copy);
    unindexCopy(copy);
    transaction.delete(CopyRow.TABLE, copy.getTitle().getId().toBytes());
  }

  private void unindexCopy(Copy copy) {
    copiesBySlot[copy.getTitle().getSlot()] = null;
    allCopies.remove(copy);
    unsavedCopies.remove(copy);
  }

  private void auditGain(Copy copy, FileId verifiedHash) {
    Title title = copy.getTitle();
    transaction.audit(new FileEvent.CopyGained(title.getId(), verifiedHash, title.getSizeBytes()));
    if (copy.isInCustody()) {
      transaction.audit(new FileEvent.CustodyChanged(title.getId(), true));
    }
  }

  private void markUnsaved(Copy copy) {
    if (unsavedCopies.add(copy)) {
      transaction.runBeforeNextCommit(rowWriter);
    }
  }

  private void writeRows() {
    for (Copy copy : unsavedCopies) {
      transaction.writeDeferred(
          CopyRow.TABLE, copy.getTitle().getId().toBytes(), copy.toRow().encode());
    }
    unsavedCopies.clear();
  }
}
