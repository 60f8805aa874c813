package org.vikela.core.identity;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which entries a {@link RosterLog} has: by index, and by ranges of a sort key that all holders
 * share. The digest of a range is the sum of its entries' ids. It holds 20 bytes for each entry,
 * and a map slot for each index.
 */
public final class EntrySet {
  private static final int POSITION_BITS = 22;
  private static final int INDEX_BITS = 18;

  /** Indexes that differ only in this many low bits have equal sort keys. */
  private static final int INDEX_SHIFT = 5;

  /** The exclusive limit on sort keys. */
  public static final long END_KEY = getFirstKey(Member.MAX_VERSION + 1);

  static final int MAX_ENTRY_COUNT = 1 << POSITION_BITS;

  private final @Nullable EntrySet base;
  private final int baseCount;
  private final int baseVersion;
  private final LongIntMap latestPositions = new LongIntMap();

  /** The versions above {@link #baseVersion} that the programme's key has signed, less that. */
  private final BitSet signedVersions;

  /** This array and the next are by position, less {@link #baseCount}. */
  private long[] ids;

  private int[] previousPositions;

  /** Each entry's sort key and position. */
  private long[] order;

  private boolean sorted = true;
  private int ownCount;
  private int version;
  private long digest;

  /** Extends {@code base}, which must not change any more, without copying it. */
  EntrySet(@Nullable EntrySet base, int capacity) {
    this.base = base;
    baseCount = base == null ? 0 : base.getCount();
    baseVersion = base == null ? 0 : base.version;
    version = baseVersion;
    digest = base == null ? 0 : base.digest;
    signedVersions =
        base == null
            ? new BitSet()
            : base.signedVersions.get(
                version - base.baseVersion,
                Math.max(version - base.baseVersion, base.signedVersions.length()));
    ids = new long[capacity];
    previousPositions = new int[capacity];
    order = new long[capacity];
  }

  /** Returns the lowest sort key of the entries with {@code entryVersion}. */
  public static long getFirstKey(int entryVersion) {
    return (long) entryVersion << INDEX_BITS;
  }

  public int getCount() {
    return baseCount + ownCount;
  }

  /** Returns the highest version up to which the programme's key has signed an entry for each. */
  public int getVersion() {
    return version;
  }

  /** Returns the versions above {@link #getVersion} that the programme's key has signed. */
  public int[] listDetachedVersions() {
    int offset = version - baseVersion + 1;
    return signedVersions.length() <= offset
        ? new int[0]
        : signedVersions.get(offset, signedVersions.length()).stream()
            .map(bit -> version + 1 + bit)
            .toArray();
  }

  /** Returns a value that is equal on two holders if they have the same entries. */
  public long getDigest() {
    return digest;
  }

  /** Returns the digest of the entries up to {@code lastVersion}, at the cost of the later ones. */
  public long computeDigestUpTo(int lastVersion) {
    return digest - computeDigest(getFirstKey(lastVersion + 1), END_KEY);
  }

  /** Each range includes {@code startKey} and excludes {@code endKey}. */
  public long computeDigest(long startKey, long endKey) {
    long sum = base == null ? 0 : base.computeDigest(startKey, endKey);
    for (int rank = findRank(startKey), end = findRank(endKey); rank < end; rank++) {
      sum += ids[toPosition(order[rank]) - baseCount];
    }
    return sum;
  }

  public int countEntries(long startKey, long endKey) {
    return (base == null ? 0 : base.countEntries(startKey, endKey))
        + findRank(endKey)
        - findRank(startKey);
  }

  /** Returns the positions of a range in the order of their keys, and so of their versions. */
  public int[] listPositions(long startKey, long endKey) {
    return listOrder(startKey, endKey).sorted().mapToInt(EntrySet::toPosition).toArray();
  }

  /** Returns the lowest key above {@code startKey} that has {@code count} entries between them. */
  public long findKeyAfter(long startKey, long endKey, int count) {
    long low = startKey + 1;
    long high = endKey;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (countEntries(startKey, middle) >= count) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  public long getId(int position) {
    return position < baseCount && base != null ? base.getId(position) : ids[position - baseCount];
  }

  /** Returns the positions of the entries at {@code index}, in the order of the log. */
  int[] listPositionsAt(int index) {
    int count = 0;
    int latest = findLatestPosition(index);
    for (int position = latest; position != LongIntMap.ABSENT; position = findPrevious(position)) {
      count++;
    }
    int[] positions = new int[count];
    for (int position = latest; count > 0; position = findPrevious(position)) {
      positions[--count] = position;
    }
    return positions;
  }

  /** Returns {@link LongIntMap#ABSENT} unless {@code index} has exactly one entry. */
  int findOnlyPosition(int index) {
    int position = findLatestPosition(index);
    return position != LongIntMap.ABSENT && findPrevious(position) == LongIntMap.ABSENT
        ? position
        : LongIntMap.ABSENT;
  }

  int findLatestPosition(int index) {
    int position = latestPositions.get(index);
    return position != LongIntMap.ABSENT || base == null
        ? position
        : base.findLatestPosition(index);
  }

  /** Returns whether an entry at {@code index} was added to this set, and not to its base. */
  boolean hasOwnEntry(int index) {
    return latestPositions.get(index) != LongIntMap.ABSENT;
  }

  /** Adds the entry at the next position. */
  void addEntry(Member member, long id) {
    int position = getCount();
    if (ownCount == ids.length) {
      int capacity = ownCount + ownCount / 2 + 4;
      ids = Arrays.copyOf(ids, capacity);
      previousPositions = Arrays.copyOf(previousPositions, capacity);
      order = Arrays.copyOf(order, capacity);
    }
    long key = getFirstKey(member.version()) | (member.index() >> INDEX_SHIFT);
    ids[ownCount] = id;
    previousPositions[ownCount] = findLatestPosition(member.index());
    order[ownCount] = (key << POSITION_BITS) | position;
    sorted &= ownCount == 0 || order[ownCount - 1] < order[ownCount];
    ownCount++;
    latestPositions.put(member.index(), position);
    digest += id;
    if (!member.isDelegated() && member.version() > version) {
      signedVersions.set(member.version() - baseVersion);
      version = baseVersion + signedVersions.nextClearBit(version - baseVersion + 1) - 1;
    }
  }

  /** After this, and until the next entry, every query only reads. */
  void sortEntries() {
    if (!sorted) {
      Arrays.sort(order, 0, ownCount);
      sorted = true;
    }
  }

  /** Returns each index that has an entry, in no order. */
  IntStream listIndexes() {
    IntStream own = latestPositions.listKeys().mapToInt(key -> (int) key);
    return base == null ? own : IntStream.concat(base.listIndexes(), own).distinct();
  }

  private LongStream listOrder(long startKey, long endKey) {
    LongStream own = Arrays.stream(order, findRank(startKey), findRank(endKey));
    return base == null ? own : LongStream.concat(base.listOrder(startKey, endKey), own);
  }

  /** Returns how many of this set's own entries have a lower key. */
  private int findRank(long key) {
    sortEntries();
    int rank = Arrays.binarySearch(order, 0, ownCount, key << POSITION_BITS);
    return rank < 0 ? -rank - 1 : rank;
  }

  private int findPrevious(int position) {
    return position < baseCount && base != null
        ? base.findPrevious(position)
        : previousPositions[position - baseCount];
  }

  private static int toPosition(long orderValue) {
    return (int) (orderValue & (MAX_ENTRY_COUNT - 1));
  }
}
