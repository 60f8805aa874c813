package org.vikela.core.file.local;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.cache.CustodyEvidence;
import org.vikela.core.cache.CustodyEvidence.Custodian;
import org.vikela.core.cache.Placement;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/**
 * Keeps two custodians of each title, so that one lost disk loses none.
 *
 * <p>A holder that knows fewer than two other custodians takes custody. A custodian releases only
 * when it knows two that are earlier in the title's order. The two earliest devices that ever took
 * custody therefore keep it, however stale or crossed the evidence is.
 */
public final class Custody {
  static final int CUSTODIAN_COUNT = 2;

  private final Catalog catalog;
  private final Copies copies;
  private final CustodyEvidence evidence;
  private final PinQuota quota;
  private final int ownIndex;
  private final boolean enabled;

  /** A hub takes no custody, because losing its disk must cost only time. */
  private final BooleanSupplier isHub;

  Custody(
      Catalog catalog,
      Copies copies,
      CustodyEvidence evidence,
      PinQuota quota,
      int ownIndex,
      boolean enabled,
      BooleanSupplier isHub) {

    this.catalog = catalog;
    this.copies = copies;
    this.evidence = evidence;
    this.quota = quota;
    this.ownIndex = ownIndex;
    this.enabled = enabled;
    this.isHub = isHub;
  }

  /** Returns the copies that only more evidence can make, or keep, evictable. */
  public BitSet listLackingEvidence() {
    return copies.listSlots(
        copy ->
            enabled
                && copy.isWhole()
                && isReleasable(copy)
                && (copy.isInCustody()
                    || countCustodians(copy, Custodian::isFresh) < CUSTODIAN_COUNT));
  }

  /**
   * Returns the keys of the copies that have another known custodian, from the least likely to be
   * the last: those with a custodian in range, then those with two, and then those with the newest
   * evidence. Of the custodians in range, the last heard counts most, and a publisher more than
   * another, since no full disk takes a publisher's copy.
   *
   * @param heardMicros by roster index, when a neighbor was last heard; else {@link Long#MIN_VALUE}
   */
  public List<Long> listReplicatedKeys(IntToLongFunction heardMicros) {
    return copies.getAll().stream()
        .filter(copy -> countCustodians(copy) > 0)
        .sorted(
            Comparator.comparingLong((Copy copy) -> getLastHeardMicros(copy, heardMicros, false))
                .thenComparingLong(copy -> getLastHeardMicros(copy, heardMicros, true))
                .thenComparing(copy -> countCustodians(copy) >= CUSTODIAN_COUNT)
                .thenComparingLong(copy -> evidence.getNewestMicros(copy.getTitle().getSlot()))
                .reversed())
        .map(copy -> copy.getTitle().getKey())
        .collect(Collectors.toList());
  }

