package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The lookups and counts that a {@link Roster} derives from the state at each index. */
final class MemberTable {
  private static final long FNV_OFFSET = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private final @Nullable MemberTable base;
  private final LongIntMap indexesByIdHash = new LongIntMap();

  /** The indexes of the id hashes that have more than one. */
  private final Map<Long, NavigableSet<Integer>> sharedIdHashes = new HashMap<>();

  private final LongIntMap villageSizes = new LongIntMap();

  /** The state of each facility, which routing reads for every note. */
  private final List<Member> facilities = new ArrayList<>();

  private final LongIntMap facilityPositions = new LongIntMap();

  /** By device index: the facilities that have ever named it. */
  private final Map<Integer, Set<Integer>> facilityIndexes = new HashMap<>();

  /** The first version and the index of each member that the base lacks. */
  private long[] order;

  private boolean sorted = true;
  private int ownCount;
  private int deviceCountChange;

  /** Extends {@code base}, which must not change any more, without copying it. */
  MemberTable(@Nullable MemberTable base, int capacity) {
    this.base = base;
    order = new long[capacity];
  }

  int getMemberCount() {
    return getBaseCount() + ownCount;
  }

  /** Returns how many members precede those that were added to this table. */
  int getBaseCount() {
    return base == null ? 0 : base.getMemberCount();
  }

  /** Returns the index of the member at {@code rank}: the base's first, each by first version. */
  int getIndex(int rank) {
    if (base != null && rank < getBaseCount()) {
      return base.getIndex(rank);
    }
    sortMembers();
    return (int) order[rank - getBaseCount()];
  }

  /** Returns the indexes that may have {@code deviceId}. */
  NavigableSet<Integer> listIndexes(String deviceId) {
    return listIndexes(hashId(deviceId));
  }

  /** Returns the indexes that may share their id with another, ignoring case. */
  NavigableSet<Integer> listSharedIndexes() {
    NavigableSet<Integer> indexes = base == null ? new TreeSet<>() : base.listSharedIndexes();
    sharedIdHashes.values().forEach(indexes::addAll);
    return indexes;
  }

  int getVillageSize(int villageIndex) {
    int size = villageSizes.get(villageIndex);
    return size != LongIntMap.ABSENT ? size : base == null ? 0 : base.getVillageSize(villageIndex);
  }

  int getActiveDeviceCount() {
    return deviceCountChange + (base == null ? 0 : base.getActiveDeviceCount());
  }

  @Nullable Member findFacility(int index) {
    int position = facilityPositions.get(index);
    if (position != LongIntMap.ABSENT) {
      return facilities.get(position);
    }
    return base == null ? null : base.findFacility(index);
  }

  NavigableSet<Integer> listFacilityIndexes() {
    NavigableSet<Integer> indexes = base == null ? new TreeSet<>() : base.listFacilityIndexes();
    facilities.forEach(facility -> indexes.add(facility.index()));
    return indexes;
  }

  /** Returns, in order, a superset of the facilities that name {@code deviceIndex}. */
  Set<Integer> listFacilityIndexes(int deviceIndex) {
    Set<Integer> indexes = facilityIndexes.get(deviceIndex);
    if (indexes != null) {
      return indexes;
    }
    return base == null ? Collections.emptySet() : base.listFacilityIndexes(deviceIndex);
  }

  /** Lists an index that had no state. */
  void addIndex(int index, int firstVersion) {
    if (ownCount == order.length) {
      order = Arrays.copyOf(order, ownCount + ownCount / 2 + 4);
    }
    order[ownCount] = toOrderValue(index, firstVersion);
    sorted &= ownCount == 0 || order[ownCount - 1] < order[ownCount];
    ownCount++;
  }

  /** Moves an index whose earliest entry arrived late, unless it is one of the base. */
  void moveIndex(int index, int firstVersion) {
    for (int rank = 0; rank < ownCount; rank++) {
      if ((int) order[rank] == index) {
        order[rank] = toOrderValue(index, firstVersion);
        sorted = false;
      }
    }
  }

  /** Returns whether {@code deviceId} may have several indexes. */
  boolean addId(String deviceId, int index) {
    long hash = hashId(deviceId);
    int known = findIndex(hash);
    if (known == LongIntMap.ABSENT) {
      indexesByIdHash.put(hash, index);
      return false;
    }
    NavigableSet<Integer> indexes = listIndexes(hash);
    indexes.add(index);
    if (indexes.size() > 1) {
      sharedIdHashes.put(hash, indexes);
    }
    return indexes.size() > 1;
  }

  /** Counts the new state of an index, after {@link #removeState} for the one before it. */
  void addState(Member member) {
    Facility facility = member.facility();
    if (facility != null) {
      addFacility(member, facility);
    } else if (!member.revoked()) {
      villageSizes.put(member.villageIndex(), getVillageSize(member.villageIndex()) + 1);
      deviceCountChange++;
    }
  }

  void removeState(Member member) {
    if (member.isActiveDevice()) {
      villageSizes.put(member.villageIndex(), getVillageSize(member.villageIndex()) - 1);
      deviceCountChange--;
    }
  }

  /** After this, and until the next change, every query only reads. */
  void sortMembers() {
    if (!sorted) {
      Arrays.sort(order, 0, ownCount);
      sorted = true;
    }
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
      Set<Integer> indexes = new TreeSet<>(listFacilityIndexes(deviceIndex));
      indexes.add(entry.index());
      facilityIndexes.put(deviceIndex, indexes);
    }
  }

  private NavigableSet<Integer> listIndexes(long hash) {
    NavigableSet<Integer> indexes = base == null ? new TreeSet<>() : base.listIndexes(hash);
    int index = indexesByIdHash.get(hash);
    if (index != LongIntMap.ABSENT) {
      indexes.add(index);
    }
    indexes.addAll(sharedIdHashes.getOrDefault(hash, Collections.emptyNavigableSet()));
    return indexes;
  }

  private int findIndex(long hash) {
    int index = indexesByIdHash.get(hash);
    return index != LongIntMap.ABSENT || base == null ? index : base.findIndex(hash);
  }

  private static long toOrderValue(int index, int firstVersion) {
    return ((long) firstVersion << Integer.SIZE) | index;
  }

  /** FNV-1a of the comparison key. A collision costs only a comparison of the ids. */
  private static long hashId(String deviceId) {
    String key = Names.getComparisonKey(deviceId);
    long hash = FNV_OFFSET;
    for (int offset = 0; offset < key.length(); offset++) {
      hash = (hash ^ key.charAt(offset)) * FNV_PRIME;
    }
    return hash;
  }
}
