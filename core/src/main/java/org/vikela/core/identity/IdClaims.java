package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;

/** Resolves a device id, which laptops that work apart can each enrol at an index of their own. */
public record IdClaims(Roster roster) {
  /** Rejects an id that two laptops gave to different workers, since a note could reach either. */
  public void requireUnambiguousId(String id) {
    if (isAmbiguous(id)) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "device_id '" + id + "' is enrolled for two workers; the coordinator must choose one");
    }
  }

  /** Rejects a note that refers to one of {@code party}, if its id now means another worker. */
  public void requireSameOwner(Member party) {
    String id = party.enrolment().deviceId();
    Member former =
        listClaims(id).stream()
            .filter(claim -> claim.index() == party.index())
            .findFirst()
            .orElse(null);
    Member present = findMember(id);
    if (former != null
        && present != null
        && !hasSameOwner(former, present)
        && roster.listEntries(present.index()).stream()
            .noneMatch(entry -> hasSameOwner(former, entry.getMember()))) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          String.format(
              "the earlier note is from or to '%s' in %s, and device_id '%s' now belongs to '%s' in %s",
              former.enrolment().name(),
              former.enrolment().village(),
              id,
              present.enrolment().name(),
              present.enrolment().village()));
    }
  }

  /** Returns the latest enrolment of {@code deviceId}, among those in force if there are any. */
  @Nullable Member findMember(String deviceId) {
    List<Member> claims = listClaims(deviceId);
    if (claims.size() <= 1) {
      return claims.isEmpty() ? null : claims.get(0);
    }
    return Collections.max(
        selectRightful(claims),
        Comparator.comparing((Member claim) -> !claim.revoked())
            .thenComparing(claim -> !roster.getHistory(claim.index()).isSuspended())
            .thenComparing(this::compareEnrolment));
  }

  /**
   * As {@link #findMember}, but if the id is in force for several workers, returns the only one
   * that {@code filter} accepts, or throws an {@link IllegalArgumentException}.
   */
  @Nullable Member selectClaim(String deviceId, Predicate<Member> filter) {
    if (!isAmbiguous(deviceId)) {
      return findMember(deviceId);
    }
    List<Member> claims = listClaims(deviceId);
    claims.removeIf(claim -> claim.revoked() || !filter.test(claim));
    if (claims.isEmpty() || hasSeveralOwners(claims)) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' is enrolled for two workers or facilities; first choose one with --number in 'vikela program keep', 'revoke' or 'retire'");
    }
    return Collections.max(claims, this::compareEnrolment);
  }

  /** Returns the other enrolments in force of the id of {@code member}, except another worker's. */
  List<Member> listDuplicates(Member member) {
    boolean isAmbiguous = isAmbiguous(member.enrolment().deviceId());
    List<Member> claims = listClaims(member.enrolment().deviceId());
    claims.removeIf(
        claim ->
            claim.revoked()
                || claim.index() == member.index()
                || (isAmbiguous && !hasSameOwner(claim, member)));
    return claims;
  }

  /** Returns an enrolled id with the {@link Names#getComparisonKey} of {@code deviceId}. */
  @Nullable String findSpelling(String deviceId) {
    String key = Names.getComparisonKey(deviceId);
    return roster.getState().getMembers().listIndexes(deviceId).stream()
        .map(index -> Objects.requireNonNull(roster.findMember(index)).enrolment().deviceId())
        .filter(enrolledId -> Names.getComparisonKey(enrolledId).equals(key))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code deviceId} is in force for two owners. */
  boolean isAmbiguous(String deviceId) {
    List<Member> claims = listClaims(deviceId);
    return claims.size() > 1
        && hasSeveralOwners(
            selectRightful(claims).stream()
                .filter(claim -> !claim.revoked())
                .collect(Collectors.toList()));
  }

  /**
   * Returns whether {@code deviceId} and a later spelling that differs only in case are both in
   * force, and a coordinator has kept neither since.
   */
  boolean hasUnconfirmedVariant(String deviceId) {
    Member own = findMember(deviceId);
    if (own == null || own.revoked()) {
      return false;
    }
    for (int index : roster.getState().getMembers().listIndexes(deviceId)) {
      Member other = Objects.requireNonNull(roster.findMember(index));
      String otherId = other.enrolment().deviceId();
      if (!other.revoked()
          && otherId.equalsIgnoreCase(deviceId)
          && otherId.compareTo(deviceId) > 0
          && !isConfirmedAfter(own, other)
          && !isConfirmedAfter(other, own)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns what tells two holders of one id apart. Ids that are made from names collide with
   * those.
   */
  static String describeOwner(Enrolment enrolment) {
    return Names.getComparisonKey(
        String.join("/", enrolment.name(), enrolment.village(), enrolment.district()));
  }

  /** An empty district matches any, since headquarters need not state one. */
  public static boolean hasSameOwner(Member first, Member second) {
    Enrolment left = first.enrolment();
    Enrolment right = second.enrolment();
    return (left.district().isEmpty() || right.district().isEmpty())
        ? describeOwner(left.withDistrict("")).equals(describeOwner(right.withDistrict("")))
        : describeOwner(left).equals(describeOwner(right));
  }

  private static boolean hasSeveralOwners(List<Member> claims) {
    return claims.stream()
        .anyMatch(first -> claims.stream().anyMatch(second -> !hasSameOwner(first, second)));
  }

  /** Returns every enrolment of {@code deviceId}, in an order that no withdrawal changes. */
  public List<Member> listNumberedClaims(String deviceId) {
    List<Member> claims = listClaims(deviceId);
    claims.sort(this::compareEnrolment);
    return claims;
  }

  /** Returns the state of {@code deviceId} at each of its indexes, in the order of those. */
  List<Member> listClaims(String deviceId) {
    List<Member> claims = new ArrayList<>();
    for (int index : roster.getState().getMembers().listIndexes(deviceId)) {
      Member member = Objects.requireNonNull(roster.findMember(index));
      if (member.enrolment().deviceId().equals(deviceId)) {
        claims.add(member);
      } else {
        roster.getHistory(index).listOtherClaims().stream()
            .map(RosterEntry::getMember)
            .filter(other -> other.enrolment().deviceId().equals(deviceId))
            .max(Comparator.comparingInt(Member::version))
            .ifPresent(other -> claims.add(other.markRevoked()));
      }
    }
    return claims;
  }

  int compareEnrolment(Member first, Member second) {
    int order = Integer.compare(getFirstEntry(first).version(), getFirstEntry(second).version());
    return order != 0 ? order : Integer.compare(first.index(), second.index());
  }

  /** Omits what a delegated key has enrolled under an id in force that it must have known. */
  private List<Member> selectRightful(List<Member> claims) {
    return claims.stream()
        .filter(claim -> claims.stream().noneMatch(other -> precedesSigner(other, claim)))
        .collect(Collectors.toList());
  }

  private boolean precedesSigner(Member other, Member claim) {
    Member first = getFirstEntry(claim);
    return first.isDelegated()
        && !other.revoked()
        && !getFirstEntry(other).isDelegated()
        && getFirstEntry(other).version()
            < roster.getDelegations().getGrantEntry(first.delegationId()).getMember().version();
  }

  private boolean isConfirmedAfter(Member member, Member other) {
    int otherVersion = getFirstEntry(other).version();
    return roster.listEntries(member.index()).stream()
        .anyMatch(entry -> entry.isConfirmation() && entry.getMember().version() >= otherVersion);
  }

  private Member getFirstEntry(Member member) {
    return Objects.requireNonNull(roster.findMemberAt(member.index(), 0));
  }
}
