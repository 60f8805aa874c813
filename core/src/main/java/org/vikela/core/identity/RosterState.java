package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state at each index equal to the function of a log's entries, while the log grows. Most
 * indexes have one entry, which is their state; the others have a {@link MemberHistory}.
 */
final class RosterState {
  private static final int MAX_CACHED_HISTORIES = 1_024;
  private static final int NO_VERSION = 0;

  private final RosterLog log;
  private final @Nullable RosterState base;
  private final EntrySet entries;
  private final MemberTable members;
  private final Map<Integer, MemberHistory> cachedHistories = new ConcurrentHashMap<>();

  /** The indexes that {@link #members} does not count yet, and their former first versions. */
  private final Map<Integer, Integer> pendingIndexes = new LinkedHashMap<>();

  /** The indexes whose state differs from the base's because of another index's entry. */
  private final Set<Integer> overriddenIndexes = new HashSet<>();

  /** The indexes that may have a {@link RosterConflict}. */
  private final SortedSet<Integer> contestedIndexes;

  /** By index: the end of its handset at another index, between which a laptop has moved it. */
  private final Map<Integer, MemberHistory.LinkedEnd> linkedEnds;

  /** The ids with several indexes that have new entries. */
  private final Set<String> pendingIds = new TreeSet<>();

  private final Set<Long> signerIds;

  /** By position, less the base's count: what {@link Member#isWithdrawal} accepts. */
  private final BitSet withdrawals = new BitSet();

  private Delegations delegations;
  private int withdrawnHandsetCount;
  private volatile @Nullable ProgramSettings cachedSettings;
  private volatile @Nullable VillageIndexChanges cachedVillageIndexChanges;

  /** Extends {@code base}, which must not change any more. The caller adds the later entries. */
  RosterState(@Nullable RosterState base, RosterLog log, int capacity) {
    this.log = log;
    this.base = base;
    entries = new EntrySet(base == null ? null : base.entries, capacity);
    members = new MemberTable(base == null ? null : base.members, capacity);
    delegations = base == null ? Delegations.EMPTY : base.delegations;
    contestedIndexes = base == null ? new TreeSet<>() : new TreeSet<>(base.contestedIndexes);
    linkedEnds = base == null ? new HashMap<>() : new HashMap<>(base.linkedEnds);
    signerIds = base == null ? new HashSet<>() : new HashSet<>(base.signerIds);
    withdrawnHandsetCount = base == null ? 0 : base.withdrawnHandsetCount;
  }

  EntrySet getEntries() {
    return entries;
  }

  MemberTable getMembers() {
    return members;
  }

  Delegations getDelegations() {
    return delegations;
  }

  SortedSet<Integer> getContestedIndexes() {
    return contestedIndexes;
  }

  /** Returns how many handsets and laptops were withdrawn. More entries never lower it. */
  int getWithdrawalCount() {
    return withdrawnHandsetCount + delegations.getRevokedCount();
  }

  /** Returns the positions of the programme's entries that revoke or replace a handset. */
  IntStream listWithdrawalPositions() {
    int baseCount = base == null ? 0 : base.entries.getCount();
    IntStream own = withdrawals.stream().map(offset -> offset + baseCount);
    return base == null ? own : IntStream.concat(base.listWithdrawalPositions(), own);
  }

  /** Returns the position of the entry that is by itself the state of {@code index}, or -1. */
  int findSolePosition(int index) {
    int position =
        index == RosterEntry.SETTINGS_INDEX ? LongIntMap.ABSENT : entries.findOnlyPosition(index);
    return position != LongIntMap.ABSENT
            && (linkedEnds.isEmpty() || !linkedEnds.containsKey(index))
            && (signerIds.isEmpty() || isValidAlone(log.readMember(position)))
        ? position
        : LongIntMap.ABSENT;
  }

  @Nullable Member findMember(int index) {
    int position = findSolePosition(index);
    if (position != LongIntMap.ABSENT) {
      return log.readMember(position);
    }
    MemberHistory history = findHistory(index);
    return history == null ? null : history.getMember();
  }

