package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The delegated keys of a roster, and which of their entries are valid. Immutable. */
public final class Delegations {
  static final Delegations EMPTY = new Delegations(List.of());

  private record Grant(Delegation delegation, RosterEntry entry) {}

  /** {@code keptIds} is sorted, and includes {@code laterKeptIds}, which no entry can void. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Revocation(List<RosterEntry> entries, long[] keptIds, Set<Long> laterKeptIds) {}

  private final List<RosterEntry> entries;
  private final Map<Long, Grant> grants = new HashMap<>();
  private final Map<Long, Revocation> revocations = new HashMap<>();

  private Delegations(List<RosterEntry> entries) {
    this.entries = entries;
    Map<Long, List<RosterEntry>> cutEntries = new HashMap<>();
    for (RosterEntry entry : entries) {
      Delegation delegation = entry.findDelegation();
      if (delegation != null) {
        grants.putIfAbsent(delegation.id(), new Grant(delegation, entry));
      } else {
        cutEntries
            .computeIfAbsent(getCut(entry).delegationId(), id -> new ArrayList<>())
            .add(entry);
      }
    }
    cutEntries.forEach(this::addRevocation);
  }

  /** Returns this instance unless {@code entry} grants or cuts a delegation. */
  Delegations withEntry(RosterEntry entry) {
    if (entry.getMember().isDelegated()
        || (entry.findDelegation() == null && entry.findDelegationCut() == null)) {
      return this;
    }
    List<RosterEntry> extended = new ArrayList<>(entries);
    extended.add(entry);
    extended.sort(RosterEntry.ORDER);
    return new Delegations(extended);
  }

  /** Returns every delegation, revoked ones included, the earliest first. */
  public List<Delegation> listDelegations() {
    return grants.values().stream()
        .sorted(Comparator.comparing(Grant::entry, RosterEntry.ORDER))
        .map(Grant::delegation)
        .collect(Collectors.toList());
  }

  public @Nullable Delegation findDelegation(long id) {
    Grant grant = grants.get(id);
    return grant == null ? null : grant.delegation();
  }

  /** Returns the delegation of {@code keys}, which may be revoked. */
  public @Nullable Delegation findDelegation(PublicKeys keys) {
    Delegation delegation = findDelegation(keys.getId());
    return delegation != null && Arrays.equals(delegation.keys().signingKey(), keys.signingKey())
        ? delegation
        : null;
  }

  public boolean isRevoked(long id) {
    return revocations.containsKey(id);
  }

  int getRevokedCount() {
    return revocations.size();
  }

  RosterEntry getGrantEntry(long id) {
    return Objects.requireNonNull(grants.get(id)).entry();
  }

  /** Returns the entries that revoke a delegation, or none. */
  List<RosterEntry> listCutEntries(long id) {
    Revocation revocation = revocations.get(id);
    return revocation == null ? List.of() : revocation.entries();
  }

  /** Returns whether the signer of {@code member} is revoked, and that entry is not kept. */
  boolean isCut(Member member, long entryId) {
    Revocation revocation = revocations.get(member.delegationId());
    return revocation != null && Arrays.binarySearch(revocation.keptIds(), entryId) < 0;
  }

  /** Returns whether a coordinator has kept {@code entry} after its signer's revocation. */
  boolean isKeptLater(RosterEntry entry) {
    Revocation revocation = revocations.get(entry.getMember().delegationId());
    return revocation != null && revocation.laterKeptIds().contains(entry.getId());
  }

  /** Returns whether the signer of {@code member} may create its index, and so needs no anchor. */
  boolean isAnchor(Member member) {
    Delegation delegation = findDelegation(member.delegationId());
    return !member.isDelegated()
        || (delegation != null
            && delegation.containsIndex(member.index())
            && isWithinRights(member, delegation, List.of()));
  }

