package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;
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
  private final RosterLog log;
  private final @Nullable Roster base;
  private final LongIntMap latestVersions = new LongIntMap();

  /** Links the entries of each device, from the latest to the earliest. */
  private final LongIntMap previousVersions = new LongIntMap();

  private final LongIntMap indexesByIdHash = new LongIntMap();
  private final LongIntMap villagePositions = new LongIntMap();
  private final LongIntMap villageSizes = new LongIntMap();
  private int memberCount;
  private int villageCount;

  /** Reads every entry of {@code log} once. */
  public Roster(RosterLog log) {
    this.log = log;
    base = null;
    for (int version = 1; version <= log.getVersion(); version++) {
      Member member = log.getMember(version);
      addMember(member);
      addToVillage(member);
    }
  }

  /** Extends {@code base} without copying it. The caller adds the later entries of {@code log}. */
  Roster(Roster base, RosterLog log) {
    this.log = log;
    this.base = base;
    memberCount = base.memberCount;
    villageCount = base.villageCount;
  }

  public RosterLog getLog() {
    return log;
  }

  PublicKeys getProgramKeys() {
    return log.getProgramKeys();
  }

  /** Returns the highest version up to which the log has every entry. */
  public int getVersion() {
    return log.getVersion();
  }

  /** Returns a view of the entry in force for each device, by index, revoked devices included. */
  public List<Member> getMembers() {
    return new MemberList();
  }

  /** Returns the latest entry of a device, which may be a revocation. */
  @Nullable Member findMember(int index) {
    int version = findValue(roster -> roster.latestVersions, index);
    return version == LongIntMap.ABSENT ? null : log.getMember(version);
  }

  public @Nullable Member findMember(String deviceId) {
    Member member = findMember(findValue(roster -> roster.indexesByIdHash, hashId(deviceId)));
    return member != null && member.enrolment().deviceId().equals(deviceId) ? member : null;
  }

  public int getVillageCount() {
    return villageCount;
  }

  /** Returns how many devices have ever joined the village. */
  public int getVillageSize(int villageIndex) {
    return Math.max(0, findValue(roster -> roster.villageSizes, villageIndex));
  }

  /**
   * Returns how many devices joined the village of {@code member} before it did. That never
   * changes, and is equal on all devices; it is -1 while earlier entries are missing.
   */
  int getVillagePosition(Member member) {
    return findValue(roster -> roster.villagePositions, getPositionKey(member));
  }

  /** Returns the latest entry of one handset of a device. */
  @Nullable Member findHandset(int index, long generation) {
    int version = findValue(roster -> roster.latestVersions, index);
    for (; version != LongIntMap.ABSENT; version = findPreviousVersion(version)) {
      Member member = log.getMember(version);
      if (member.generation() == generation) {
        return member;
      }
    }
    return null;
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
    indexesByIdHash.put(hashId(member.enrolment().deviceId()), member.index());
    while (latestVersions.get(memberCount) != LongIntMap.ABSENT) {
      memberCount++;
    }
  }

  /** Counts an entry in its village; entries must come in version order. */
  void addToVillage(Member member) {
    if (getVillagePosition(member) == LongIntMap.ABSENT) {
      int position = getVillageSize(member.villageIndex());
      villagePositions.put(getPositionKey(member), position);
      villageSizes.put(member.villageIndex(), position + 1);
      villageCount = Math.max(villageCount, member.villageIndex() + 1);
    }
  }

  private int findPreviousVersion(int version) {
    return findValue(roster -> roster.previousVersions, version);
  }

  private int findValue(Function<Roster, LongIntMap> map, long key) {
    int value = map.apply(this).get(key);
    return value != LongIntMap.ABSENT || base == null ? value : base.findValue(map, key);
  }

  private static long getPositionKey(Member member) {
    return ((long) member.villageIndex() << Integer.SIZE) | member.index();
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
