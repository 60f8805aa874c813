package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The next entry of a facility, while a {@link ProgramAuthority} edits it. */
final class FacilityDraft {
  private final Roster roster;
  private final Member previous;
  private final int previousKeyGeneration;
  private final Set<Integer> assignedIndexes;
  private final Set<Integer> aliasIndexes;
  private boolean rotated;
  private boolean revoked;

  /** Starts from {@code previous}, which has no {@link Member#facility} for a new facility. */
  FacilityDraft(Roster roster, Member previous) {
    this.roster = roster;
    this.previous = previous;
    Facility facility =
        previous.facility() == null ? new Facility(Collections.emptyList()) : previous.facility();
    previousKeyGeneration = facility.keyGeneration();
    assignedIndexes = facility.listAssignedIndexes();
    aliasIndexes = new TreeSet<>(facility.aliasIndexes());
  }

  void addMember(Member device) {
    if (device.revoked()) {
      throw createError(device, "is revoked, so it cannot join");
    }
    addIndex(assignedIndexes, device);
  }

  void removeMember(Member device) {
    if (!assignedIndexes.remove(device.index())) {
      throw createError(device, "is not a member of");
    }
    rotateKey();
  }

  void addAlias(Member device) {
    for (Member other : roster.listFacilities(device.index(), Facility::aliasIndexes)) {
      if (other.index() != previous.index()) {
        throw createError(
            device,
            "is an alias of '" + other.enrolment().deviceId() + "', so it cannot be one of");
      }
    }
    addIndex(aliasIndexes, device);
  }

  void removeAlias(Member device) {
    if (!aliasIndexes.remove(device.index())) {
      throw createError(device, "is not an alias of");
    }
  }

  void rotateKey() {
    rotated = true;
  }

  void revokeFacility() {
    revoked = true;
    assignedIndexes.clear();
    aliasIndexes.clear();
  }

  Facility createFacility() {
    Map<Boolean, List<Integer>> byRevocation =
        assignedIndexes.stream()
            .collect(Collectors.partitioningBy(index -> roster.getMembers().get(index).revoked()));
    return new Facility(
        previousKeyGeneration + (rotated ? 1 : 0),
        Objects.requireNonNull(byRevocation.get(false)),
        Objects.requireNonNull(byRevocation.get(true)),
        new ArrayList<>(aliasIndexes));
  }

  RosterEntry signEntry(int version, PrivateKeys programKeys) {
    Facility facility = createFacility();
    List<PublicKeys> memberKeys = new ArrayList<>();
    for (int index : facility.memberIndexes()) {
      memberKeys.add(roster.getLog().getKeys(roster.getMembers().get(index).version()));
    }
    Member latest = roster.findFacility(previous.index());
    return RosterEntry.signFacility(
        new Member(
            version,
            previous.index(),
            previous.villageIndex(),
            0,
            revoked,
            previous.enrolment(),
            facility),
        memberKeys,
        latest == null ? null : roster.getLog().getEntry(latest.version()),
        programKeys);
  }

  private void addIndex(Set<Integer> indexes, Member device) {
    if (indexes.add(device.index()) && indexes.size() > Facility.MAX_MEMBERS) {
      throw createError(device, "exceeds the limit of " + Facility.MAX_MEMBERS + " devices in");
    }
  }

  private IllegalArgumentException createError(Member device, String relation) {
    return new IllegalArgumentException(
        String.format(
            "device_id '%s' %s facility '%s'",
            device.enrolment().deviceId(), relation, previous.enrolment().deviceId()));
  }
}