  private long getLastHeardMicros(
      Copy copy, IntToLongFunction heardMicros, boolean publishersOnly) {
    return evidence.listCustodians(copy.getTitle().getSlot()).stream()
        .mapToInt(Custodian::memberIndex)
        .filter(index -> !publishersOnly || copy.getTitle().findListing(index) != null)
        .mapToLong(heardMicros)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns the custodians of {@code title} that this device knows, itself included. */
  public List<Custodian> listCustodians(Title title) {
    List<Custodian> custodians = evidence.listCustodians(title.getSlot());
    Copy copy = copies.findCopy(title);
    if (enabled && copy != null && copy.isInCustody()) {
      custodians.add(new Custodian(ownIndex, 0));
    }
    return custodians;
  }

  /**
   * Returns the custodians that help a peer to release {@code title}. This device becomes one, in
   * this step's commit, if it is earlier than the peer and its quota has room.
   */
  public List<Custodian> takeOverCustody(Title title, int peerIndex) {
    Copy copy = copies.findCopy(title);
    if (enabled
        && copy != null
        && copy.isWhole()
        && !copy.isInCustody()
        && isEarlier(title, ownIndex, peerIndex)
        && countEarlierCustodians(copy, peerIndex) < CUSTODIAN_COUNT
        && quota.hasRoomFor(copy)
        && !isHub.getAsBoolean()
        && !isForeign(copy)) {
      copies.commitFlag(copy, Copy.Flag.CUSTODY, true);
    }
    List<Custodian> custodians = listCustodians(title);
    custodians.removeIf(custodian -> !isEarlier(title, custodian.memberIndex(), peerIndex));
    return custodians;
  }

  /**
   * Returns the energy class of sending {@code title} to a requester in a crowd. The only known
   * custodian may spend more: one transfer lets the receivers serve all other requesters.
   */
  public EnergyUse selectCrowdEnergyUse(Title title) {
    return enabled && copies.isWhole(title) && evidence.listCustodians(title.getSlot()).isEmpty()
        ? EnergyUse.SOLE_COPY
        : EnergyUse.REQUESTED_FILES;
  }

  public void recordCustodian(int slot, Custodian custodian) {
    Title title = catalog.getTitle(slot);
    if (enabled && custodian.memberIndex() != ownIndex && isInScope(title, custodian)) {
      evidence.recordCustodian(slot, custodian, memberIndex -> getRank(title, memberIndex));
      Copy copy = copies.findCopy(slot);
      if (copy != null) {

        copies.markReplicated(copy);
      }
    }
  }

  /** Takes or releases the custody of {@code copy} as the present evidence requires. */
  public void reviewCopy(Copy copy) {
    if (!enabled
        || !copy.isWhole()
        || (!copy.isInCustody() && (isHub.getAsBoolean() || isForeign(copy)))) {
      return;
    }
    if (copy.hasFlag(Copy.Flag.IN_TRANSIT) && !copy.isInCustody() && !quota.hasRoomFor(copy)) {
      // Custody would fill a hub for good. The copy is protected until its receiver has taken it.
      return;
    }
    int custodianCount =
        copy.isInCustody() ? countEarlierCustodians(copy, ownIndex) : countCustodians(copy);
    copies.commitFlag(
        copy, Copy.Flag.CUSTODY, !isReleasable(copy) || custodianCount < CUSTODIAN_COUNT);
  }

  /** Another district's title starts in custody, since {@link #reviewCopy} only releases it. */
  void onCopyCompleted(Copy copy) {
    if (enabled && isForeign(copy)) {
      copies.commitFlag(copy, Copy.Flag.CUSTODY, true);
    }
  }

  /** Returns whether evicting {@code copy} could leave fewer than two. */
  boolean isProtected(Copy copy) {
    return copy.isInCustody()
        || (enabled
            && copy.isWhole()
            && countCustodians(copy) < CUSTODIAN_COUNT
            && !isForeign(copy));
  }

  /**
   * Returns whether {@code copy} is protected although this device may have declined its custody.
   */
  boolean isProtectedWithoutCustody(Copy copy) {
    return (copy.hasFlag(Copy.Flag.IN_TRANSIT) || isHub.getAsBoolean()) && isProtected(copy);
  }

  /** Returns whether the app may remove {@code copy} with no proof of another. */
  boolean allowsRemoval(Copy copy) {
    Title title = copy.getTitle();
    return !enabled
        || !(title.isLive() || catalog.isUnresolved(title))
        || !(copy.hasFlag(Copy.Flag.CUSTODY) || copy.isWhole());
  }

  /**
   * Returns whether the app may remove {@code copy} while a peer states its own custody. Stored
   * evidence does not suffice, as that disk may have been lost since. A custodian relies only on an
   * earlier one, so a copy stays however removals cross.
   */
  boolean allowsRemovalBeside(Copy copy, int custodianIndex) {
    return !copy.hasFlag(Copy.Flag.CUSTODY) || isEarlier(copy.getTitle(), custodianIndex, ownIndex);
  }

  /** Returns how many other custodians are known. */
  int countCustodians(Copy copy) {
    return evidence.listCustodians(copy.getTitle().getSlot()).size();
  }

  private int countCustodians(Copy copy, Predicate<Custodian> filter) {
    List<Custodian> custodians = evidence.listCustodians(copy.getTitle().getSlot());
    custodians.removeIf(filter.negate());
    return custodians.size();
  }

  private int countEarlierCustodians(Copy copy, int memberIndex) {
    return countCustodians(
        copy, custodian -> isEarlier(copy.getTitle(), custodian.memberIndex(), memberIndex));
  }

  /**
   * A copy of another district's title that is not in custody had two custodians at its last
   * review. Newer evidence seldom arrives, and would be needed to free a cache after a move.
   */
  private boolean isForeign(Copy copy) {
    return catalog.getScopes().isForeign(copy.getTitle());
  }

  /** A custodian in another district is out of reach, and that district may withdraw its copy. */
  private boolean isInScope(Title title, Custodian custodian) {
    return title.isNational()
        || catalog
            .getScopes()
            .getRosterScopes(custodian.memberIndex())
            .containsAny(title.getScopes());
  }

  /** A copy that its device keeps in any case costs nothing as a custodian. */
  private static boolean isReleasable(Copy copy) {
    return !copy.isPublished() && !copy.hasFlag(Copy.Flag.VILLAGE_COPY);
  }

  private static boolean isEarlier(Title title, int memberIndex, int otherIndex) {
    return getRank(title, memberIndex) < getRank(title, otherIndex);
  }

  /**
   * Returns a value in [0, 1). Devices that have ever published the title come first, so a catalog
   * that is behind can only rank a device later than it is, which is the safe error.
   */
  private static double getRank(Title title, int memberIndex) {
    int group = title.findListing(memberIndex) == null ? 1 : 0;
    return (group + Placement.getRank(title.getKey(), memberIndex)) / 2;
  }
}
