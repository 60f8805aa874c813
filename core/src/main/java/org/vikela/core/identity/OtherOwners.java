package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The devices to which another laptop gave an index that this roster had for another id first.
 * Their notes from before the repair name that index, and only a signature tells them apart.
 */
public record OtherOwners(Roster roster) {
  /** Returns a positive number that identifies the id of {@code owner} on every device. */
  public static long computeCode(Member owner) {
    return (Hashes.computeId(owner.enrolment().deviceId().getBytes(UTF_8)) >>> Integer.SIZE) + 1;
  }

  /** Returns their states at {@code index}, which is out of use. */
  public List<Member> listOwners(int index) {
    return listClaims(index).stream()
        .map(claim -> claim.getMember().markRevoked())
        .collect(Collectors.toList());
  }

  /** Returns null if {@code code} is 0, or that of the id which this roster had first. */
  public @Nullable Member findOwner(int index, long code) {
    return code == 0
        ? null
        : listOwners(index).stream()
            .filter(owner -> computeCode(owner) == code)
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns the owner whose handset had {@code incarnation} and keys that {@code verifier} accepts.
   */
  public @Nullable Member findSigner(int index, long incarnation, Predicate<PublicKeys> verifier) {
    return listClaims(index).stream()
        .filter(
            claim ->
                claim.listHandsetEntries(Member.getGenerationOf(incarnation)).stream()
                    .anyMatch(entry -> verifier.test(entry.getKeys())))
        .map(claim -> claim.getMember().markRevoked())
        .findFirst()
        .orElse(null);
  }

  /** Returns whether one of them has a handset with {@code incarnation}. */
  public boolean hasHandset(int index, long incarnation) {
    return findSigner(index, incarnation, keys -> true) != null;
  }

  /** Returns the standing of the handset of {@code owner} that had {@code incarnation}. */
  public Standing getStanding(Member owner, long incarnation) {
    return listClaims(owner.index()).stream()
            .filter(claim -> computeCode(claim.getMember()) == computeCode(owner))
            .anyMatch(
                claim -> claim.getStanding(Member.getGenerationOf(incarnation)) == Standing.REVOKED)
        ? Standing.REVOKED
        : Standing.RETIRED;
  }

  private List<MemberHistory> listClaims(int index) {
    if (!roster.getState().getContestedIndexes().contains(index)) {
      return List.of();
    }
    MemberHistory history = roster.getHistory(index);
    String firstId = history.getMember().enrolment().deviceId();
    return history.splitClaims().stream()
        .filter(claim -> !claim.getMember().isFacility())
        .filter(claim -> !claim.getMember().enrolment().deviceId().equals(firstId))
        .collect(Collectors.toList());
  }
}
