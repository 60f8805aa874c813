package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Villages.Village;

/**
 * What the entries at one index state together about a device or a facility. Immutable.
 *
 * <p>It depends only on the set of entries, with one exception. An index that two laptops gave to
 * two ids is suspended for both, and keeps the id that this log had first, which is the one that
 * its holder's stored notes mean.
 */
final class MemberHistory {
  /** The greatest is a device's current handset, at the latest entry that has its keys. */
  private static final Comparator<RosterEntry> HANDSET_ORDER =
      Comparator.<RosterEntry>comparingInt(entry -> entry.getMember().generation())
          .thenComparingLong(RosterEntry::getHandsetVersion)
          .thenComparingLong(entry -> entry.getKeys().getId())
          .thenComparing(RosterEntry.ORDER);

  /** The greatest has the key for new notes to a facility. */
  private static final Comparator<RosterEntry> FACILITY_KEY_ORDER =
      Comparator.<RosterEntry>comparingInt(entry -> getFacility(entry).keyGeneration())
          .thenComparing(RosterEntry.ORDER);

  /** The {@code entry} that has ended a moved handset at its other index. */
  record LinkedEnd(RosterEntry entry, Standing standing) {}

  private final EntryGraph graph;
  private final List<RosterEntry> otherClaims;
  private final List<RosterEntry> cutEntries;

  /** Whether every entry is cut. The graph then has those, which name the sender of old notes. */
  private final boolean isVoid;

  private final @Nullable LinkedEnd linkedEnd;
  private final HandsetEnds ends;
  private final RosterEntry keyEntry;
  private final Member member;

  private MemberHistory(
      List<RosterEntry> validEntries,
      List<RosterEntry> cutEntries,
      @Nullable LinkedEnd linkedEnd,
      Predicate<RosterEntry> lapsedFilter) {
    this.linkedEnd = linkedEnd;
    this.cutEntries = cutEntries;
    isVoid = validEntries.isEmpty();
    List<RosterEntry> entries = isVoid ? cutEntries : validEntries;
    Predicate<RosterEntry> isFirstClaim = entry -> isSameClaim(entry, entries.get(0));
    graph =
        new EntryGraph(
            entries.stream().filter(isFirstClaim).collect(Collectors.toList()),
            isVoid ? List.of() : cutEntries);
    ends = new HandsetEnds(graph.listEntries(), lapsedFilter);
    otherClaims = validEntries.stream().filter(isFirstClaim.negate()).collect(Collectors.toList());
    keyEntry =
        entries.get(0).getMember().isFacility()
            ? Collections.max(graph.listHeads(), FACILITY_KEY_ORDER)
            : Collections.max(graph.listEntries(), HANDSET_ORDER);
    member = mergeEntries();
  }

  /**
   * Returns null if no signer had the right to sign one of {@code entries}, which are in log order.
   */
  static @Nullable MemberHistory resolve(
      List<RosterEntry> entries, Delegations delegations, @Nullable LinkedEnd linkedEnd) {
    List<RosterEntry> validEntries = new ArrayList<>();
    List<RosterEntry> cutEntries = new ArrayList<>();
    List<Member> anchors = new ArrayList<>();
    List<Member> uncutAnchors = new ArrayList<>();
    for (RosterEntry entry : entries) {
      if (delegations.isAnchor(entry.getMember())) {
        anchors.add(entry.getMember());
        if (!delegations.isCut(entry.getMember(), entry.getId())) {
          uncutAnchors.add(entry.getMember());
        }
      }
    }
    for (RosterEntry entry : entries) {
      Supplier<List<Member>> unknown = () -> listUnknownMembers(entries, entry);
      if (!delegations.isCut(entry.getMember(), entry.getId())
          && delegations.isAuthorized(entry.getMember(), uncutAnchors, unknown)) {
        validEntries.add(entry);
      } else if (delegations.isAuthorized(entry.getMember(), anchors, unknown)) {
        cutEntries.add(entry);
      }
    }
    Predicate<RosterEntry> lapsedFilter =
        revocation ->
            revocation.findVoidEnrolmentId() != null
                && entries.stream()
                    .filter(
                        entry -> Objects.equals(entry.getId(), revocation.findVoidEnrolmentId()))
                    .anyMatch(delegations::isKeptLater);
    return validEntries.isEmpty() && cutEntries.isEmpty()
        ? null
        : new MemberHistory(validEntries, cutEntries, linkedEnd, lapsedFilter);
  }

