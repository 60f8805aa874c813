package org.vikela.node.program;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.IdClaims;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.Roster;

/**
 * Records what the names in an invitation mean in one roster. Another laptop can rename its
 * village, edit its worker or give its facility's id to another, before that has the code.
 */
final class InvitationBinder {
  private final Roster roster;

  /** Both are empty until needed. A key is a {@link Names#getComparisonKey}. */
  private final Map<String, Integer> villageIndexesByKey = new HashMap<>();

  private final Map<Integer, String> villageNamesByIndex = new HashMap<>();
  private final Map<Integer, Set<String>> formerKeysByVillageIndex = new HashMap<>();

  InvitationBinder(Roster roster) {
    this.roster = roster;
  }

  /** Adds the indexes that {@code record} lacks, and states that it has the roster's edits. */
  InvitationRecord bindRecord(InvitationRecord record) {
    Invitation invitation = record.invitation();
    if (invitation.used()) {
      return record;
    }
    InvitationRecord bound = bindFacilities(record);
    Integer villageIndex =
        record.findVillageIndex() == null ? findVillageIndex(invitation.enrolment()) : null;
    if (villageIndex != null) {
      bound = bound.withVillageIndex(villageIndex);
    }
    Member device = invitation.generation() == 0 ? null : roster.findMember(record.getDeviceId());
    return device == null ? bound : bound.withBaseVersion(device.version());
  }

  /** Adds the index of each facility that is neither new nor one of several with its id. */
  InvitationRecord bindFacilities(InvitationRecord record) {
    InvitationRecord bound = record;
    for (Enrolment planned : record.invitation().facilities()) {
      String id = planned.deviceId();
      if (record.invitation().used()
          || record.isFacilityNew(id)
          || record.findFacilityIndex(id) != null) {
        continue;
      }
      List<Member> claims = new IdClaims(roster).listNumberedClaims(id);
      claims.removeIf(Member::revoked);
      if (claims.size() == 1) {
        bound = bound.withFacilityIndex(id, claims.get(0).index());
      }
    }
    return bound;
  }

  /** Returns the present name of the village of {@code record}, which may have a former one. */
  String resolveVillageName(InvitationRecord record) {
    String name = record.invitation().enrolment().village();
    Integer index = record.findVillageIndex();
    if (index == null || index.equals(findVillageIndex(record.invitation().enrolment()))) {
      return name;
    }
    return formerKeysByVillageIndex
            .computeIfAbsent(index, this::collectNameKeys)
            .contains(Names.getComparisonKey(name))
        ? villageNamesByIndex.getOrDefault(index, name)
        : name;
  }

  private @Nullable Integer findVillageIndex(Enrolment enrolment) {
    if (villageNamesByIndex.isEmpty()) {
      for (Member member : roster.getMembers()) {
        String name = member.enrolment().village();
        if (!member.revoked()
            && villageNamesByIndex.putIfAbsent(member.villageIndex(), name) == null) {
          villageIndexesByKey.put(Names.getComparisonKey(name), member.villageIndex());
        }
      }
    }
    return villageIndexesByKey.get(Names.getComparisonKey(enrolment.village()));
  }

  /** Returns the keys of all names that the present residents have had for a village. */
  private Set<String> collectNameKeys(int villageIndex) {
    return roster.getMembers().stream()
        .filter(member -> member.villageIndex() == villageIndex)
        .flatMap(member -> roster.listEntries(member.index()).stream())
        .filter(entry -> entry.getMember().villageIndex() == villageIndex)
        .map(entry -> Names.getComparisonKey(entry.getMember().enrolment().village()))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