  /**
   * Returns whether the signer of {@code member} had the right to sign it, given the {@link
   * #isAnchor anchors} at its index. One must put its id in the signer's district, and the signer
   * must not have known of a move out of it.
   *
   * @param unknownEntries supplies the entries at that index which the signer lacked
   */
  boolean isAuthorized(Member member, List<Member> anchors, Supplier<List<Member>> unknownEntries) {
    Delegation delegation = findDelegation(member.delegationId());
    if (delegation == null) {
      return !member.isDelegated();
    }
    List<Member> known = new ArrayList<>(anchors);
    if (!known.stream().allMatch(anchor -> isInDistrict(anchor, delegation))) {
      List<Member> unknown = unknownEntries.get();
      known.removeIf(anchor -> !isInDistrict(anchor, delegation) && unknown.contains(anchor));
    }
    Member latest =
        known.stream()
            .filter(anchor -> anchor.version() <= member.version())
            .filter(anchor -> anchor.enrolment().deviceId().equals(member.enrolment().deviceId()))
            .filter(anchor -> anchor.isFacility() == member.isFacility())
            .max(
                Comparator.comparing((Member anchor) -> !anchor.isDelegated())
                    .thenComparingInt(Member::version)
                    .thenComparing(anchor -> isInDistrict(anchor, delegation)))
            .orElse(null);
    return latest != null
        && isInDistrict(latest, delegation)
        && !isKnownPublisher(latest, member)
        && isWithinRights(member, delegation, anchors);
  }

  /**
   * Returns whether {@code latest} is a working publisher, and the signer of {@code member} knew
   * that. A revocation that is concurrent with the grant of that right stays valid.
   */
  private boolean isKnownPublisher(Member latest, Member member) {
    return latest.grantsPublishing(latest.generation())
        && (member.enrolment().publisher()
            || latest.version() < getGrantEntry(member.delegationId()).getMember().version());
  }

  /** Publishing and aliases reach beyond a district, so only the programme grants them. */
  private static boolean isWithinRights(Member member, Delegation signer, List<Member> anchors) {
    Set<Integer> aliasIndexes = new HashSet<>(listAliasIndexes(member));
    anchors.forEach(anchor -> listAliasIndexes(anchor).forEach(aliasIndexes::remove));
    return isInDistrict(member, signer)
        && (member.revoked() || !member.enrolment().publisher())
        && aliasIndexes.isEmpty();
  }

  private static List<Integer> listAliasIndexes(Member member) {
    return member.facility() == null ? List.of() : member.facility().aliasIndexes();
  }

  private static boolean isInDistrict(Member member, Delegation delegation) {
    return member.enrolment().district().equals(delegation.district());
  }

  private void addRevocation(long delegationId, List<RosterEntry> parts) {
    Map<Long, DelegationCut> cutsById = new HashMap<>();
    parts.forEach(part -> cutsById.put(part.getId(), getCut(part)));
    List<DelegationCut> complete = new ArrayList<>(cutsById.values());
    complete.removeIf(
        cut -> !cut.revokes() || !cutsById.keySet().containsAll(cut.earlierPartIds()));
    if (complete.isEmpty()) {
      return;
    }
    List<Set<Long>> firstKeptIds = new ArrayList<>();
    for (DelegationCut cut : complete) {
      if (cut.isFirst()) {
        Set<Long> ids = new HashSet<>(cut.keptIds());
        cut.earlierPartIds()
            .forEach(id -> ids.addAll(Objects.requireNonNull(cutsById.get(id)).keptIds()));
        firstKeptIds.add(ids);
      }
    }
    Set<Long> keptIds = new HashSet<>(firstKeptIds.isEmpty() ? Set.of() : firstKeptIds.get(0));
    firstKeptIds.forEach(keptIds::retainAll);
    Set<Long> laterKeptIds = new HashSet<>();
    cutsById.values().stream()
        .filter(cut -> !cut.isFirst())
        .forEach(cut -> laterKeptIds.addAll(cut.keptIds()));
    keptIds.addAll(laterKeptIds);
    revocations.put(
        delegationId,
        new Revocation(
            parts, keptIds.stream().mapToLong(id -> id).sorted().toArray(), laterKeptIds));
  }

  private static DelegationCut getCut(RosterEntry entry) {
    return Objects.requireNonNull(entry.findDelegationCut());
  }
}
