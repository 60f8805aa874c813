package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.identity.Villages.Village;

/** Adds other laptops' entries to a laptop's roster, and signs what needs no person's decision. */
public final class RosterMerger {
  private final EntrySigner signer;
  private final MemberSigner members;
  private final IndexAllocator allocator;
  private final Roster roster;
  private final Runnable changeListener;

  RosterMerger(
      EntrySigner signer, MemberSigner members, IndexAllocator allocator, Runnable changeListener) {
    this.signer = signer;
    this.members = members;
    this.allocator = allocator;
    this.changeListener = changeListener;
    roster = signer.getRoster();
  }

  /** Verifies and adds {@code entries}, in any order. Returns how many were new. */
  public int mergeEntries(List<RosterEntry> entries) {
    int previousCount = signer.getEntryCount();
    entries.stream().filter(entry -> !entry.getMember().isDelegated()).forEach(signer::mergeEntry);
    entries.stream().filter(entry -> entry.getMember().isDelegated()).forEach(signer::mergeEntry);
    changeListener.run();
    return signer.getEntryCount() - previousCount;
  }

  public int getEntryCount() {
    return signer.getEntryCount();
  }

  /** As {@link #mergeEntries}, for all entries of {@code other}. */
  public int mergeRoster(RosterLog other) {
    if (other.getProgramKeys().getId() != roster.getProgramKeys().getId()) {
      throw new IllegalArgumentException("the roster belongs to another programme");
    }
    List<RosterEntry> entries = new ArrayList<>();
    for (int position = 0; position < other.getEntryCount(); position++) {
      RosterEntry entry = other.readEntry(position);
      if (!roster.containsEntry(entry)) {
        entries.add(entry);
      }
    }
    return mergeEntries(entries);
  }

  /**
   * Gives each member and village an index of its own, and each facility a key that exactly its
   * members have, as far as this laptop may. Returns the ids of the facilities that got a new key.
   */
  public List<String> repairRoster() {
    return repairRoster(deviceId -> {});
  }

  /** Also passes {@code revocationListener} the id of each void handset that it revokes. */
  public List<String> repairRoster(Consumer<String> revocationListener) {
    new CollisionRepair(signer, members, allocator).repairCollisions();
    if (signer.findDelegation() == null) {
      new VoidRepair(signer, members).repairRepeatedGrants().forEach(revocationListener);
    }
    repairVillages();
    signMergedDevices();
    List<String> facilityIds = new ArrayList<>();
    for (RosterConflict conflict : roster.listConflicts()) {
      if (conflict.kind() == RosterConflict.Kind.FACILITY_KEY) {
        for (Member facility : new IdClaims(roster).listClaims(conflict.deviceId())) {
          if (facility.isFacility()
              && !facility.revoked()
              && !new FacilityDraft(roster, facility).isKeyCurrent()
              && members.rotateKey(facility)) {
            facilityIds.add(conflict.deviceId());
          }
        }
      }
    }
    changeListener.run();
    return facilityIds;
  }

  /**
   * Signs again each state that a device of release 0.5.0 may lack: it keeps one entry of each
   * version, and none of a delegated key. Returns how many those were.
   */
  public int countersignEntries() {
    signer.requireProgramKey("countersign");
    Map<Integer, Integer> countsByVersion = new HashMap<>();
    for (int position = 0; position < signer.getEntryCount(); position++) {
      Member member = signer.readMember(position);
      countsByVersion.merge(member.version(), member.isDelegated() ? 0 : 1, Integer::sum);
    }
    List<Member> hidden =
        roster.getMembers().stream()
            .filter(member -> !roster.getHistory(member.index()).isSuspended())
            .filter(
                member -> isHidden(roster.getHistory(member.index()).getGraph(), countsByVersion))
            .collect(Collectors.toList());
    hidden.forEach(
        member -> members.signState(Objects.requireNonNull(roster.findMember(member.index()))));
    EntryGraph settings = roster.getState().readProgramGraph();
    if (!isHidden(settings, countsByVersion)) {
      return hidden.size();
    }
    signer.signProgramEntry(roster.getSettings(), signer.createFields(RosterEntry.SETTINGS_INDEX));
    return hidden.size() + 1;
  }

  private static boolean isHidden(EntryGraph graph, Map<Integer, Integer> countsByVersion) {
    List<RosterEntry> heads = graph.listHeads();
    return heads.size() > 1
        || heads.stream()
            .map(RosterEntry::getMember)
            .anyMatch(
                head -> head.isDelegated() || countsByVersion.getOrDefault(head.version(), 0) > 1);
  }

  /** A note names its sender by one version, so one entry must state what concurrent edits give. */
  private void signMergedDevices() {
    for (Member device : new ArrayList<>(roster.getMembers())) {
      if (device.isActiveDevice()
          && !roster.hasOneEntry(device)
          && signer.mayChange(device)
          && (signer.findDelegation() == null || !device.enrolment().publisher())
          && roster.listEntries(device.index()).stream()
              .map(RosterEntry::getMember)
              .filter(entry -> entry.version() == device.version())
              .anyMatch(entry -> !entry.enrolment().equals(device.enrolment()))) {
        members.signState(device);
      }
    }
  }

  /**
   * Maps all names that one village has had to the same one: that of the resident who has had the
   * most, since the others have missed a renaming.
   */
  private Map<Village, Village> collectRenames(List<Member> residents) {
    Map<Member, Set<Village>> namesByResident = new LinkedHashMap<>();
    for (Member resident : residents) {
      if (!roster.hasOneEntry(resident)) {
        namesByResident.put(
            resident,
            roster.listEntries(resident.index()).stream()
                .map(entry -> Village.of(entry.getMember()))
                .filter(former -> former.index() == resident.villageIndex())
                .collect(Collectors.toCollection(LinkedHashSet::new)));
      }
    }
    Map<Village, Village> renames = new HashMap<>();
    namesByResident.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<Member, Set<Village>>>comparingInt(
                    named -> -named.getValue().size())
                .thenComparingInt(named -> -named.getKey().version()))
        .forEach(
            named -> {
              Village present =
                  named.getValue().stream()
                      .map(renames::get)
                      .filter(Objects::nonNull)
                      .findFirst()
                      .orElse(Village.of(named.getKey()));
              named.getValue().forEach(former -> renames.putIfAbsent(former, present));
            });
    return renames;
  }

  /** Two laptops can give two villages one index, or one enrols in a village that one renames. */
  private void repairVillages() {
    List<Member> residents =
        roster.getMembers().stream()
            .filter(member -> !member.revoked())
            .collect(Collectors.toList());
    Map<Village, Village> renames = collectRenames(residents);
    Villages known = Villages.read(roster);
    Villages assigned = new Villages();
    for (Member resident : residents) {
      Village stated = renames.getOrDefault(Village.of(resident), Village.of(resident));
      Village village = assigned.findVillage(stated.name());
      if (village == null) {
        village =
            assigned.hasIndex(stated.index())
                ? known.createVillage(stated.name(), allocator)
                : stated;
        assigned.addVillage(village);
        known.addVillage(village);
      }
      boolean differs = !village.equals(Village.of(resident));
      if (differs && signer.findDelegation() == null) {
        int index = village.index();
        if (index != stated.index()) {
          Stream.concat(
                  Stream.of(stated),
                  renames.keySet().stream().filter(former -> stated.equals(renames.get(former))))
              .sorted(Comparator.comparing(Village::name))
              .forEach(former -> VillageIndexChanges.signChange(signer, former, index));
        }
        members.signEdit(resident, village, resident.enrolment());
      }
    }
  }
}