  @Nullable MemberHistory findHistory(int index) {
    if (base != null && !entries.hasOwnEntry(index) && !overriddenIndexes.contains(index)) {
      return base.findHistory(index);
    }
    MemberHistory history = cachedHistories.get(index);
    if (history == null && index != RosterEntry.SETTINGS_INDEX) {
      history = MemberHistory.resolve(readEntries(index), delegations, linkedEnds.get(index));
      if (history != null) {
        if (cachedHistories.size() >= MAX_CACHED_HISTORIES) {
          cachedHistories.clear();
        }
        cachedHistories.put(index, history);
      }
    }
    return history;
  }

  /** Returns the entries of settings, cuts and delegations. */
  EntryGraph readProgramGraph() {
    List<RosterEntry> found = readEntries(RosterEntry.SETTINGS_INDEX);
    found.removeIf(entry -> entry.isPadding() || entry.getMember().isDelegated());
    return new EntryGraph(found);
  }

  ProgramSettings getSettings() {
    if (base != null && !entries.hasOwnEntry(RosterEntry.SETTINGS_INDEX)) {
      return base.getSettings();
    }
    ProgramSettings settings = cachedSettings;
    if (settings == null) {
      EntryGraph graph = readProgramGraph();
      settings =
          graph.listEntries().isEmpty() ? ProgramSettings.DEFAULT : ProgramSettings.merge(graph);
      cachedSettings = settings;
    }
    return settings;
  }

  VillageIndexChanges getVillageIndexChanges() {
    if (base != null && !entries.hasOwnEntry(RosterEntry.SETTINGS_INDEX)) {
      return base.getVillageIndexChanges();
    }
    VillageIndexChanges changes = cachedVillageIndexChanges;
    if (changes == null) {
      changes = new VillageIndexChanges(readProgramGraph());
      cachedVillageIndexChanges = changes;
    }
    return changes;
  }

  /** Adds the log's entry at the next position. No query is valid until {@link #applyEntries}. */
  void addEntry(Member member, long id) {
    int position = entries.getCount();
    boolean isNewIndex = entries.findLatestPosition(member.index()) == LongIntMap.ABSENT;
    if (member.index() == RosterEntry.SETTINGS_INDEX) {
      cachedSettings = null;
      cachedVillageIndexChanges = null;
      updateDelegations(log.readEntry(position));
    } else if (isNewIndex && isValidAlone(member)) {
      members.addIndex(member.index(), member.version());
      addId(member.enrolment().deviceId(), member.index());
      members.addState(member);
      withdrawnHandsetCount += countWithdrawnHandsets(member);
    } else {
      markPending(member.index());
    }
    if (member.isDelegated()) {
      signerIds.add(member.delegationId());
    } else if (member.isWithdrawal()) {
      withdrawals.set(position - (base == null ? 0 : base.entries.getCount()));
    }
    entries.addEntry(member, id);
  }

  /** Returns the indexes whose state was computed again. */
  List<Integer> applyEntries() {
    Set<Integer> indexes = new LinkedHashSet<>();
    applyPendingIndexes(indexes);
    pendingIds.forEach(this::linkEnds);
    applyPendingIndexes(indexes);
    pendingIds.clear();
    return new ArrayList<>(indexes);
  }

  private void applyPendingIndexes(Set<Integer> appliedIndexes) {
    appliedIndexes.addAll(pendingIndexes.keySet());
    pendingIndexes.forEach(this::applyIndex);
    pendingIndexes.clear();
  }

  private void addId(String deviceId, int index) {
    if (members.addId(deviceId, index)) {
      pendingIds.add(deviceId);
    }
  }

