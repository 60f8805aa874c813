package org.vikela.node.program;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;

/**
 * Keeps a facility that invitations will create in the village of its first member, in every one of
 * those invitations, when any of them is corrected, renewed or cancelled.
 */
final class FacilityVillages {
  private final Map<String, Enrolment> storedFirstMembers;

  FacilityVillages(Collection<Invitation> stored) {
    storedFirstMembers = findFirstMembers(stored, FacilityVillages::isResident);
  }

  /** Returns the invited village of a facility, unless its first member is in {@code memberIds}. */
  @Nullable String findInvitedVillage(String facilityId, List<String> memberIds) {
    Enrolment first = storedFirstMembers.get(facilityId);
    return first == null || memberIds.contains(first.deviceId()) ? null : first.village();
  }

  /**
   * A facility follows its stored first member, or else a resident member, or else any member. A
   * register that lists the stored first member may state another village for it.
   */
  List<Invitation> updateVillages(Collection<Invitation> edited) {
    Map<String, Enrolment> firstMembers = findFirstMembers(edited, (member, facility) -> true);
    firstMembers.putAll(findFirstMembers(edited, FacilityVillages::isResident));
    firstMembers.putAll(findFirstMembers(edited, this::wasFirstMember));
    Map<String, String> villages = new HashMap<>();
    firstMembers.forEach((id, member) -> villages.put(id, member.village()));
    for (Invitation invitation : edited) {
      invitation.facilities().stream()
          .filter(facility -> isVillageRestated(invitation.enrolment(), facility))
          .forEach(facility -> villages.put(facility.deviceId(), facility.village()));
    }
    return edited.stream()
        .map(
            invitation ->
                invitation.withDetails(
                    invitation.enrolment(),
                    invitation.facilities().stream()
                        .map(facility -> updateVillage(facility, villages))
                        .toList()))
        .toList();
  }

  boolean wasFirstMember(Enrolment member, Enrolment facility) {
    Enrolment first = storedFirstMembers.get(facility.deviceId());
    return first != null && first.deviceId().equals(member.deviceId());
  }

  private boolean isVillageRestated(Enrolment member, Enrolment facility) {
    return wasFirstMember(member, facility)
        && !isResident(
            Objects.requireNonNull(storedFirstMembers.get(facility.deviceId())), facility);
  }

  private static boolean isResident(Enrolment member, Enrolment facility) {
    return member.village().equals(facility.village());
  }

  private static Enrolment updateVillage(Enrolment facility, Map<String, String> villages) {
    String village = Objects.requireNonNull(villages.get(facility.deviceId()));
    return new Enrolment(facility.deviceId(), facility.name(), village, false);
  }

  /** Returns each facility's first member that {@code filter} accepts, by facility id. */
  private static Map<String, Enrolment> findFirstMembers(
      Collection<Invitation> invitations, BiPredicate<Enrolment, Enrolment> filter) {
    Map<String, Enrolment> members = new HashMap<>();
    for (Invitation invitation : invitations) {
      for (Enrolment facility : invitation.facilities()) {
        if (filter.test(invitation.enrolment(), facility)) {
          members.putIfAbsent(facility.deviceId(), invitation.enrolment());
        }
      }
    }
    return members;
  }
}