  private static List<Member> listUnknownMembers(List<RosterEntry> entries, RosterEntry signed) {
    return new EntryGraph(entries)
        .listEntriesUnknownTo(entry -> entry.getId() == signed.getId()).stream()
            .map(RosterEntry::getMember)
            .collect(Collectors.toList());
  }

  /** Returns the state in force. Its version is the highest of the entries. */
  Member getMember() {
    return member;
  }

  EntryGraph getGraph() {
    return graph;
  }

  HandsetEnds getEnds() {
    return ends;
  }

  /** Returns the latest entry with the current keys of the handset or the facility. */
  RosterEntry getKeyEntry() {
    return keyEntry;
  }

  /** Returns the entries that give this index to another id. */
  List<RosterEntry> listOtherClaims() {
    return otherClaims;
  }

  /** Returns the history of each id by itself, or none unless the index has several ids. */
  List<MemberHistory> splitClaims() {
    if (otherClaims.isEmpty()) {
      return List.of();
    }
    List<RosterEntry> remaining = new ArrayList<>(graph.listEntries());
    remaining.addAll(otherClaims);
    remaining.sort(RosterEntry.ORDER);
    List<MemberHistory> claims = new ArrayList<>();
    while (!remaining.isEmpty()) {
      RosterEntry first = remaining.get(0);
      Predicate<RosterEntry> isOwn = entry -> isSameClaim(entry, first);
      claims.add(
          new MemberHistory(
              remaining.stream().filter(isOwn).collect(Collectors.toList()),
              List.of(),
              null,
              ends.lapsedFilter()));
      remaining.removeIf(isOwn);
    }
    return List.copyOf(claims);
  }

  /** Returns the entries that are void because a delegation was revoked. */
  List<RosterEntry> listCutEntries() {
    return cutEntries;
  }

  /** Returns whether the index is out of use for good, whatever a later entry states. */
  boolean isSuspended() {
    return isVoid || !otherClaims.isEmpty();
  }

  /** Returns the entry whose keys {@code stated}, a result of any query of the roster, means. */
  RosterEntry getKeyEntry(Member stated) {
    RosterEntry entry =
        stated.isFacility()
            ? findFacilityEntry(stated)
            : findHandsetEntry(stated.generation(), candidate -> true);
    return entry == null ? keyEntry : entry;
  }

  /**
   * Returns the latest entry that {@code filter} accepts of the handset with {@code generation}. Of
   * handsets that two laptops enrolled with one generation, that is the one at the higher version.
   */
  @Nullable RosterEntry findHandsetEntry(long generation, Predicate<Member> filter) {
    List<RosterEntry> entries = listHandsetEntries(generation);
    long keyId = entries.isEmpty() ? 0 : Collections.max(entries, HANDSET_ORDER).getKeys().getId();
    return entries.stream()
        .filter(entry -> entry.getKeys().getId() == keyId && filter.test(entry.getMember()))
        .max(RosterEntry.ORDER)
        .orElse(null);
  }

  /** Returns the valid entries of the handsets with {@code generation}, or else the void ones. */
  List<RosterEntry> listHandsetEntries(long generation) {
    List<RosterEntry> entries = listGeneration(graph.listEntries(), generation);
    return entries.isEmpty() ? listGeneration(cutEntries, generation) : entries;
  }

  /** Returns whether the device is withdrawn by entries that did not know one of its handsets. */
  boolean hasUnknownWithdrawnHandset() {
    Predicate<RosterEntry> isWithdrawal = entry -> entry.getMember().isDeviceRevocation();
    if (!member.isDeviceRevocation() || isSuspended()) {
      return false;
    }
    List<RosterEntry> known = new ArrayList<>(graph.listEntries());
    List<RosterEntry> unknown = graph.listEntriesUnknownTo(isWithdrawal);
    unknown.removeIf(isWithdrawal);
    known.removeAll(unknown);
    Set<Long> knownKeyIds =
        known.stream().map(entry -> entry.getKeys().getId()).collect(Collectors.toSet());
    return !known.isEmpty()
        && unknown.stream().anyMatch(entry -> !knownKeyIds.contains(entry.getKeys().getId()));
  }

  /** Returns whether a withdrawal settles a conflict even if the device is withdrawn already. */
  boolean needsWithdrawal() {
    return !otherClaims.isEmpty() || hasUnknownWithdrawnHandset();
  }

  /** Returns the entries of every handset and id, void ones included. */
  List<RosterEntry> listAllEntries() {
    List<RosterEntry> entries = new ArrayList<>(isVoid ? List.of() : graph.listEntries());
    entries.addAll(otherClaims);
    entries.addAll(cutEntries);
    return entries;
  }

