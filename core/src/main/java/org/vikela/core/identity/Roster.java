package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;

/**
 * Finds devices and villages in a {@link RosterLog}. It holds under 100 bytes for each device, and
 * reads entries from the log on demand.
 *
 * <p>The roster of a {@link Membership} grows as its device learns entries. Any other is immutable
 * and thread-safe, so a process shares one instance.
 */
public final class Roster {
  /** No village has this index, because an index is below its version. */
  private static final int REVOKED_VILLAGE_INDEX = Member.MAX_VERSION;

  private final RosterLog log;
  private final @Nullable Roster base;
  private final Revocations revocations;
  private final LongIntMap latestVersions = new LongIntMap();

  /** Links the entries of each device, from the latest to the earliest. */
  private final LongIntMap previousVersions = new LongIntMap();

  private final LongIntMap indexesByIdHash = new LongIntMap();

  /** The village in which each device is counted. */
  private final LongIntMap villagesByDevice = new LongIntMap();

  private final LongIntMap villageSizes = new LongIntMap();

  /** The latest entry of each facility, which routing reads for every note. */
  private final List<Member> facilities = new ArrayList<>();

  private final LongIntMap facilityPositions = new LongIntMap();

  /** By device index: the facilities that have named it in any entry. */
  private final Map<Integer, Set<Integer>> facilityIndexes = new HashMap<>();

  private int memberCount;
  private int villageCount;

  /** Reads every entry of {@code log} once. */
  public Roster(RosterLog log) {
    this.log = log;
    base = null;
    revocations = new Revocations(log, null);
    for (int version = 1; version <= log.getVersion(); version++) {
      Member member = log.getMember(version);
      addMember(member);
      addToVillage(member);
      if (member.isWithdrawal()) {
        revocations.addLogEntry(member);
      }
    }
  }

  /** Extends {@code base} without copying it. The caller adds the later entries of {@code log}. */
  Roster(Roster base, RosterLog log) {
    this.log = log;
    this.base = base;
    revocations = new Revocations(log, base.revocations);
    memberCount = base.memberCount;
    villageCount = base.villageCount;
  }

  public RosterLog getLog() {
    return log;
  }

  public PublicKeys getProgramKeys() {
    return log.getProgramKeys();
  }

  /** Returns the highest version up to which the log has every entry. */
  public int getVersion() {
    return log.getVersion();
  }

  /**
   * Returns a view of the entry in force for each device and facility, by index, even if revoked.
   */
  public List<Member> getMembers() {
    return new MemberList();
  }

  /**
   * Returns the latest entry of a device, which may be a revocation. A handset that only another
   * branch has replaced counts as revoked, since this branch lacks its successor.
   */
  public @Nullable Member findMember(int index) {
    int version = findValue(roster -> roster.latestVersions, index);
    if (version == LongIntMap.ABSENT || index == RosterEntry.SETTINGS_INDEX) {
      return null;
    }
    Member facility = findFacility(index);
    if (facility != null) {
      return facility;
    }
    Member latest = log.getMember(version);
    return revocations.findForkedReplacement(latest) == null
        ? applyRevocation(latest)
        : markRevoked(latest);
  }

  public @Nullable Member findMember(String deviceId) {
    Member member = findMember(findValue(roster -> roster.indexesByIdHash, hashId(deviceId)));
    return member != null && member.enrolment().deviceId().equals(deviceId) ? member : null;
  }

  /** Returns the latest entry at {@code index} if it is a facility's, which may be revoked. */
  public @Nullable Member findFacility(int index) {
    int position = facilityPositions.get(index);
    if (position != LongIntMap.ABSENT) {
      return facilities.get(position);
    }
    return base == null ? null : base.findFacility(index);
  }

  /** Returns the facilities of which a device is a member, by index. */
  public List<Member> listFacilities(int deviceIndex) {
    return listFacilities(deviceIndex, Facility::memberIndexes);
  }

  /** Returns the facilities that have {@code deviceIndex} among their {@code indexes}. */
  List<Member> listFacilities(int deviceIndex, Function<Facility, Collection<Integer>> indexes) {
    List<Member> found = new ArrayList<>();
    for (int index : getFacilityIndexes(deviceIndex)) {
      Member entry = Objects.requireNonNull(findFacility(index));
      if (indexes.apply(Objects.requireNonNull(entry.facility())).contains(deviceIndex)) {
        found.add(entry);
      }
    }
    return found;
  }

  public ProgramSettings getSettings() {
    int version = findValue(roster -> roster.latestVersions, RosterEntry.SETTINGS_INDEX);
    return version == LongIntMap.ABSENT
        ? ProgramSettings.DEFAULT
        : log.getEntry(version).getSettings();
  }

