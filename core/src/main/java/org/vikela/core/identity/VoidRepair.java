package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Withdraws the handsets and memberships that only void entries have granted. Each entry states the
 * whole of its index, so a later valid one, such as a countersignature, repeats them.
 */
record VoidRepair(EntrySigner signer, MemberSigner members) {
  /** Returns the ids of the devices whose current handset it has revoked. */
  List<String> withdrawRepeatedGrants() {
    List<String> revokedIds = new ArrayList<>();
    Roster roster = signer.getRoster();
    for (int index : new ArrayList<>(roster.getState().getContestedIndexes())) {
      MemberHistory history = roster.getHistory(index);
      if (history.isSuspended() || history.listCutEntries().isEmpty()) {
        continue;
      }
      if (history.getMember().isFacility()) {
        removeMembers(history);
      } else if (revokeHandsets(history).revoked() && !history.getMember().revoked()) {
        revokedIds.add(history.getMember().enrolment().deviceId());
      }
    }
    return revokedIds;
  }

  private Member revokeHandsets(MemberHistory history) {
    SortedSet<Integer> generations = new TreeSet<>();
    for (RosterEntry cut : history.listCutEntries()) {
      int generation = cut.getMember().generation();
      Predicate<RosterEntry> hasKeys = entry -> entry.getKeys().getId() == cut.getKeys().getId();
      RosterEntry handset = history.findHandsetEntry(generation, member -> true);
      if (handset != null
          && hasKeys.test(handset)
          && history.getStanding(generation) != Standing.REVOKED
          && history.listAllEntries().stream()
              .filter(hasKeys)
              .min(RosterEntry.ORDER)
              .filter(this::isCut)
              .isPresent()) {
        generations.add(generation);
      }
    }
    return members.signHandsets(
        history.getMember(), new HandsetStatement(generations, new TreeSet<>()));
  }

  private void removeMembers(MemberHistory history) {
    Member facility = history.getMember();
    List<RosterEntry> entries = history.listAllEntries();
    entries.removeIf(entry -> !entry.getMember().isFacility());
    EntryGraph graph = new EntryGraph(entries);
    FacilityDraft draft = new FacilityDraft(signer.getRoster(), facility);
    boolean changed = false;
    for (int index : Objects.requireNonNull(facility.facility()).listAssignedIndexes()) {
      Member device = signer.getRoster().findMember(index);
      Predicate<RosterEntry> isListed =
          entry -> MemberHistory.getFacility(entry).listAssignedIndexes().contains(index);
      if (device != null
          && graph.listLatestChanges(isListed, entry -> !isCut(entry)).stream()
              .noneMatch(isListed)) {
        draft.removeMember(device);
        changed = true;
      }
    }
    if (changed) {
      members.signFacility(draft);
    }
  }

  private boolean isCut(RosterEntry entry) {
    return signer.getRoster().getDelegations().isCut(entry.getMember(), entry.getId());
  }
}