  /** Returns whether another laptop enrolled a second handset with the current generation. */
  boolean hasConcurrentHandset() {
    return listGeneration(graph.listEntries(), member.generation()).stream()
        .anyMatch(entry -> entry.getKeys().getId() != keyEntry.getKeys().getId());
  }

  Standing getStanding(long generation) {
    return getStanding(generation, ends);
  }

  /**
   * Returns the standing that no cut can undo without also voiding what the key with {@code
   * delegationId} signs next.
   */
  Standing getUnconditionalStanding(long generation, long delegationId) {
    Predicate<RosterEntry> isConditional =
        entry ->
            entry.findVoidEnrolmentId() != null
                || (entry.getMember().isDelegated()
                    && entry.getMember().delegationId() != delegationId);
    return getStanding(generation, new HandsetEnds(graph.listEntries(), isConditional));
  }

  private Standing getStanding(long generation, HandsetEnds stated) {
    Standing own = getOwnStanding(generation, stated);
    return linkedEnd == null
            || generation != keyEntry.getMember().generation()
            || own == Standing.REVOKED
        ? own
        : linkedEnd.standing();
  }

  /**
   * Returns how the entries of {@code deviceId} at this index end the handset with {@code keys}.
   */
  @Nullable LinkedEnd findEnd(String deviceId, PublicKeys keys) {
    List<RosterEntry> entries = new ArrayList<>(isVoid ? List.of() : graph.listEntries());
    entries.addAll(otherClaims);
    entries.removeIf(
        entry ->
            entry.getMember().isFacility() || !getEnrolment(entry).deviceId().equals(deviceId));
    for (RosterEntry handset : entries) {
      if (handset.getKeys().getId() == keys.getId()) {
        MemberHistory claim = new MemberHistory(entries, List.of(), null, ends.lapsedFilter());
        RosterEntry end = claim.findWithdrawal(handset);
        boolean revoked = claim.getStanding(handset.getMember().generation()) == Standing.REVOKED;
        return end == null
            ? null
            : new LinkedEnd(end, revoked ? Standing.REVOKED : Standing.RETIRED);
      }
    }
    return null;
  }

  private Standing getOwnStanding(long generation, HandsetEnds stated) {
    if (findHandsetEntry(generation, entry -> true) == null) {
      return Standing.UNVERIFIED;
    } else if (isVoid
        || listGeneration(graph.listEntries(), generation).isEmpty()
        || stated.findRevocation(generation) != null) {
      return Standing.REVOKED;
    } else if (stated.findRetirement(generation) != null || !otherClaims.isEmpty()) {
      return Standing.RETIRED;
    } else if (generation < keyEntry.getMember().generation()) {
      return Standing.REPLACED;
    }
    return stated.hasRepeatedEnd(generation) ? Standing.RETIRED : Standing.ENROLLED;
  }

  /** Returns the valid entry that best proves the end of the handset of {@code handsetEntry}. */
  @Nullable RosterEntry findWithdrawal(RosterEntry handsetEntry) {
    int generation = handsetEntry.getMember().generation();
    RosterEntry revocation = ends.findRevocation(generation);
    RosterEntry retirement = ends.findRetirement(generation);
    if (!otherClaims.isEmpty()) {
      return isSameClaim(handsetEntry, keyEntry) ? otherClaims.get(0) : keyEntry;
    } else if (revocation != null || retirement != null) {
      return revocation != null ? revocation : retirement;
    } else if (linkedEnd != null && handsetEntry.getKeys().getId() == keyEntry.getKeys().getId()) {
      return linkedEnd.entry();
    }
    return member.revoked() || handsetEntry.getKeys().getId() != keyEntry.getKeys().getId()
        ? keyEntry
        : null;
  }

  /** Returns how many handsets were withdrawn. More entries never lower it. */
  int countWithdrawnHandsets() {
    long keyCount =
        listAllEntries().stream()
            .filter(entry -> !entry.getMember().isFacility())
            .map(entry -> entry.getKeys().getId())
            .distinct()
            .count();
    return member.isFacility()
        ? (int) keyCount
        : (int) Math.max(keyCount, member.generation() + 1)
            - (member.revoked() ? 0 : 1)
            + ends.countLapsedRevocations();
  }

