package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Withdraws the handsets and memberships that only void entries have granted, and grants them again
 * once a later cut keeps those. Each entry states the whole of its index, so a later valid one,
 * such as a countersignature, repeats them.
 */
record VoidRepair(EntrySigner signer, MemberSigner members) {
  /** Returns the ids of the devices whose current handset it has revoked. */
  List<String> repairRepeatedGrants() {
    List<String> revokedIds = new ArrayList<>();
    Roster roster = signer.getRoster();
    if (roster.getDelegations().getRevokedCount() == 0) {
      return revokedIds;
    }
    for (Member member : new ArrayList<>(roster.getMembers())) {
      if (!member.isFacility() && !roster.hasOneEntry(member) && repairHandsets(member.index())) {
        revokedIds.add(member.enrolment().deviceId());
      }
    }
    for (Member facility : roster.listFacilities()) {
      if (!facility.revoked()) {
        removeVoidMembers(facility.index());
        addKeptMembers(facility.index());
      }
    }
    return revokedIds;
  }

  /** Returns whether it has revoked the current handset. */
  private boolean repairHandsets(int index) {
    Roster roster = signer.getRoster();
    MemberHistory history = roster.getHistory(index);
    if (history.isSuspended()) {
      return false;
    }
    for (RosterEntry cut : history.listCutEntries()) {
      int generation = cut.getMember().generation();
      Predicate<RosterEntry> hasKeys = entry -> entry.getKeys().getId() == cut.getKeys().getId();
      RosterEntry handset = history.findHandsetEntry(generation, member -> true);
      if (handset != null
          && hasKeys.test(handset)
          && roster.getStanding(index, generation) != Standing.REVOKED) {
        history.listAllEntries().stream()
            .filter(hasKeys)
            .min(RosterEntry.ORDER)
            .filter(this::isCut)
            .ifPresent(members::signConditionalRevocation);
      }
    }
    MemberHistory repaired = roster.getHistory(index);
    if (!repaired.getMember().revoked() && repaired.getKeyEntry().getMember().revoked()) {
      // A note names its sender by the latest entry, which is a revocation that has lapsed.
      members.signState(repaired.getMember());
    }
    return repaired.getMember().revoked() && !history.getMember().revoked();
  }

  private void removeVoidMembers(int facilityIndex) {
    MemberHistory history = signer.getRoster().getHistory(facilityIndex);
    if (history.listCutEntries().isEmpty()) {
      return;
    }
    EntryGraph graph = createGraph(history);
    FacilityDraft draft = new FacilityDraft(signer.getRoster(), history.getMember());
    boolean changed = false;
    for (int index : listAssignedIndexes(history)) {
      Member device = signer.getRoster().findMember(index);
      if (device != null && !listDecisions(graph, index).contains(true)) {
        draft.removeVoidMember(device);
        changed = true;
      }
    }
    if (changed) {
      members.signFacility(draft);
    }
  }

  private void addKeptMembers(int facilityIndex) {
    MemberHistory history = signer.getRoster().getHistory(facilityIndex);
    if (history.getGraph().listEntries().stream().noneMatch(RosterEntry::removesVoidMembers)) {
      return;
    }
    EntryGraph graph = createGraph(history);
    Set<Integer> assignedIndexes = listAssignedIndexes(history);
    Set<Integer> formerIndexes = new TreeSet<>();
    graph.listEntries().forEach(entry -> formerIndexes.addAll(listAssignedIndexes(entry)));
    formerIndexes.removeAll(assignedIndexes);
    FacilityDraft draft = new FacilityDraft(signer.getRoster(), history.getMember());
    int memberCount = assignedIndexes.size();
    for (int index : formerIndexes) {
      Member device = signer.getRoster().findMember(index);
      if (device != null
          && device.isActiveDevice()
          && memberCount < Facility.MAX_MEMBERS
          && isRemovedOnlyAsVoid(graph, index)
          && listDecisions(graph, index).equals(Set.of(true))) {
        draft.addMember(device);
        memberCount++;
      }
    }
    if (memberCount > assignedIndexes.size()) {
      members.signFacility(draft);
    }
  }

  private static boolean isRemovedOnlyAsVoid(EntryGraph graph, int deviceIndex) {
    Predicate<RosterEntry> isListed = entry -> listAssignedIndexes(entry).contains(deviceIndex);
    return graph.listLatestChanges(isListed, entry -> true).stream()
        .allMatch(isListed.or(RosterEntry::removesVoidMembers));
  }

  /** Returns the values that the latest valid changes by a person give to a membership. */
  private Set<Boolean> listDecisions(EntryGraph graph, int deviceIndex) {
    Predicate<RosterEntry> isListed = entry -> listAssignedIndexes(entry).contains(deviceIndex);
    Set<Boolean> decisions = new TreeSet<>();
    graph
        .listLatestChanges(isListed, entry -> !isCut(entry) && !entry.removesVoidMembers())
        .forEach(entry -> decisions.add(isListed.test(entry)));
    return decisions;
  }

  private static EntryGraph createGraph(MemberHistory history) {
    List<RosterEntry> entries = history.listAllEntries();
    entries.removeIf(entry -> !entry.getMember().isFacility());
    return new EntryGraph(entries);
  }

  private static Set<Integer> listAssignedIndexes(MemberHistory history) {
    return Objects.requireNonNull(history.getMember().facility()).listAssignedIndexes();
  }

  private static Set<Integer> listAssignedIndexes(RosterEntry entry) {
    return MemberHistory.getFacility(entry).listAssignedIndexes();
  }

  private boolean isCut(RosterEntry entry) {
    return signer.getRoster().getDelegations().isCut(entry.getMember(), entry.getId());
  }
}
