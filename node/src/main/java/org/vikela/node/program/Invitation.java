package org.vikela.node.program;

import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.runtime.enrol.EnrolmentCode;

/**
 * The right to one roster entry. Its state follows from the roster, so the write that enrols a
 * device also uses up its invitation.
 *
 * @param symbols the symbols of the {@link EnrolmentCode}
 * @param generation the {@link Member#generation} of the handset to enrol; 0 for a new id
 * @param predecessorRevoked whether the handset to replace was revoked before the invitation
 * @param facilities the facilities to join, each of which is created if it does not exist
 * @param used whether it has enrolled a device, which a restored roster may lack
 */
public record Invitation(
    String symbols,
    Enrolment enrolment,
    int generation,
    boolean predecessorRevoked,
    List<Enrolment> facilities,
    long expiryEpochSeconds,
    boolean used) {
  /** Whether an invitation can enrol a new key, and if not, why. */
  public enum State {
    OPEN,
    EXPIRED,
    USED,
    REVOKED
  }

  public EnrolmentCode toCode() {
    return new EnrolmentCode(symbols, null);
  }

  /** Returns the state, given the roster's {@code latest} entry for the id. */
  public State getState(@Nullable Member latest, Instant now) {
    if (latest != null
        && (latest.generation() >= generation || latest.revoked() != predecessorRevoked)) {
      return latest.revoked() ? State.REVOKED : State.USED;
    } else if (used) {
      return State.USED;
    }
    return now.getEpochSecond() < expiryEpochSeconds ? State.OPEN : State.EXPIRED;
  }

  Invitation withSymbols(String newSymbols) {
    return new Invitation(
        newSymbols,
        enrolment,
        generation,
        predecessorRevoked,
        facilities,
        expiryEpochSeconds,
        used);
  }

  Invitation withDetails(Enrolment newEnrolment, List<Enrolment> newFacilities) {
    return new Invitation(
        symbols,
        newEnrolment,
        generation,
        predecessorRevoked,
        newFacilities,
        expiryEpochSeconds,
        used);
  }

  Invitation retainFacilities(Predicate<String> facilityIdFilter) {
    return withDetails(
        enrolment,
        facilities.stream()
            .filter(facility -> facilityIdFilter.test(facility.deviceId()))
            .toList());
  }

  /** Returns this invitation as if it preceded its id's revocation, which then ends it. */
  Invitation markRevoked() {
    return new Invitation(
        symbols, enrolment, generation, false, facilities, expiryEpochSeconds, used);
  }

  Invitation markExpired() {
    return new Invitation(symbols, enrolment, generation, predecessorRevoked, facilities, 0, used);
  }

  Invitation markUsed() {
    return new Invitation(
        symbols, enrolment, generation, predecessorRevoked, facilities, expiryEpochSeconds, true);
  }

  void signEntries(ProgramAuthority authority, PublicKeys keys) {
    if (generation == 0) {
      authority.enroll(enrolment, keys);
    } else {
      authority.replace(enrolment, keys);
    }
    for (Enrolment facility : facilities) {
      Facilities.joinFacility(
          authority, facility.deviceId(), facility.village(), List.of(enrolment.deviceId()));
    }
  }
}
