package org.vikela.core.identity;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;

/**
 * The devices, facilities and settings that a set of signed entries states, whichever laptops
 * signed them and in whichever order they arrived (journal/roster-graph.md). It holds under 100
 * bytes for each device, and reads entries from the {@link RosterLog} on demand.
 *
 * <p>The roster of a {@link Membership} grows as its device learns entries. Any other is immutable
 * and thread-safe, so a process shares one instance.
 */
public final class Roster {
  private final RosterLog log;
  private final RosterState state;
  private volatile @Nullable List<RosterConflict> cachedConflicts;

  /** Reads every entry of {@code log} once, and those of an index with several twice. */
  public Roster(RosterLog log) {
    this.log = log;
    state = new RosterState(null, log, log.getEntryCount());
    for (int position = 0; position < log.getEntryCount(); position++) {
      log.visitEntry(position, state::addEntry);
    }
    state.applyEntries();
    state.getEntries().sortEntries();
    state.getMembers().sortMembers();
  }

  /** Extends {@code base} without copying it. The caller adds the later entries of {@code log}. */
  Roster(Roster base, RosterLog log) {
    this.log = log;
    state = new RosterState(base.state, log, 0);
  }

  public RosterLog getLog() {
    return log;
  }

  public EntrySet getEntrySet() {
    return state.getEntries();
  }

  public PublicKeys getProgramKeys() {
    return log.getProgramKeys();
  }

  /** See {@link EntrySet#getVersion}. Rosters with equal versions can have different entries. */
  public int getVersion() {
    return state.getEntries().getVersion();
  }

  public Delegations getDelegations() {
    return state.getDelegations();
  }

  /**
   * Returns a view of every device and facility, even if revoked, in order of enrolment. An offset
   * in it is no index.
   */
  public List<Member> getMembers() {
    return new MemberList();
  }

  /** Returns the first enrolled member that {@code filter} accepts, the same for equal sets. */
  public @Nullable Member findFirstMember(Predicate<Member> filter) {
    List<Member> members = getMembers();
    int baseCount = state.getMembers().getBaseCount();
    List<Member> candidates = new ArrayList<>();
    members.subList(0, baseCount).stream().filter(filter).findFirst().ifPresent(candidates::add);
    members.subList(baseCount, members.size()).stream()
        .filter(filter)
        .findFirst()
        .ifPresent(candidates::add);
    return candidates.stream().min(new IdClaims(this)::compareEnrolment).orElse(null);
  }

  /** Returns the state of a device or facility, which may be revoked. */
  public @Nullable Member findMember(int index) {
    Member facility = findFacility(index);
    return facility != null ? facility : state.findMember(index);
  }

  /** If two laptops have enrolled {@code deviceId}, this returns the one that gets its notes. */
  public @Nullable Member findMember(String deviceId) {
    return new IdClaims(this).findMember(deviceId);
  }

  /** Returns the state at {@code index} if it is a facility's, which may be revoked. */
  public @Nullable Member findFacility(int index) {
    return state.getMembers().findFacility(index);
  }

  /** Returns every facility, even if revoked, by index. */
  public List<Member> listFacilities() {
    return state.getMembers().listFacilityIndexes().stream()
        .map(index -> Objects.requireNonNull(findFacility(index)))
        .collect(Collectors.toList());
  }

  /** Returns the facilities of which a device is a member, by index. */
  public List<Member> listFacilities(int deviceIndex) {
    return listFacilities(deviceIndex, Facility::memberIndexes);
  }

  /** Returns the facilities that have {@code deviceIndex} among their {@code indexes}. */
  List<Member> listFacilities(int deviceIndex, Function<Facility, Collection<Integer>> indexes) {
    List<Member> found = new ArrayList<>();
    for (int index : state.getMembers().listFacilityIndexes(deviceIndex)) {
      Member entry = Objects.requireNonNull(findFacility(index));
      if (indexes.apply(Objects.requireNonNull(entry.facility())).contains(deviceIndex)) {
        found.add(entry);
      }
    }
    return found;
  }

  public ProgramSettings getSettings() {
    return state.getSettings();
  }

  public VillageIndexChanges getVillageIndexChanges() {
    return state.getVillageIndexChanges();
  }

  /** Returns the hubs of the settings whose device is known and not revoked. */
  public List<Hub> listHubs() {
    List<Hub> hubs = new ArrayList<>();
    for (Hub hub : getSettings().hubs()) {
      Member device = findMember(hub.deviceIndex());
      if (device != null && device.isActiveDevice()) {
        hubs.add(hub);
      }
    }
    return hubs;
  }

