package org.vikela.node.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.identity.Delegation;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;

/**
 * The devices that a programme lists, and the facilities of which they are members.
 *
 * @param listsAllMemberships whether a listed device belongs to no other facility
 * @param statedColumnsById the columns whose values are given, and not taken from the roster
 */
public record Register(
    List<Enrolment> enrolments,
    Map<String, List<String>> memberIdsByFacility,
    boolean listsAllMemberships,
    Map<String, List<String>> statedColumnsById) {
  /** Returns the part of the register whose device ids {@code filter} accepts. */
  public Register selectDevices(Predicate<String> filter) {
    Map<String, List<String>> selectedIds = new LinkedHashMap<>();
    memberIdsByFacility.forEach(
        (id, memberIds) -> selectedIds.put(id, memberIds.stream().filter(filter).toList()));
    selectedIds.values().removeIf(List::isEmpty);
    return new Register(
        enrolments.stream().filter(enrolment -> filter.test(enrolment.deviceId())).toList(),
        selectedIds,
        listsAllMemberships,
        statedColumnsById);
  }

  /** Omits the rows of other districts, if {@code authority} has a delegated key. */
  Register selectDistrict(ProgramAuthority authority) {
    Delegation delegation = authority.getDelegationIssuer().findOwnDelegation();
    if (delegation == null) {
      return this;
    }
    Set<String> ownIds = new HashSet<>();
    for (Enrolment row : enrolments) {
      Member member = authority.findMember(row.deviceId());
      String district =
          member == null ? authority.spellDistrict(row.district()) : member.enrolment().district();
      if (district.equals(delegation.district()) || (member == null && district.isEmpty())) {
        ownIds.add(row.deviceId());
      }
    }
    return selectDevices(ownIds::contains);
  }

  /** Fills in the right to publish and the facilities of devices that state none. */
  public Register inheritInvitations(List<Invitation> invitations) {
    Map<String, List<Enrolment>> statedFacilities = indexFacilitiesByMember();
    Map<String, Enrolment> enrolmentsById = new LinkedHashMap<>();
    enrolments.forEach(enrolment -> enrolmentsById.put(enrolment.deviceId(), enrolment));
    Map<String, List<String>> memberIds = new LinkedHashMap<>();
    memberIdsByFacility.forEach((id, ids) -> memberIds.put(id, new ArrayList<>(ids)));
    for (Invitation invitation : invitations) {
      String id = invitation.enrolment().deviceId();
      Enrolment listed = enrolmentsById.get(id);
      if (listed == null) {
        continue;
      }
      List<String> columns = statedColumnsById.get(id);
      // A replacement's right to publish must be given each time.
      if (invitation.generation() == 0
          && invitation.enrolment().publisher()
          && (columns == null || !columns.contains("publisher"))) {
        enrolmentsById.put(
            id, new Enrolment(id, listed.name(), listed.village(), true, listed.district()));
      }
      if (!statedFacilities.containsKey(id) && (columns == null || !listsAllMemberships)) {
        for (Enrolment facility : invitation.facilities()) {
          memberIds.computeIfAbsent(facility.deviceId(), key -> new ArrayList<>()).add(id);
        }
      }
    }
    return new Register(
        List.copyOf(enrolmentsById.values()), memberIds, listsAllMemberships, statedColumnsById);
  }

  Map<String, List<Enrolment>> indexFacilitiesByMember() {
    Map<String, String> villages =
        enrolments.stream().collect(Collectors.toMap(Enrolment::deviceId, Enrolment::village));
    Map<String, List<Enrolment>> facilities = new HashMap<>();
    memberIdsByFacility.forEach(
        (id, memberIds) -> {
          Enrolment facility =
              new Enrolment(id, id, Objects.requireNonNull(villages.get(memberIds.get(0))), false);
          memberIds.forEach(
              memberId ->
                  facilities.computeIfAbsent(memberId, key -> new ArrayList<>()).add(facility));
        });
    return facilities;
  }
}
