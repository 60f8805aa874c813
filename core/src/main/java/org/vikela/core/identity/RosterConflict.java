package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Something that laptops which worked apart have left for a coordinator to resolve. */
public record RosterConflict(Kind kind, String deviceId) {
  /** The kinds, the most harmful first. */
  public enum Kind {
    /** The id got the index of another, so its handset has stopped until a laptop moves it. */
    SHARED_INDEX,
    /**
     * The id is in force twice with different names or locations, so new notes to it are refused.
     */
    AMBIGUOUS_ID,
    /** The id is in force twice, and only its latest enrolment gets new notes. */
    DUPLICATE_ID,
    /** Another id in force differs from this one only in case. */
    SIMILAR_ID,
    /** Laptops created the facility with no member in common, and it has the members of all. */
    MERGED_FACILITY,
    /** One laptop withdrew the id's handset while another gave it a new one, which works. */
    CONCURRENT_WITHDRAWAL,
    /** Two laptops each gave the id a new handset, and only one of those works. */
    CONCURRENT_REPLACEMENT,
    /** One laptop gave the id a new handset, which another's withdrawal of its own has stopped. */
    WITHDRAWN_REPLACEMENT,
    /** A laptop withdrew the id's handset, and was then revoked with a cut that omits that. */
    VOID_WITHDRAWAL,
    /**
     * A laptop removed a member of the facility, and was then revoked with a cut that omits that.
     */
    VOID_REMOVAL,
    /** The holders of the facility's key differ from its members. */
    FACILITY_KEY,
    /** The facility has no working member, as when two laptops each remove one of two. */
    EMPTY_FACILITY
  }

  static List<RosterConflict> listConflicts(Roster roster) {
    List<RosterConflict> conflicts = new ArrayList<>();
    RosterState state = roster.getState();
    IdClaims claims = new IdClaims(roster);
    SortedSet<String> stoppedIds = new TreeSet<>();
    for (int index : state.getContestedIndexes()) {
      MemberHistory history = roster.getHistory(index);
      for (MemberHistory claim : history.splitClaims()) {
        String id = claim.getMember().enrolment().deviceId();
        if (isStopped(roster, claim)) {
          stoppedIds.add(id);
        }
      }
      Kind kind = findHandsetConflict(roster, history);
      if (kind != null) {
        conflicts.add(new RosterConflict(kind, history.getMember().enrolment().deviceId()));
      }
    }
    stoppedIds.forEach(id -> conflicts.add(new RosterConflict(Kind.SHARED_INDEX, id)));
    SortedSet<String> sharedIds = new TreeSet<>();
    for (int index : state.getMembers().listSharedIndexes()) {
      sharedIds.add(Objects.requireNonNull(roster.findMember(index)).enrolment().deviceId());
    }
    for (String id : sharedIds) {
      if (claims.listClaims(id).stream().filter(claim -> !claim.revoked()).count() > 1) {
        conflicts.add(
            new RosterConflict(claims.isAmbiguous(id) ? Kind.AMBIGUOUS_ID : Kind.DUPLICATE_ID, id));
      }
      if (claims.hasUnconfirmedVariant(id)) {
        conflicts.add(new RosterConflict(Kind.SIMILAR_ID, id));
      }
    }
    for (int index : state.getMembers().listFacilityIndexes()) {
      Member facility = Objects.requireNonNull(roster.findFacility(index));
      if (!facility.revoked() && !new FacilityDraft(roster, facility).isKeyCurrent()) {
        conflicts.add(new RosterConflict(Kind.FACILITY_KEY, facility.enrolment().deviceId()));
      }
      if (!facility.revoked() && hasUnconfirmedOrigins(roster.getHistory(index).getGraph())) {
        conflicts.add(new RosterConflict(Kind.MERGED_FACILITY, facility.enrolment().deviceId()));
      }
      if (!facility.revoked() && !hasWorkingMember(roster, facility)) {
        conflicts.add(new RosterConflict(Kind.EMPTY_FACILITY, facility.enrolment().deviceId()));
      }
    }
    conflicts.sort(Comparator.comparing(RosterConflict::kind));
    return Collections.unmodifiableList(conflicts);
  }

