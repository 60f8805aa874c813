package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Moves the devices and facilities that two laptops gave one index to indexes of their own. A
 * handset keeps its keys and its store. The shared index stays out of use, since the notes that
 * name it mean one worker on some devices, and the other on the rest.
 *
 * <p>A key moves only what it has signed, so that a cut also voids the moves of a stolen laptop.
 */
final class CollisionRepair {
  private final EntrySigner signer;
  private final MemberSigner members;
  private final IndexAllocator allocator;
  private final Roster roster;

  CollisionRepair(EntrySigner signer, MemberSigner members, IndexAllocator allocator) {
    this.signer = signer;
    this.members = members;
    this.allocator = allocator;
    roster = signer.getRoster();
  }

  void repairCollisions() {
    List<MemberHistory> claims = new ArrayList<>();
    for (int index : roster.getState().getContestedIndexes()) {
      claims.addAll(roster.getHistory(index).splitClaims());
    }
    claims.removeIf(claim -> !needsMove(claim));
    claims.stream().filter(claim -> !claim.getMember().isFacility()).forEach(this::moveDevice);
    claims.stream().filter(claim -> claim.getMember().isFacility()).forEach(this::moveFacility);
    for (int index : roster.getState().getMembers().listFacilityIndexes()) {
      Member facility = Objects.requireNonNull(roster.findFacility(index));
      FacilityDraft draft = new FacilityDraft(roster, facility);
      if (!facility.revoked()
          && signer.mayChange(facility)
          && addMovedMembers(draft, roster.getHistory(index))) {
        members.signFacilityIfAble(draft);
      }
    }
  }

  private boolean needsMove(MemberHistory claim) {
    Delegation delegation = signer.findDelegation();
    return RosterConflict.isStopped(roster, claim)
        && signer.mayChange(claim.getMember())
        && claim.getKeyEntry().getMember().delegationId()
            == (delegation == null ? 0 : delegation.id());
  }

  private void moveDevice(MemberHistory claim) {
    PublicKeys keys = claim.getKeyEntry().getKeys();
    members.signMove(claim.getMember(), allocator.allocateMovedIndex(keys), keys);
  }

  /** The facility starts again, as if the one at the shared index had been closed. */
  private void moveFacility(MemberHistory claim) {
    Member former = claim.getMember();
    int index = allocator.allocateFacilityIndex(former.enrolment());
    FacilityDraft draft =
        new FacilityDraft(
            roster, new Member(0, index, former.villageIndex(), 0, false, former.enrolment()));
    for (int deviceIndex : Objects.requireNonNull(former.facility()).memberIndexes()) {
      Member device = roster.findMember(deviceIndex);
      if (device != null && device.isActiveDevice()) {
        draft.addMember(device);
      }
    }
    addMovedMembers(draft, claim);
    members.signFacilityIfAble(draft);
  }

  /**
   * Replaces each shared index among the members of {@code facility} by those of its handsets that
   * had the facility's key. Returns whether there was one.
   */
  private boolean addMovedMembers(FacilityDraft draft, MemberHistory facility) {
    boolean changed = false;
    for (int index :
        Objects.requireNonNull(facility.getMember().facility()).listAssignedIndexes()) {
      if (!roster.getState().getContestedIndexes().contains(index)) {
        continue;
      }
      List<RosterEntry> listings =
          facility
              .getGraph()
              .listLatest(
                  entry -> MemberHistory.getFacility(entry).memberIndexes().contains(index));
      for (MemberHistory claim : roster.getHistory(index).splitClaims()) {
        PublicKeys keys = claim.getKeyEntry().getKeys();
        RosterEntry move = roster.findMove(index, keys);
        Member moved = move == null ? null : roster.findMember(move.getMember().index());
        if (moved != null
            && moved.isActiveDevice()
            && listings.stream()
                .anyMatch(entry -> FacilityKeys.isWrappedFor(signer.getKeys(), entry, keys))) {
          draft.moveMember(index, moved);
          changed = true;
        }
      }
    }
    return changed;
  }
}