  /** A laptop can withdraw a handset at one of its indexes without knowing of the other. */
  private void linkEnds(String deviceId) {
    Map<Integer, MemberHistory> histories = new TreeMap<>();
    for (int index : members.listIndexes(deviceId)) {
      histories.put(index, Objects.requireNonNull(findHistory(index)));
    }
    histories.forEach(
        (index, history) -> {
          if (history.getMember().enrolment().deviceId().equals(deviceId)) {
            MemberHistory.LinkedEnd end =
                histories.values().stream()
                    .filter(other -> other.getMember().index() != index && !history.isSuspended())
                    .map(other -> other.findEnd(deviceId, history.getKeyEntry().getKeys()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (end != null || linkedEnds.containsKey(index)) {
              markPending(index);
              overriddenIndexes.add(index);
              linkedEnds.compute(index, (key, former) -> end);
            }
          }
        });
  }

  private void applyIndex(int index, int formerFirstVersion) {
    cachedHistories.remove(index);
    MemberHistory history = findHistory(index);
    if (history == null) {
      return;
    }
    int firstVersion = getFirstVersion(history);
    if (formerFirstVersion == NO_VERSION) {
      members.addIndex(index, firstVersion);
    } else if (formerFirstVersion != firstVersion) {
      members.moveIndex(index, firstVersion);
    }
    addId(history.getMember().enrolment().deviceId(), index);
    for (RosterEntry claim : history.listOtherClaims()) {
      addId(claim.getMember().enrolment().deviceId(), index);
    }
    members.addState(history.getMember());
    withdrawnHandsetCount += history.countWithdrawnHandsets();
    if (!history.listOtherClaims().isEmpty()
        || !history.listCutEntries().isEmpty()
        || (history.getMember().generation() > 0 && !history.listUnseenEntries().isEmpty())) {
      contestedIndexes.add(index);
    }
  }

  /** Takes the present state of {@code index} out of the counts. */
  private void markPending(int index) {
    if (pendingIndexes.containsKey(index)) {
      return;
    }
    int position = findSolePosition(index);
    MemberHistory history = position == LongIntMap.ABSENT ? findHistory(index) : null;
    int firstVersion = NO_VERSION;
    if (history != null) {
      members.removeState(history.getMember());
      withdrawnHandsetCount -= history.countWithdrawnHandsets();
      firstVersion = getFirstVersion(history);
    } else if (position != LongIntMap.ABSENT) {
      Member member = log.readMember(position);
      members.removeState(member);
      withdrawnHandsetCount -= countWithdrawnHandsets(member);
      firstVersion = member.version();
    }
    pendingIndexes.put(index, firstVersion);
  }

  /** Reads the whole log if {@code entry} concerns a key that has signed. */
  private void updateDelegations(RosterEntry entry) {
    Delegations updated = delegations.withEntry(entry);
    Delegation grant = entry.findDelegation();
    DelegationCut cut = entry.findDelegationCut();
    long signerId = grant != null ? grant.id() : cut != null ? cut.delegationId() : 0;
    if (signerIds.contains(signerId)) {
      for (int position = 0; position < entries.getCount(); position++) {
        Member member = log.readMember(position);
        if (member.delegationId() == signerId) {
          markPending(member.index());
          overriddenIndexes.add(member.index());
        }
      }
    }
    delegations = updated;
  }

  private boolean isValidAlone(Member member) {
    return !member.isDelegated()
        || (delegations.isAnchor(member) && !delegations.isRevoked(member.delegationId()));
  }

  private List<RosterEntry> readEntries(int index) {
    List<RosterEntry> found = new ArrayList<>();
    for (int position : entries.listPositionsAt(index)) {
      found.add(log.readEntry(position));
    }
    return found;
  }

  private static int getFirstVersion(MemberHistory history) {
    return history.getGraph().listEntries().get(0).getMember().version();
  }

  /** Equals {@link MemberHistory#countWithdrawnHandsets} for an index with one entry. */
  private static int countWithdrawnHandsets(Member member) {
    return member.isFacility() ? 0 : member.generation() + (member.revoked() ? 1 : 0);
  }
}
