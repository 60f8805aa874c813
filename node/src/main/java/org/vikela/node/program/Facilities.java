package org.vikela.node.program;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.IdClaims;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;

/** Creates facilities with default names and villages. */
public final class Facilities {
  private Facilities() {}

  /** Creates a facility. The name defaults to its id, and the village to its first member's. */
  public static Member createFacility(
      ProgramAuthority authority,
      String facilityId,
      @Nullable String name,
      @Nullable String village,
      List<String> memberIds) {
    ProgramDirectory.requireValidId(facilityId);
    Enrolment first = authority.getMember(memberIds.get(0)).enrolment();
    return authority.createFacility(
        new Enrolment(
            facilityId,
            Objects.requireNonNullElse(name, facilityId),
            Objects.requireNonNullElse(village, first.village()).strip(),
            false),
        memberIds);
  }

  /** Returns the earliest invited member of each facility, by facility id. */
  static Map<String, Enrolment> findFirstMembers(Collection<Invitation> invitations) {
    Map<String, Enrolment> members = new HashMap<>();
    for (Invitation invitation : invitations) {
      invitation
          .facilities()
          .forEach(facility -> members.putIfAbsent(facility.deviceId(), invitation.enrolment()));
    }
    return members;
  }

  /** Puts each facility in its earliest invited member's village, whoever enrols first. */
  static List<Invitation> assignVillages(Collection<Invitation> invitations) {
    Map<String, Enrolment> firstMembers = findFirstMembers(invitations);
    UnaryOperator<Enrolment> assignVillage =
        facility ->
            facility.withVillage(
                Objects.requireNonNull(firstMembers.get(facility.deviceId())).village());
    return invitations.stream()
        .map(
            invitation ->
                invitation.withDetails(
                    invitation.enrolment(),
                    invitation.facilities().stream().map(assignVillage).toList()))
        .toList();
  }

  /** Returns the device indexes of a facility's members, with the suspended ones. */
  public static Set<Integer> listAssignedIndexes(@Nullable Member entry) {
    Facility facility = entry == null ? null : entry.facility();
    return facility == null ? Set.of() : facility.listAssignedIndexes();
  }

  /** Returns whether {@code next} has closed the facility, or removed the device from it. */
  static boolean endsMembership(
      Roster previous, ProgramAuthority next, String facilityId, String deviceId) {
    Member facility = next.findMember(facilityId);
    Member device = previous.findMember(deviceId);
    return (facility != null && facility.revoked())
        || (device != null
            && listAssignedIndexes(previous.findMember(facilityId)).contains(device.index())
            && !listAssignedIndexes(facility).contains(device.index()));
  }

  /**
   * Throws if {@code invitation} was to create a facility whose id another laptop has taken, or to
   * join one whose id now means another.
   */
  static void requireIntendedFacilities(
      Invitation invitation, InvitationRecord record, ProgramAuthority authority) {
    Enrolment invited = invitation.enrolment();
    for (Enrolment planned : invitation.facilities()) {
      String id = planned.deviceId();
      if (authority.findMember(id) == null) {
        continue;
      }
      Member existing = authority.getMember(id);
      Integer index = record.findFacilityIndex(id);
      String mismatch = null;
      if (index != null && !isSameFacility(index, existing, authority.getRosterView())) {
        mismatch = "an earlier facility '%s', and that id now belongs to".formatted(id);
      } else if (record.isFacilityNew(id)
          && !isAtLocation(existing.enrolment(), planned.village(), invited.district())) {
        mismatch =
            "a new facility '%s' in %s, and another laptop has given that id to"
                .formatted(id, planned.village());
      }
      if (mismatch != null) {
        throw new IllegalArgumentException(
            "the code of '%s' is for %s '%s' in %s. Run 'vikela program uninvite', and invite the worker with the id of the right facility."
                .formatted(
                    invited.deviceId(),
                    mismatch,
                    existing.enrolment().name(),
                    existing.enrolment().village()));
      }
    }
  }

  /** A facility whose index another had too continues at a new one. */
  private static boolean isSameFacility(int index, Member existing, Roster roster) {
    return new IdClaims(roster)
        .listNumberedClaims(existing.enrolment().deviceId()).stream()
            .anyMatch(claim -> claim.index() == index && IdClaims.hasSameOwner(claim, existing));
  }

  /** An empty {@code district} matches any. */
  private static boolean isAtLocation(Enrolment facility, String village, String district) {
    return Names.getComparisonKey(facility.village()).equals(Names.getComparisonKey(village))
        && (district.isEmpty()
            || Names.getComparisonKey(facility.district())
                .equals(Names.getComparisonKey(district)));
  }

  /**
   * Adds {@code memberIds} to a facility, which is created in {@code village} if it does not exist.
   */
  static void joinFacility(
      ProgramAuthority authority,
      String facilityId,
      @Nullable String village,
      List<String> memberIds) {
    if (authority.findMember(facilityId) == null) {
      createFacility(authority, facilityId, null, village, memberIds);
    } else {
      authority.addFacilityMembers(facilityId, memberIds);
    }
  }
}