  /** Returns the known entries at {@code index}, from the latest to the earliest. */
  public List<RosterEntry> listEntries(int index) {
    return listVersions(index).stream().map(log::getEntry).collect(Collectors.toList());
  }

  /** Returns the versions of {@link #listEntries}, without reading the log. */
  List<Integer> listVersions(int index) {
    List<Integer> versions = new ArrayList<>();
    int version = findValue(roster -> roster.latestVersions, index);
    for (; version != LongIntMap.ABSENT; version = findPreviousVersion(version)) {
      versions.add(version);
    }
    return versions;
  }

  /**
   * Returns whether an entry of {@code facilityIndex} from {@code firstVersion} on lists {@code
   * deviceIndex} as a member.
   */
  public boolean wasMemberSince(int deviceIndex, int facilityIndex, int firstVersion) {
    return listEntries(facilityIndex).stream()
        .map(RosterEntry::getMember)
        .anyMatch(
            entry ->
                entry.version() >= firstVersion
                    && entry.facility() != null
                    && entry.facility().memberIndexes().contains(deviceIndex));
  }

  public int getVillageCount() {
    return villageCount;
  }

  /** Returns how many devices are in the village and not revoked. */
  public int getVillageSize(int villageIndex) {
    return Math.max(0, findValue(roster -> roster.villageSizes, villageIndex));
  }

  /** Returns what the entries of every branch state about one handset of a device. */
  public Standing getStanding(int index, long generation) {
    Member latest = findMember(index);
    Member handset = findHandset(index, generation, entry -> true);
    if (latest == null || handset == null) {
      return Standing.UNVERIFIED;
    } else if (!latest.withdrawsHandset(handset)) {
      return Standing.ENROLLED;
    }
    Standing standing = Standing.REPLACED;
    for (RosterEntry entry : listEntriesOfAllBranches(index)) {
      if (entry.listRevokedGenerations().contains(handset.generation())) {
        return Standing.REVOKED;
      } else if (entry.listRetiredGenerations().contains(handset.generation())) {
        standing = Standing.RETIRED;
      }
    }
    return standing;
  }

  /** Returns the entries at {@code index}, and other branches' revocations of their handsets. */
  List<RosterEntry> listEntriesOfAllBranches(int index) {
    List<RosterEntry> entries = new ArrayList<>();
    for (RosterEntry entry : listEntries(index)) {
      entries.add(entry);
      RosterEntry revocation = revocations.findEntry(entry.getMember());
      if (revocation != null) {
        entries.add(revocation);
      }
    }
    return entries;
  }

  /**
   * Returns the entry of a device or facility that was in force at {@code rosterVersion}, or else
   * its earliest known one.
   */
  public @Nullable Member findMemberAt(int index, int rosterVersion) {
    int version = findValue(roster -> roster.latestVersions, index);
    if (version == LongIntMap.ABSENT || index == RosterEntry.SETTINGS_INDEX) {
      return null;
    }
    while (version > rosterVersion && findPreviousVersion(version) != LongIntMap.ABSENT) {
      version = findPreviousVersion(version);
    }
    return log.getMember(version);
  }

  boolean hasOneEntry(Member latest) {
    return !latest.revoked() && findPreviousVersion(latest.version()) == LongIntMap.ABSENT;
  }

  /** Returns the index of every known device, including those after a missing entry. */
  IntStream listDeviceIndexes() {
    IntStream own = latestVersions.listKeys().mapToInt(key -> (int) key);
    return (base == null ? own : IntStream.concat(base.listDeviceIndexes(), own))
        .filter(index -> index != RosterEntry.SETTINGS_INDEX && findFacility(index) == null)
        .sorted()
        .distinct();
  }

  /** Returns the signed entry that states {@code member}; a revocation may be another branch's. */
  public RosterEntry getSignedEntry(Member member) {
    RosterEntry revocation = member.revoked() ? revocations.findEntry(member) : null;
    if (revocation == null && member.revoked() && !log.getMember(member.version()).revoked()) {
      revocation = revocations.findForkedReplacement(member);
    }
    return revocation != null ? revocation : log.getEntry(member.version());
  }

  Revocations getRevocations() {
    return revocations;
  }

  /** Returns the log's {@code entry}, marked as revoked if any branch has revoked its handset. */
  Member applyRevocation(Member entry) {
    return entry.revoked() || revocations.findEntry(entry) == null ? entry : markRevoked(entry);
  }

  private static Member markRevoked(Member entry) {
    return new Member(
        entry.version(),
        entry.index(),
        entry.villageIndex(),
        entry.generation(),
        true,
        entry.enrolment());
  }

  /** Returns the latest entry of one handset of a device that {@code filter} accepts. */
  @Nullable Member findHandset(int index, long generation, Predicate<Member> filter) {
    int version = findValue(roster -> roster.latestVersions, index);
    for (; version != LongIntMap.ABSENT; version = findPreviousVersion(version)) {
      Member member = log.getMember(version);
      if (member.generation() == generation
          && index != RosterEntry.SETTINGS_INDEX
          && filter.test(member)) {
        return member;
      }
    }
    return null;
  }

