package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.cache.CustodyEvidence;
import org.vikela.core.cache.Placement;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/**
 * Keeps a custodian of each title in each village that it reaches.
 *
 * <p>A custodian releases only on a peer's own statement, sent after its commit, that it is a
 * custodian, and only if that peer is strictly earlier in the title's {@link Placement} order. The
 * peer may have released since, but only in the same way, and the order has no cycle. So neither a
 * crossed nor a stale acknowledgement can release the last custodian.
 */
public final class Custody {
  /** Each handover reads the whole file, and delays the session's notes by that long. */
  private static final int MAX_HANDOVERS_PER_SESSION = 1;

  /** A device that is alone in its village keeps more of its cache for titles in transit. */
  private static final double RELAY_QUOTA_FACTOR = 0.2;

  /** The quota for a title that only one other village has, which common titles cannot fill. */
  private static final double SCARCE_CUSTODY_SHARE = 0.9;

  /** A smaller village cannot spare a carrier whose cache is nearly all custody. */
  private static final int MIN_SCARCE_VILLAGE_SIZE = 20;

  private final FileStore store;
  private final Copies copies;
  private final CustodyEvidence evidence;
  private final double custodyShare;

  Custody(FileStore store) {
    this.store = store;
    copies = store.copies();
    evidence = store.knowledge().getEvidence();
    custodyShare =
        store.kernel().getPolicies().getValue(FileSettings.CUSTODY_SHARE)
            * (store.knowledge().isAloneInVillage() ? RELAY_QUOTA_FACTOR : 1);
  }

  /** Renews the evidence of this device's custody, and takes over where evidence has run out. */
  public void reviewCopies() {
    copies.getAll().forEach(this::reviewCopy);
  }

  /** Returns the titles whose custody this device would hand over. A publisher never does. */
  public BitSet listTransferable() {
    return copies.listSlots(copy -> copy.isInCustody() && !copy.isPublished());
  }

  /**
   * Takes custody of titles that a peer of this village offers, where this device is earlier in the
   * order and its copy verifies.
   *
   * @return the titles to acknowledge after this step's commit
   */
  public BitSet takeFromPeer(int peerIndex, BitSet offeredSlots) {
    BitSet takenSlots = new BitSet();
    for (Copy copy : listWholeCopies(offeredSlots)) {
      if (takenSlots.cardinality() < MAX_HANDOVERS_PER_SESSION
          && !copy.isPinned()
          && isEarlier(store.getOwnIndex(), peerIndex, copy)
          && fitsQuota(copy)
          && store.reader().verifyChunks(copy.getTitle())) {
        copies.setPinned(copy, true);
        takenSlots.set(copy.getTitle().getSlot());
      }
    }
    return takenSlots;
  }

  /** Releases the titles of which a peer of this village, earlier in the order, is a custodian. */
  public void releaseToPeer(int peerIndex, BitSet acknowledgedSlots) {
    for (Copy copy : listWholeCopies(acknowledgedSlots)) {
      if (!copy.isPublished() && isEarlier(peerIndex, store.getOwnIndex(), copy)) {
        copies.setPinned(copy, false);
      }
    }
    acknowledgedSlots.stream().forEach(slot -> evidence.recordInVillage(slot, 0));
  }

  /** Returns whether {@code copy} may be the last one. That holds beyond the quota too. */
  boolean isProtected(Copy copy) {
    return copy.isPinned()
        || (store.policy().usesCustody()
            && copy.isWhole()
            && !store.knowledge().permitsEviction(copy.getTitle().getSlot()));
  }

  /** Returns whether the loss of the publisher's disk could make {@code copy} the last one. */
  boolean isAtRisk(Copy copy) {
    return store.policy().usesCustody()
        && copy.isWhole()
        && evidence.isAtRisk(copy.getTitle().getSlot());
  }

  void reviewCopy(Copy copy) {
    if (!store.policy().usesCustody() || !copy.isWhole()) {
      return;
    }
    int slot = copy.getTitle().getSlot();
    if (copy.isPublished()) {
      // A publisher does not count as its village's custodian, so a second device becomes one.
      evidence.recordOwnPublication(slot);
    } else if (copy.isPinned() || (!evidence.isKnownInVillage(slot) && fitsQuota(copy))) {
      copies.setPinned(copy, true);
      evidence.recordInVillage(slot, 0);
    }
  }

  private List<Copy> listWholeCopies(BitSet slots) {
    List<Copy> wholeCopies = new ArrayList<>();
    for (int slot : slots.stream().toArray()) {
      Copy copy = copies.findCopy(store.catalog().getTitle(slot));
      if (copy != null && copy.isWhole()) {
        wholeCopies.add(copy);
      }
    }
    return wholeCopies;
  }

  private boolean fitsQuota(Copy candidate) {
    long sharedBytes = store.kernel().getSettings().cacheBytes();
    long custodyBytes = candidate.getHeldBytes();
    for (Copy copy : copies.getAll()) {
      if (copy.isPublished()) {
        sharedBytes -= copy.getHeldBytes();
      } else if (copy.isPinned()) {
        custodyBytes += copy.getHeldBytes();
      }
    }
    int slot = candidate.getTitle().getSlot();
    boolean scarce =
        !evidence.isKnownInVillage(slot)
            && store.knowledge().getReplicas().isConfinedElsewhere(slot)
            && store.knowledge().getVillageSize() >= MIN_SCARCE_VILLAGE_SIZE;
    return custodyBytes
        <= sharedBytes * (scarce ? Math.max(SCARCE_CUSTODY_SHARE, custodyShare) : custodyShare);
  }

  private static boolean isEarlier(int memberIndex, int otherIndex, Copy copy) {
    long key = copy.getTitle().getKey();
    return Placement.getRank(key, memberIndex) < Placement.getRank(key, otherIndex);
  }
}
