package org.vikela.core.file.local;

import java.util.BitSet;
import java.util.function.Predicate;
import org.vikela.core.cache.Placement;
import org.vikela.core.cache.VillageCopies;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/**
 * Keeps one copy of each title in each village that it reaches, so that no village imports a title
 * twice. The copy moves to holders that are earlier in the title's {@link Placement} order, which
 * merges duplicates. A holder gives it up only on an earlier one's own committed statement.
 */
public final class VillageCache {
  private final Copies copies;
  private final VillageCopies villageCopies;
  private final PinQuota quota;
  private final int ownIndex;
  private final Predicate<Title> isEligible;

  VillageCache(
      Copies copies,
      VillageCopies villageCopies,
      PinQuota quota,
      int ownIndex,
      Predicate<Title> isEligible) {
    this.copies = copies;
    this.villageCopies = villageCopies;
    this.quota = quota;
    this.ownIndex = ownIndex;
    this.isEligible = isEligible;
  }

  /** Renews the news of this device's copies, takes those that the village lacks, and lists all. */
  public BitSet reviewCopies() {
    copies.getAll().forEach(this::reviewCopy);
    return listCopies();
  }

  public BitSet listCopies() {
    return copies.listSlots(copy -> copy.isWhole() && copy.hasFlag(Copy.Flag.VILLAGE_COPY));
  }

  /** Takes over those of a peer's copies for which this device is earlier, and returns them. */
  public BitSet takeFromPeer(int peerIndex, BitSet peerSlots) {
    BitSet takenSlots = new BitSet();
    for (int slot : peerSlots.stream().toArray()) {
      Copy copy = copies.findCopy(slot);
      if (copy != null && isEarlier(copy, ownIndex, peerIndex) && takeCopy(copy)) {
        takenSlots.set(slot);
      }
    }
    return takenSlots;
  }

  /** Records the copies that a peer keeps for this village, and gives up later duplicates. */
  public void releaseToPeer(int peerIndex, BitSet peerSlots) {
    for (int slot : peerSlots.stream().toArray()) {
      Copy copy = copies.findCopy(slot);
      if (copy != null && isEarlier(copy, peerIndex, ownIndex)) {
        copies.commitFlag(copy, Copy.Flag.VILLAGE_COPY, false);
      }
      villageCopies.recordCopy(slot, 0);
    }
  }

  void reviewCopy(Copy copy) {
    int slot = copy.getTitle().getSlot();
    if ((copy.isWhole() && copy.hasFlag(Copy.Flag.VILLAGE_COPY))
        || (!villageCopies.isKnown(slot) && takeCopy(copy))) {
      villageCopies.recordCopy(slot, 0);
    }
  }

  /** A publisher's copy does not count, so that its village has a second one. */
  private boolean takeCopy(Copy copy) {
    boolean taken =
        copy.isWhole()
            && !copy.isPublished()
            && !copy.hasFlag(Copy.Flag.VILLAGE_COPY)
            && isEligible.test(copy.getTitle())
            && quota.hasRoomFor(copy);
    if (taken) {
      copies.commitFlag(copy, Copy.Flag.VILLAGE_COPY, true);
      copies.commitFlag(copy, Copy.Flag.CUSTODY, true);
    }
    return taken;
  }

  private static boolean isEarlier(Copy copy, int memberIndex, int otherIndex) {
    long key = copy.getTitle().getKey();
    return Placement.getRank(key, memberIndex) < Placement.getRank(key, otherIndex);
  }
}
