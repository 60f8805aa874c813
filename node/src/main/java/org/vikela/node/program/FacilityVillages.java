package org.vikela.node.program;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.vikela.core.identity.Enrolment;

/**
 * Keeps a facility that invitations will create in the village of its first member, in every one of
 * those invitations, when any of them is corrected, renewed or cancelled.
 */
final class FacilityVillages {
  private final Map<String, String> firstMemberIdsByFacility = new HashMap<>();

  FacilityVillages(Collection<Invitation> stored) {
    findFirstMembers(stored, FacilityVillages::isResident)
        .forEach((id, member) -> firstMemberIdsByFacility.put(id, member.deviceId()));
  }

  /** A facility follows its stored first member, or else a resident member, or else any member. */
  List<Invitation> updateVillages(Collection<Invitation> edited) {
    Map<String, Enrolment> firstMembers = findFirstMembers(edited, (member, facility) -> true);
    firstMembers.putAll(findFirstMembers(edited, FacilityVillages::isResident));
    firstMembers.putAll(findFirstMembers(edited, this::wasFirstMember));
    return edited.stream()
        .map(
            invitation ->
                invitation.withDetails(
                    invitation.enrolment(),
                    invitation.facilities().stream()
                        .map(facility -> updateVillage(facility, firstMembers))
                        .toList()))
        .toList();
  }

  private boolean wasFirstMember(Enrolment member, Enrolment facility) {
    return member.deviceId().equals(firstMemberIdsByFacility.get(facility.deviceId()));
  }

  private static boolean isResident(Enrolment member, Enrolment facility) {
    return member.village().equals(facility.village());
  }

  private static Enrolment updateVillage(Enrolment facility, Map<String, Enrolment> firstMembers) {
    String village = Objects.requireNonNull(firstMembers.get(facility.deviceId())).village();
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