  Member findLatestEdit(Member handset) {
    Member latest = findHandset(handset.index(), handset.generation(), entry -> !entry.revoked());
    return latest != null && latest.version() > handset.version() ? latest : handset;
  }

  /** Returns the first entry that revoked or replaced a handset, if there is one. */
  @Nullable RosterEntry findFirstWithdrawal(int index, long generation) {
    Member end = null;
    int version = findValue(roster -> roster.latestVersions, index);
    while (version != LongIntMap.ABSENT) {
      Member stored = log.getMember(version);
      // A replacement ends the earlier handset, even if the one that it enrolled is revoked.
      Member entry = stored.generation() > generation ? stored : applyRevocation(stored);
      if (entry.generation() > generation
          || (entry.generation() == generation && entry.revoked())) {
        end = entry;
      }
      version = findPreviousVersion(version);
    }
    if (end != null) {
      return getSignedEntry(end);
    }
    Member handset = findHandset(index, generation, entry -> true);
    return handset == null ? null : revocations.findForkedReplacement(handset);
  }

  /** Indexes a new entry; entries may come in any order. */
  void addMember(Member member) {
    int later = LongIntMap.ABSENT;
    int earlier = findValue(roster -> roster.latestVersions, member.index());
    while (earlier > member.version()) {
      later = earlier;
      earlier = findPreviousVersion(later);
    }
    if (earlier != LongIntMap.ABSENT) {
      previousVersions.put(member.version(), earlier);
    }
    if (later != LongIntMap.ABSENT) {
      previousVersions.put(later, member.version());
      return;
    }
    latestVersions.put(member.index(), member.version());
    if (member.index() == RosterEntry.SETTINGS_INDEX) {
      return;
    }
    if (member.facility() != null) {
      addFacility(member, member.facility());
    }
    indexesByIdHash.put(hashId(member.enrolment().deviceId()), member.index());
    while (latestVersions.get(memberCount) != LongIntMap.ABSENT) {
      memberCount++;
    }
  }

  /** Counts an entry in its village; entries must come in version order. */
  void addToVillage(Member member) {
    if (member.index() == RosterEntry.SETTINGS_INDEX) {
      return;
    }
    if (!member.isFacility()) {
      int previousVillage = findValue(roster -> roster.villagesByDevice, member.index());
      if (previousVillage != LongIntMap.ABSENT) {
        villageSizes.put(previousVillage, getVillageSize(previousVillage) - 1);
      }
      int village = member.revoked() ? REVOKED_VILLAGE_INDEX : member.villageIndex();
      villagesByDevice.put(member.index(), village);
      villageSizes.put(village, getVillageSize(village) + 1);
    }
    villageCount = Math.max(villageCount, member.villageIndex() + 1);
  }

  private void addFacility(Member entry, Facility facility) {
    int position = facilityPositions.get(entry.index());
    if (position == LongIntMap.ABSENT) {
      facilityPositions.put(entry.index(), facilities.size());
      facilities.add(entry);
    } else {
      facilities.set(position, entry);
    }
    Set<Integer> deviceIndexes = facility.listAssignedIndexes();
    deviceIndexes.addAll(facility.aliasIndexes());
    for (int deviceIndex : deviceIndexes) {
      Set<Integer> indexes = new TreeSet<>(getFacilityIndexes(deviceIndex));
      indexes.add(entry.index());
      facilityIndexes.put(deviceIndex, indexes);
    }
  }

  private Set<Integer> getFacilityIndexes(int deviceIndex) {
    Set<Integer> indexes = facilityIndexes.get(deviceIndex);
    if (indexes != null) {
      return indexes;
    }
    return base == null ? Collections.emptySet() : base.getFacilityIndexes(deviceIndex);
  }

  private int findPreviousVersion(int version) {
    return findValue(roster -> roster.previousVersions, version);
  }

  private int findValue(Function<Roster, LongIntMap> map, long key) {
    int value = map.apply(this).get(key);
    return value != LongIntMap.ABSENT || base == null ? value : base.findValue(map, key);
  }

  private static long hashId(String deviceId) {
    return new ByteReader(Hashes.computeSha256(deviceId.getBytes(UTF_8))).readLong();
  }

  private final class MemberList extends AbstractList<Member> implements RandomAccess {
    @Override
    public Member get(int index) {
      Member member = index < memberCount ? findMember(index) : null;
      if (member == null) {
        throw new IndexOutOfBoundsException("index " + index + " of " + memberCount + " members");
      }
      return member;
    }

    @Override
    public int size() {
      return memberCount;
    }
  }
}
