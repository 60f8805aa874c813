package org.vikela.node.program;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.IdClaims;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;

/**
 * Applies a change of the roster to the invitations, so that no code undoes it. It also applies the
 * earlier edits that a code from another laptop has missed.
 */
final class InvitationUpdater {
  private final Roster previous;
  private final ProgramAuthority next;
  private final InvitationBinder previousBinder;
  private final InvitationBinder nextBinder;

  /** The new names, by the comparison key of the former ones. Null until needed. */
  private @Nullable Map<String, String> renamedVillages;

  InvitationUpdater(Roster previous, ProgramAuthority next) {
    this.previous = previous;
    this.next = next;
    previousBinder = new InvitationBinder(previous);
    nextBinder = new InvitationBinder(next.getRosterView());
  }

  InvitationRecord updateRecord(InvitationRecord record) {
    InvitationRecord bound = previousBinder.bindFacilities(applyMissedEdits(record));
    return nextBinder.bindRecord(
        bound
            .applyEdit(bound.invitation(), updateInvitation(bound.invitation()))
            .setFacilitiesNew(
                id -> bound.findFacilityIndex(id) == null && mayMeanAnotherFacility(id), true));
  }

  private InvitationRecord applyMissedEdits(InvitationRecord record) {
    Invitation invitation = record.invitation();
    if (invitation.used()) {
      return record;
    }
    Enrolment enrolment = invitation.enrolment();
    Member present =
        record.getBaseVersion() == 0 ? null : previous.findMember(record.getDeviceId());
    if (present != null && present.version() > record.getBaseVersion()) {
      Member base = previous.findMemberAt(present.index(), record.getBaseVersion());
      enrolment =
          applyEdit(enrolment, Objects.requireNonNull(base).enrolment(), present.enrolment());
    }
    if (enrolment.village().equals(invitation.enrolment().village())) {
      enrolment = enrolment.withVillage(previousBinder.resolveVillageName(record));
    }
    return record.applyEdit(invitation, invitation.withDetails(enrolment, invitation.facilities()));
  }

  /** Returns whether the change gives {@code id} a second facility, or closes one of several. */
  private boolean mayMeanAnotherFacility(String id) {
    List<Member> claims = new IdClaims(next.getRosterView()).listNumberedClaims(id);
    return claims.size() > 1
        && claims.stream()
            .anyMatch(
                claim -> {
                  Member before = previous.findMember(claim.index());
                  return before == null || before.revoked() != claim.revoked();
                });
  }

  private Invitation updateInvitation(Invitation invitation) {
    String deviceId = invitation.enrolment().deviceId();
    Invitation kept =
        invitation.retainFacilities(id -> !Facilities.endsMembership(previous, next, id, deviceId));
    if (invitation.used()) {
      return kept;
    }
    Enrolment enrolment = invitation.enrolment();
    Member before = previous.findMember(deviceId);
    Member after = next.findMember(deviceId);
    if (invitation.generation() > 0 && before != null && after != null) {
      if (before.index() != after.index() && !isSameWorker(before.enrolment(), after.enrolment())) {
        return kept.markExpired();
      }
      enrolment = applyEdit(enrolment, before.enrolment(), after.enrolment());
    }
    String village = getRenamedVillages().get(Names.getComparisonKey(enrolment.village()));
    return kept.withDetails(
        village == null ? enrolment : enrolment.withVillage(village), kept.facilities());
  }

  private static boolean isSameWorker(Enrolment first, Enrolment second) {
    return first.name().equals(second.name()) && first.village().equals(second.village());
  }

  private static Enrolment applyEdit(Enrolment invited, Enrolment before, Enrolment after) {
    Function<Function<Enrolment, String>, String> mergeField =
        field ->
            Names.getComparisonKey(field.apply(invited))
                        .equals(Names.getComparisonKey(field.apply(before)))
                    && !field.apply(before).equals(field.apply(after))
                ? field.apply(after)
                : field.apply(invited);
    return new Enrolment(
        invited.deviceId(),
        mergeField.apply(Enrolment::name),
        mergeField.apply(Enrolment::village),
        invited.publisher() && (after.publisher() || !before.publisher()),
        mergeField.apply(Enrolment::district));
  }

  private Map<String, String> getRenamedVillages() {
    if (renamedVillages == null) {
      renamedVillages = new HashMap<>();
      for (Member before : previous.getMembers()) {
        Member after = next.findMember(before.index());
        if (after != null
            && !after.revoked()
            && after.villageIndex() == before.villageIndex()
            && !after.enrolment().village().equals(before.enrolment().village())) {
          renamedVillages.put(
              Names.getComparisonKey(before.enrolment().village()), after.enrolment().village());
        }
      }
    }
    return renamedVillages;
  }
}
