package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses indexes that no other laptop is likely to choose, without knowing whether there is one: a
 * copied or restored laptop cannot know. Devices get a run of consecutive indexes from a random
 * start, so runs of {@code a} and {@code b} overlap with probability {@code (a + b) / 2^21}. A
 * facility or village gets the hash of its name, so two laptops that create one agree.
 */
final class IndexAllocator {
  /** The programme's key uses the indexes below this, which take three bytes in a frame. */
  static final int FIRST_DELEGATED_INDEX = 1 << 21;

  static final int BLOCK_SIZE = 1 << 14;

  /** An audience is a bit set of villages, so their indexes stay small. */
  private static final int VILLAGE_INDEX_COUNT = 1 << 14;

  private final Roster roster;
  private final int firstIndex;
  private final int indexCount;
  private boolean consecutive;
  private int lastIndex = -1;

  IndexAllocator(Roster roster, @Nullable Delegation delegation) {
    this.roster = roster;
    firstIndex = delegation == null ? 0 : delegation.firstIndex();
    indexCount = delegation == null ? FIRST_DELEGATED_INDEX : delegation.indexCount();
  }

  void useConsecutiveIndexes() {
    consecutive = true;
  }

  void continueRun(int index) {
    lastIndex = index;
  }

  /** The handset's {@code keys} are the source of randomness. */
  int allocateDeviceIndex(PublicKeys keys) {
    int next = lastIndex + 1;
    boolean continues = next > firstIndex && next < firstIndex + indexCount && isFree(next);
    lastIndex = continues && !consecutive ? next : allocateIndex(keys.getId());
    return lastIndex;
  }

  /** Facilities with one id are one only if their names and locations agree too. */
  int allocateFacilityIndex(Enrolment facility) {
    return allocateIndex(hashName(facility.deviceId() + "\n" + IdClaims.describeOwner(facility)));
  }

  int allocateVillageIndex(String comparisonKey, int villageCount, IntPredicate isFree) {
    int count = Math.max(VILLAGE_INDEX_COUNT, Integer.highestOneBit(villageCount) << 2);
    return consecutive && isFree.test(villageCount)
        ? villageCount
        : drawIndex(hashName(comparisonKey), 0, count, isFree);
  }

  /** Returns the first index of a block that no delegation has, or else of a revoked one's. */
  int allocateBlock(PublicKeys keys) {
    Delegations delegations = roster.getDelegations();
    int blockCount = (Member.MAX_VERSION - FIRST_DELEGATED_INDEX) / BLOCK_SIZE;
    boolean reuses = delegations.listDelegations().size() >= blockCount;
    IntPredicate isFree =
        block ->
            delegations.listDelegations().stream()
                .filter(other -> !reuses || !delegations.isRevoked(other.id()))
                .noneMatch(other -> other.firstIndex() == block * BLOCK_SIZE);
    return BLOCK_SIZE
        * drawIndex(keys.getId(), FIRST_DELEGATED_INDEX / BLOCK_SIZE, blockCount, isFree);
  }

  /** Laptops that move one handset choose the same index. */
  int allocateMovedIndex(PublicKeys keys) {
    return drawIndex(keys.getId(), firstIndex, indexCount, this::isFree);
  }

  private int allocateIndex(long seed) {
    int memberCount = roster.getMembers().size();
    return consecutive && isFree(memberCount)
        ? memberCount
        : drawIndex(seed, firstIndex, indexCount, this::isFree);
  }

  private boolean isFree(int index) {
    return roster.getEntrySet().findLatestPosition(index) == LongIntMap.ABSENT;
  }

  /** Draws again after a used index: the next free one would be every laptop's choice. */
  private static int drawIndex(long seed, int first, int count, IntPredicate isFree) {
    long hash = seed;
    for (int attempt = 0; attempt < 64 * Math.min(count, BLOCK_SIZE); attempt++) {
      hash = hashName(Long.toString(hash));
      int index = first + (int) Math.floorMod(hash, (long) count);
      if (isFree.test(index)) {
        return index;
      }
    }
    throw new IllegalArgumentException("all " + count + " indexes from " + first + " are in use");
  }

  private static long hashName(String name) {
    return Hashes.computeId(name.getBytes(UTF_8));
  }
}
