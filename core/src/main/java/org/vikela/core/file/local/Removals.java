package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The titles that the app has removed. Each copy is deleted as soon as custody allows, and the
 * cache policy does not download it again.
 */
public final class Removals {
  /** By SHA-256: the age clock's value at each removal. */
  private static final Table TABLE = new Table(41, "file_removal");

  private static final int REMOVED_AGE_TAG = 1;

  /** The policy's downloads would refill the space, and may be unevictable as copies in custody. */
  private static final long CACHING_PAUSE_MICROS = Micros.DAY;

  private final Transaction transaction;
  private final DeviceClock clock;
  private final Copies copies;
  private final Custody custody;
  private final AssignedTitles assignedTitles;
  private final Set<FileId> removedIds = new HashSet<>();
  private long pauseEndMicros = Long.MIN_VALUE;

  Removals(Kernel kernel, Copies copies, Custody custody, AssignedTitles assignedTitles) {
    this.copies = copies;
    this.custody = custody;
    this.assignedTitles = assignedTitles;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) ->
                indexRemoval(
                    FileId.fromBytes(key), new FieldReader(row).getVarint(REMOVED_AGE_TAG)));
  }

  /** Returns whether the copy of {@code title} was removed, and waits for evidence of another. */
  public boolean isPending(Title title) {
    Copy copy = copies.findCopy(title);
    return copy != null && isRemovable(copy) && removedIds.contains(title.getId());
  }

  /** Deletes the removed copies that a peer's summary, with its {@code custodySlots}, releases. */
  public void deleteReleasedCopies(int peerIndex, BitSet custodySlots) {
    deletePendingCopies(
        copy ->
            custody.allowsRemoval(copy)
                || (custodySlots.get(copy.getTitle().getSlot())
                    && custody.allowsRemovalBeside(copy, peerIndex)));
  }

  private void deletePendingCopies(Predicate<Copy> isReleased) {
    if (removedIds.isEmpty()) {
      return;
    }
    for (Copy copy : new ArrayList<>(copies.getAll())) {
      if (isPending(copy.getTitle()) && isReleased.test(copy)) {
        copies.deleteCopy(copy, FileEvent.LossReason.EVICTED);
      }
    }
  }

  void removeTitle(Title title) {
    Copy copy = copies.findCopy(title);
    if (copy == null) {
      return;
    }
    if (!isRemovable(copy)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          copy.isPublished()
              ? "this device publishes the title; withdraw it to free its space"
              : "the title is assigned to this device or is an ODK form, so it must be kept");
    }
    transaction.put(
        TABLE,
        title.getId().toBytes(),
        new FieldWriter().writeVarint(REMOVED_AGE_TAG, clock.getAgeMicros()).toByteArray());
    indexRemoval(title.getId(), clock.getAgeMicros());
    deletePendingCopies(custody::allowsRemoval);
  }

  void cancelRemoval(FileId id) {
    if (removedIds.remove(id)) {
      transaction.delete(TABLE, id.toBytes());
    }
  }

  /** Returns whether the cache policy may download {@code title}. */
  boolean allowsCaching(Title title) {
    return removedIds.isEmpty()
        || (clock.getAgeMicros() >= pauseEndMicros && !removedIds.contains(title.getId()));
  }

  private boolean isRemovable(Copy copy) {
    // An outdated version may occupy the space that its assigned successor needs.
    return !copy.isPublished()
        && !copy.hasFlag(Copy.Flag.KEPT)
        && !(copy.getTitle().isLive() && assignedTitles.isAssignedToSelf(copy.getTitle()));
  }

  private void indexRemoval(FileId id, long removedMicros) {
    removedIds.add(id);
    pauseEndMicros = Math.max(pauseEndMicros, removedMicros + CACHING_PAUSE_MICROS);
  }
}
