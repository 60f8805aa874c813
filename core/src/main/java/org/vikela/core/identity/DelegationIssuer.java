package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Grants and revokes the keys of enrolment teams' laptops. It needs the programme's key. */
public final class DelegationIssuer {
  private final EntrySigner signer;
  private final MemberSigner members;
  private final IndexAllocator allocator;
  private final Roster roster;

  DelegationIssuer(EntrySigner signer, MemberSigner members, IndexAllocator allocator) {
    this.signer = signer;
    this.members = members;
    this.allocator = allocator;
    roster = signer.getRoster();
  }

  /**
   * Lets {@code keys} change {@code district}, which is empty for what is in no district. The
   * district's facilities get new keys, which the laptop has too.
   */
  public Delegation grantDelegation(String name, String district, PublicKeys keys) {
    signer.requireProgramKey("delegate");
    Names.requireLegible("laptop", name);
    if (listDelegations(name).stream().anyMatch(this::isInForce)) {
      throw new IllegalArgumentException("laptop '" + name + "' has a key already");
    }
    Delegation delegation =
        new Delegation(
            name, district, keys, allocator.allocateBlock(keys), IndexAllocator.BLOCK_SIZE);
    signer.signProgramEntry(RosterEntry.DELEGATION_TAG, delegation.encode());
    rotateFacilityKeys();
    return delegation;
  }

  /**
   * Revokes every key of the laptop {@code name}. Of its entries, only those that this roster has
   * and {@code keeps} accepts stay valid. Repeating this keeps further entries, and voids none.
   * Returns how many entries it newly keeps.
   */
  public int revokeDelegation(String name, Predicate<RosterEntry> keeps) {
    signer.requireProgramKey("revoke a laptop");
    int keptCount = 0;
    for (Delegation delegation : getDelegations(name)) {
      boolean isInForce = isInForce(delegation);
      List<Long> ids =
          listEntries(delegation).stream()
              .filter(entry -> isInForce || isCut(entry))
              .filter(keeps)
              .map(RosterEntry::getId)
              .collect(Collectors.toList());
      if (isInForce || !ids.isEmpty()) {
        signCut(delegation, ids, isInForce);
      }
      keptCount += ids.size();
    }
    new VoidRepair(signer, members).repairRepeatedGrants();
    rotateFacilityKeys();
    return keptCount;
  }

  /** Returns the delegations named {@code name}, or throws if there is none. */
  public List<Delegation> getDelegations(String name) {
    List<Delegation> delegations = listDelegations(name);
    if (delegations.isEmpty()) {
      throw new IllegalArgumentException("the roster has no laptop '" + name + "'");
    }
    return delegations;
  }

  /** Returns the entries that {@code delegation} has signed, in this roster's order. */
  public List<RosterEntry> listEntries(Delegation delegation) {
    List<RosterEntry> entries = new ArrayList<>();
    for (int position = 0; position < signer.getEntryCount(); position++) {
      RosterEntry entry = signer.readEntry(position);
      if (entry.getMember().delegationId() == delegation.id()) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns whether {@code entry} is void because its signer is revoked. */
  public boolean isCut(RosterEntry entry) {
    return roster.getDelegations().isCut(entry.getMember(), entry.getId());
  }

  /** Returns this laptop's own delegation, or null if it has the programme's key. */
  public @Nullable Delegation findOwnDelegation() {
    return signer.findDelegation();
  }

  private List<Delegation> listDelegations(String name) {
    String key = Names.getComparisonKey(name);
    return roster.getDelegations().listDelegations().stream()
        .filter(delegation -> Names.getComparisonKey(delegation.name()).equals(key))
        .collect(Collectors.toList());
  }

  private boolean isInForce(Delegation delegation) {
    return !roster.getDelegations().isRevoked(delegation.id());
  }

  private void signCut(Delegation delegation, List<Long> ids, boolean isFirst) {
    List<Long> partIds = new ArrayList<>();
    for (int start = 0; ; start += DelegationCut.MAX_KEPT_COUNT) {
      int end = Math.min(ids.size(), start + DelegationCut.MAX_KEPT_COUNT);
      boolean isLast = end == ids.size();
      DelegationCut part =
          new DelegationCut(
              delegation.id(),
              ids.subList(start, end),
              isLast,
              isLast ? partIds : List.of(),
              isFirst);
      RosterEntry entry = signer.signProgramEntry(RosterEntry.DELEGATION_CUT_TAG, part.encode());
      if (isLast) {
        return;
      }
      partIds.add(entry.getId());
    }
  }

  private void rotateFacilityKeys() {
    for (int index : roster.getState().getMembers().listFacilityIndexes()) {
      Member facility = roster.findFacility(index);
      if (facility != null
          && !facility.revoked()
          && !new FacilityDraft(roster, facility).isKeyCurrent()) {
        members.rotateKey(facility);
      }
    }
  }
}