  /** Returns what a coordinator must resolve. */
  public List<RosterConflict> listConflicts() {
    List<RosterConflict> conflicts = cachedConflicts;
    if (conflicts == null) {
      conflicts = RosterConflict.listConflicts(this);
      cachedConflicts = conflicts;
    }
    return conflicts;
  }

  /** Returns the valid entries of a device or facility, the highest version first. */
  public List<RosterEntry> listEntries(int index) {
    MemberHistory history = state.findHistory(index);
    List<RosterEntry> entries =
        new ArrayList<>(history == null ? List.of() : history.getGraph().listEntries());
    Collections.reverse(entries);
    return entries;
  }

  /**
   * Returns whether {@code deviceIndex} is a member in an entry of {@code facilityIndex} that no
   * entry up to {@code firstVersion} supersedes. That includes every laptop's concurrent entries.
   */
  public boolean wasMemberSince(int deviceIndex, int facilityIndex, int firstVersion) {
    return findFacility(facilityIndex) != null
        && getHistory(facilityIndex).getGraph().listEntriesSince(firstVersion).stream()
            .anyMatch(
                entry -> MemberHistory.getFacility(entry).memberIndexes().contains(deviceIndex));
  }

  /**
   * Returns whether {@code handset} had the facility's key {@code keyGeneration}, or a later one.
   */
  public boolean hadFacilityKeySince(Member handset, int facilityIndex, int keyGeneration) {
    return findFacility(facilityIndex) != null
        && getHistory(facilityIndex).getGraph().listEntriesSince(0).stream()
            .anyMatch(
                entry -> {
                  Facility facility = MemberHistory.getFacility(entry);
                  Member holder = findMemberAt(handset.index(), entry.getMember().version());
                  return facility.keyGeneration() >= keyGeneration
                      && facility.memberIndexes().contains(handset.index())
                      && (holder == null || holder.generation() <= handset.generation());
                });
  }