  /** Returns whether an unconfirmed creation of a facility shares no member with another. */
  private static boolean hasUnconfirmedOrigins(EntryGraph graph) {
    List<RosterEntry> origins = new ArrayList<>(graph.listEntries());
    origins.removeIf(entry -> !List.of().equals(entry.findParentIds()));
    if (origins.size() <= 1) {
      return false;
    }
    List<RosterEntry> unconfirmed = graph.listEntriesUnknownTo(RosterEntry::isConfirmation);
    unconfirmed.retainAll(origins);
    return unconfirmed.stream()
        .anyMatch(first -> origins.stream().anyMatch(second -> hasOtherMembers(first, second)));
  }

  private static boolean hasOtherMembers(RosterEntry first, RosterEntry second) {
    return first.getId() != second.getId()
        && Collections.disjoint(
            MemberHistory.getFacility(first).listAssignedIndexes(),
            MemberHistory.getFacility(second).listAssignedIndexes());
  }

  private static boolean hasWorkingMember(Roster roster, Member facility) {
    return Objects.requireNonNull(facility.facility()).listAssignedIndexes().stream()
        .map(roster::findMember)
        .anyMatch(member -> member != null && member.isActiveDevice());
  }

  /** Returns whether {@code claim} of a shared index was not withdrawn, moved or enrolled again. */
  static boolean isStopped(Roster roster, MemberHistory claim) {
    Member member = claim.getMember();
    return !member.revoked()
        && roster.findMove(member.index(), claim.getKeyEntry().getKeys()) == null
        && new IdClaims(roster)
            .listClaims(member.enrolment().deviceId()).stream()
                .filter(other -> !roster.getHistory(other.index()).isSuspended())
                .allMatch(
                    other ->
                        other.revoked()
                            && roster.listEntries(other.index()).stream()
                                .allMatch(entry -> hasKeys(claim, entry.getKeys())));
  }

  private static boolean hasKeys(MemberHistory claim, PublicKeys keys) {
    return claim.getGraph().listEntries().stream()
        .anyMatch(entry -> entry.getKeys().getId() == keys.getId());
  }

  private static @Nullable Kind findHandsetConflict(Roster roster, MemberHistory history) {
    Member member = history.getMember();
    if (member.revoked()) {
      return history.hasUnknownWithdrawnHandset() ? Kind.WITHDRAWN_REPLACEMENT : null;
    } else if (member.isFacility() && hasVoidRemoval(roster, history)) {
      return Kind.VOID_REMOVAL;
    }
    List<RosterEntry> unseen = member.isFacility() ? List.of() : history.listUnseenEntries();
    if (unseen.stream().anyMatch(entry -> entry.getMember().revoked())) {
      return Kind.CONCURRENT_WITHDRAWAL;
    } else if (unseen.stream()
        .anyMatch(
            entry ->
                entry.getHandsetVersion() == entry.getMember().version()
                    || entry.getMember().generation() == member.generation())) {
      return Kind.CONCURRENT_REPLACEMENT;
    }
    return history.listCutEntries().stream()
            .map(RosterEntry::getMember)
            .anyMatch(
                cut ->
                    cut.withdrawsHandset(member)
                        && cut.generation() >= member.generation()
                        && !isConfirmedAfter(roster, history, cut))
        ? Kind.VOID_WITHDRAWAL
        : null;
  }

  private static boolean hasVoidRemoval(Roster roster, MemberHistory history) {
    List<RosterEntry> entries = history.listAllEntries();
    entries.removeIf(entry -> !entry.getMember().isFacility());
    EntryGraph graph = new EntryGraph(entries);
    for (int index : Objects.requireNonNull(history.getMember().facility()).listAssignedIndexes()) {
      Predicate<RosterEntry> isListed =
          entry -> MemberHistory.getFacility(entry).listAssignedIndexes().contains(index);
      if (graph.listLatestChanges(isListed, history.listCutEntries()::contains).stream()
          .anyMatch(
              cut ->
                  !isListed.test(cut)
                      && !cut.getMember().revoked()
                      && !isConfirmedAfter(roster, history, cut.getMember()))) {
        return true;
      }
    }
    return false;
  }

  /** Only a confirmation that follows the laptop's revocation shows that its signer has decided. */
  private static boolean isConfirmedAfter(Roster roster, MemberHistory history, Member cut) {
    int revocationVersion =
        roster.getDelegations().listCutEntries(cut.delegationId()).stream()
            .mapToInt(entry -> entry.getMember().version())
            .min()
            .orElse(0);
    return history.getGraph().listEntries().stream()
        .filter(RosterEntry::isConfirmation)
        .anyMatch(
            entry -> entry.getMember().version() > Math.max(revocationVersion, cut.version()));
  }
}