  /**
   * Returns the entries about other handsets that were unknown both when the current one was
   * enrolled, and whenever it was confirmed.
   */
  List<RosterEntry> listUnseenEntries() {
    Predicate<RosterEntry> isCurrent =
        entry -> entry.getKeys().getId() == keyEntry.getKeys().getId();
    RosterEntry enrolment =
        graph.listEntries().stream().filter(isCurrent).findFirst().orElse(keyEntry);
    List<RosterEntry> unseen =
        graph.listEntriesUnknownTo(
            entry ->
                isCurrent.test(entry)
                    && (entry.isConfirmation() || entry.getId() == enrolment.getId()));
    unseen.removeIf(isCurrent);
    return unseen;
  }

  private @Nullable RosterEntry findFacilityEntry(Member stated) {
    return stated.equals(member)
        ? keyEntry
        : graph.listEntries().stream()
            .filter(entry -> entry.getMember().equals(stated))
            .findFirst()
            .orElse(null);
  }

  private Member mergeEntries() {
    Member keyed = keyEntry.getMember();
    Member latest = graph.listHeads().get(0).getMember();
    Village village = mergeVillage();
    Enrolment enrolment =
        new Enrolment(
            keyed.enrolment().deviceId(),
            graph.getValue(entry -> getEnrolment(entry).name()),
            village.name(),
            graph.isSet(entry -> getEnrolment(entry).publisher())
                && findHandsetEntry(keyed.generation(), entry -> entry.enrolment().publisher())
                    != null,
            graph.getValue(entry -> getEnrolment(entry).district()));
    boolean revoked =
        isSuspended()
            || (keyed.isFacility()
                ? graph.listEntries().stream().anyMatch(entry -> entry.getMember().revoked())
                : getStanding(keyed.generation()) != Standing.ENROLLED);
    return new Member(
        latest.version(),
        keyed.index(),
        village.index(),
        keyed.generation(),
        revoked,
        enrolment,
        keyed.isFacility() ? mergeFacility(revoked) : null,
        latest.delegationId());
  }

  /** A renaming keeps the village's index, and so does not compete with a move. */
  private Village mergeVillage() {
    int index = graph.getValue(entry -> entry.getMember().villageIndex());
    Function<RosterEntry, Village> field = entry -> Village.of(entry.getMember());
    return Stream.concat(
            graph.listValues(field, field.apply(graph.listEntries().get(0))).stream(),
            graph.listLatest(entry -> entry.getMember().villageIndex() == index).stream()
                .map(field))
        .filter(village -> village.index() == index)
        .findFirst()
        .get();
  }

  /** Of a concurrent addition and removal, the removal wins. */
  private Facility mergeFacility(boolean revoked) {
    int keyGeneration = getFacility(keyEntry).keyGeneration();
    if (revoked) {
      return new Facility(keyGeneration, List.of(), List.of(), List.of());
    } else if (graph.listHeads().size() == 1) {
      return getFacility(keyEntry);
    }
    SortedSet<Integer> assigned = mergeIndexes(Facility::listAssignedIndexes);
    SortedSet<Integer> suspended = new TreeSet<>(assigned);
    suspended.removeIf(
        index ->
            graph
                .listValues(entry -> getFacility(entry).suspendedIndexes().contains(index), false)
                .stream()
                .noneMatch(isSuspended -> isSuspended));
    assigned.removeAll(suspended);
    return new Facility(
        keyGeneration,
        List.copyOf(assigned),
        List.copyOf(suspended),
        List.copyOf(mergeIndexes(facility -> new TreeSet<>(facility.aliasIndexes()))));
  }

  private SortedSet<Integer> mergeIndexes(Function<Facility, Set<Integer>> list) {
    SortedSet<Integer> indexes = new TreeSet<>();
    graph.listHeads().forEach(head -> indexes.addAll(list.apply(getFacility(head))));
    indexes.removeIf(
        index -> !graph.isSet(entry -> list.apply(getFacility(entry)).contains(index)));
    return indexes;
  }

  private static List<RosterEntry> listGeneration(List<RosterEntry> entries, long generation) {
    return entries.stream()
        .filter(entry -> entry.getMember().generation() == generation)
        .collect(Collectors.toList());
  }

  private static boolean isSameClaim(RosterEntry first, RosterEntry second) {
    return getEnrolment(first).deviceId().equals(getEnrolment(second).deviceId())
        && first.getMember().isFacility() == second.getMember().isFacility();
  }

  private static Enrolment getEnrolment(RosterEntry entry) {
    return entry.getMember().enrolment();
  }

  static Facility getFacility(RosterEntry entry) {
    return Objects.requireNonNull(entry.getMember().facility());
  }
}