  /**
   * Returns the members of {@code facilityIndex} since {@code firstVersion}, as in {@link
   * #wasMemberSince}, that have left or had a handset withdrawn. A new key alone does not tell.
   */
  public Set<Integer> listLostMembers(int facilityIndex, int firstVersion) {
    Set<Integer> indexes = new TreeSet<>();
    List<RosterEntry> entries = getHistory(facilityIndex).getGraph().listEntriesSince(firstVersion);
    for (RosterEntry entry : entries) {
      for (int index : MemberHistory.getFacility(entry).memberIndexes()) {
        Member earlier = findMemberAt(index, entry.getMember().version());
        if (listRemovals(facilityIndex, index).stream()
                .anyMatch(removal -> removal.version() > entry.getMember().version())
            || !listFacilities(index).contains(findFacility(facilityIndex))
            || (earlier != null && getStanding(index, earlier.generation()) != Standing.ENROLLED)) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  /**
   * Returns the entries of a facility that end a membership of {@code deviceIndex}. A concurrent
   * entry that never knew of that membership ends none.
   */
  public List<Member> listRemovals(int facilityIndex, int deviceIndex) {
    return findFacility(facilityIndex) == null
        ? List.of()
        : getHistory(facilityIndex)
            .getGraph()
            .listClearingEntries(
                entry -> MemberHistory.getFacility(entry).memberIndexes().contains(deviceIndex))
            .stream()
            .map(RosterEntry::getMember)
            .collect(Collectors.toList());
  }

  /** Returns how many devices are in the village and not revoked. */
  public int getVillageSize(int villageIndex) {
    return state.getMembers().getVillageSize(villageIndex);
  }

  /** Returns how many devices are not revoked. */
  public int getActiveDeviceCount() {
    return state.getMembers().getActiveDeviceCount();
  }

  /** Returns what the entries state about one handset of a device. */
  public Standing getStanding(int index, long generation) {
    int position = state.findSolePosition(index);
    Member sole = position == LongIntMap.ABSENT ? null : log.readMember(position);
    if (sole != null && !sole.revoked()) {
      return sole.generation() == generation ? Standing.ENROLLED : Standing.UNVERIFIED;
    }
    MemberHistory history = state.findHistory(index);
    return history == null ? Standing.UNVERIFIED : history.getStanding(generation);
  }

  /**
   * Returns the latest entry of a device or facility up to {@code rosterVersion}, or else its
   * earliest. Equal sets of entries give equal results.
   */
  public @Nullable Member findMemberAt(int index, int rosterVersion) {
    int position = state.findSolePosition(index);
    if (position != LongIntMap.ABSENT) {
      return log.readMember(position);
    }
    Member found = null;
    for (RosterEntry entry : listEntries(index)) {
      found = entry.getMember();
      if (found.version() <= rosterVersion) {
        break;
      }
    }
    return found;
  }

  /** Returns the keys of {@code member}, which is the result of any query of this roster. */
  public PublicKeys getKeys(Member member) {
    int position = state.findSolePosition(member.index());
    return position != LongIntMap.ABSENT
        ? log.readKeys(position)
        : getHistory(member.index()).getKeyEntry(member).getKeys();
  }

  /** Returns the entry that states {@code member}, or else the latest with its keys. */
  public RosterEntry getSignedEntry(Member member) {
    MemberHistory history = getHistory(member.index());
    RosterEntry keyEntry = history.getKeyEntry(member);
    RosterEntry withdrawal = member.revoked() ? history.findWithdrawal(keyEntry) : null;
    RosterEntry exact = history.findHandsetEntry(member.generation(), member::equals);
    return withdrawal != null ? withdrawal : exact != null ? exact : keyEntry;
  }

  /**
   * Returns {@code entries}, and then those that a device needs to verify the delegated ones: their
   * delegations, and the other entries at their indexes.
   */
  public List<RosterEntry> addProofs(List<RosterEntry> entries) {
    List<RosterEntry> all = new ArrayList<>(entries);
    entries.stream()
        .filter(entry -> entry.getMember().isDelegated())
        .forEach(entry -> addMissing(all, listEntries(entry.getMember().index())));
    for (RosterEntry entry : new ArrayList<>(all)) {
      if (entry.getMember().isDelegated()) {
        addMissing(all, List.of(getDelegations().getGrantEntry(entry.getMember().delegationId())));
      }
    }
    return all;
  }

  /** Returns the entries that revoke or replace a handset, and that release 0.5.0 can verify. */
  public List<RosterEntry> listProgramWithdrawals() {
    return state.listWithdrawalPositions().mapToObj(log::readEntry).collect(Collectors.toList());
  }

  /** Returns the log's position of the entry with {@code id} at {@code index}, or -1. */
  public int findPosition(int index, long id) {
    for (int position : state.getEntries().listPositionsAt(index)) {
      if (state.getEntries().getId(position) == id) {
        return position;
      }
    }
    return LongIntMap.ABSENT;
  }

  public boolean containsEntry(RosterEntry entry) {
    for (int position : state.getEntries().listPositionsAt(entry.getMember().index())) {
      if (state.getEntries().getId(position) == entry.getId()
          || (log.readMember(position).equals(entry.getMember())
              && Arrays.equals(log.readEntry(position).getEncoded(), entry.getEncoded()))) {
        return true;
      }
    }
    return false;
  }

  void requireSameProgram(RosterLog other) {
    if (!Arrays.equals(other.getProgramKeys().signingKey(), getProgramKeys().signingKey())) {
      throw new RequestRejectedException(Reason.INVALID, "the roster belongs to another programme");
    }
  }

  /** Returns the keys that must have signed {@code entry}, or null for an unknown delegation. */
  @Nullable PublicKeys findSignerKeys(RosterEntry entry) {
    Member member = entry.getMember();
    Delegation delegation = getDelegations().findDelegation(member.delegationId());
    return !member.isDelegated() ? getProgramKeys() : delegation == null ? null : delegation.keys();
  }

  /** Returns the latest entry of one handset of a device that {@code filter} accepts. */
  @Nullable Member findHandset(int index, long generation, Predicate<Member> filter) {
    int position = state.findSolePosition(index);
    if (position != LongIntMap.ABSENT) {
      Member sole = log.readMember(position);
      return sole.generation() == generation && filter.test(sole) ? sole : null;
    }
    MemberHistory history = state.findHistory(index);
    RosterEntry entry = history == null ? null : history.findHandsetEntry(generation, filter);
    return entry == null ? null : entry.getMember();
  }

  /** Returns the entries that prove the end of each withdrawn handset at {@code index}. */
  public List<RosterEntry> listWithdrawalProofs(int index) {
    List<RosterEntry> proofs = new ArrayList<>();
    MemberHistory history = state.findHistory(index);
    if (history != null) {
      history.listAllEntries().forEach(entry -> addMissing(proofs, listWithdrawalProof(entry)));
    }
    return proofs;
  }

  /** Returns the entries that prove the end of the handset of {@code handsetEntry}, or none. */
  List<RosterEntry> listWithdrawalProof(RosterEntry handsetEntry) {
    Member handset = handsetEntry.getMember();
    MemberHistory history = getHistory(handset.index());
    boolean isCut =
        history.listCutEntries().stream().anyMatch(entry -> entry.getId() == handsetEntry.getId());
    RosterEntry withdrawal = history.findWithdrawal(handsetEntry);
    RosterEntry move = findMove(handset.index(), handsetEntry.getKeys());
    if (withdrawal == null) {
      return List.of();
    } else if (move != null) {
      return addProofs(List.of(withdrawal, move));
    }
    List<RosterEntry> cut = getDelegations().listCutEntries(handset.delegationId());
    return isCut && !cut.isEmpty() ? cut : addProofs(List.of(withdrawal));
  }

  /** Returns the latest entry at {@code index} with {@code agreementKey}, an enrolment if any. */
  @Nullable RosterEntry findEntryByKey(int index, byte[] agreementKey) {
    MemberHistory history = state.findHistory(index);
    List<RosterEntry> entries = listEntries(index);
    entries.addAll(history == null ? List.of() : history.listAllEntries());
    return entries.stream()
        .filter(entry -> Arrays.equals(entry.getKeys().agreementKey(), agreementKey))
        .min(Comparator.comparing(entry -> entry.getMember().revoked()))
        .orElse(null);
  }

  /** Returns whether a laptop has moved a handset away from {@code index}. */
  public boolean hasMove(int index) {
    return state.getContestedIndexes().contains(index)
        && getHistory(index).splitClaims().stream()
            .anyMatch(claim -> findMove(index, claim.getKeyEntry().getKeys()) != null);
  }

  /**
   * Returns the entry that gives the handset with {@code keys} another index than the shared one.
   */
  @Nullable RosterEntry findMove(int sharedIndex, PublicKeys keys) {
    RosterEntry own =
        state.getContestedIndexes().contains(sharedIndex)
                && !getHistory(sharedIndex).listOtherClaims().isEmpty()
            ? findEntryByKey(sharedIndex, keys.agreementKey())
            : null;
    return own == null
        ? null
        : state.getMembers().listIndexes(own.getMember().enrolment().deviceId()).stream()
            .flatMap(index -> getHistory(index).listAllEntries().stream())
            .filter(
                entry -> entry.isMoveFrom(sharedIndex) && entry.getKeys().getId() == keys.getId())
            .min(RosterEntry.ORDER)
            .orElse(null);
  }

  MemberHistory getHistory(int index) {
    return Objects.requireNonNull(state.findHistory(index), "the roster lacks that index");
  }

  RosterState getState() {
    return state;
  }

  boolean hasOneEntry(Member latest) {
    return !latest.revoked() && state.findSolePosition(latest.index()) != LongIntMap.ABSENT;
  }

  /** Returns the index of every known device. */
  IntStream listDeviceIndexes() {
    return IntStream.range(0, state.getMembers().getMemberCount())
        .map(state.getMembers()::getIndex)
        .filter(index -> findFacility(index) == null)
        .sorted();
  }

  /** Adds the log's last entry, and returns the other indexes whose state it may have changed. */
  List<Integer> addEntry(RosterEntry entry) {
    cachedConflicts = null;
    state.addEntry(entry.getMember(), entry.getId());
    List<Integer> indexes = state.applyEntries();
    indexes.remove((Integer) entry.getMember().index());
    return indexes;
  }

  private static void addMissing(List<RosterEntry> all, List<RosterEntry> entries) {
    for (RosterEntry entry : entries) {
      if (all.stream().noneMatch(listed -> listed.getId() == entry.getId())) {
        all.add(entry);
      }
    }
  }

  private final class MemberList extends AbstractList<Member> implements RandomAccess {
    @Override
    public Member get(int rank) {
      if (rank < 0 || rank >= size()) {
        throw new IndexOutOfBoundsException("offset " + rank + " of " + size() + " members");
      }
      return Objects.requireNonNull(findMember(state.getMembers().getIndex(rank)));
    }

    @Override
    public int size() {
      return state.getMembers().getMemberCount();
    }
  }
}
