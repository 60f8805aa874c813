package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FetchObstacle;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;

/** Admits writes to the cache. It evicts only when the write at hand does not fit. */
public final class CacheSpace {
  /** The flash that files leave free for notes. */
  public static final Parameter FLASH_RESERVE_BYTES =
      new Parameter("caching.flash_reserve_bytes", 128e6, 0, 1e15);

  /** The flash that is freed for a note even at the expense of custody. */
  private static final long ESSENTIAL_FLASH_BYTES = 4 << 20;

  private record Victim(Copy copy, double retentionValue) {}

  private final DeviceSettings settings;
  private final DeviceClock clock;
  private final Copies copies;
  private final Requests requests;
  private final Custody custody;
  private final DownloadPlanner planner;
  private final EndedCopies endedCopies;
  private final SuspendedCopies suspendedCopies;
  private final DemandTable demand;
  private final long reserveBytes;
  private List<Victim> recentRanking = List.of();
  private long rankedMicros = Long.MIN_VALUE;

  CacheSpace(
      Kernel kernel,
      Copies copies,
      Requests requests,
      Custody custody,
      DownloadPlanner planner,
      EndedCopies endedCopies,
      SuspendedCopies suspendedCopies,
      DemandTable demand) {
    this.demand = demand;
    this.suspendedCopies = suspendedCopies;
    this.copies = copies;
    this.requests = requests;
    this.custody = custody;
    this.planner = planner;
    this.endedCopies = endedCopies;
    settings = kernel.getSettings();
    clock = kernel.getClock();
    reserveBytes = (long) settings.policies().getValue(FLASH_RESERVE_BYTES);
  }

  /** Returns whether the rest of {@code download} fits beside {@code promisedBytes} in flight. */
  public boolean canFit(Download download, long promisedBytes) {
    long borrowedBytes = getFreeBytes(getUpdateLimit(download.title())) - getFreeBytes();
    return canFit(download, promisedBytes - borrowedBytes, /* evictsReplaced= */ false);
  }

  /** With {@code evictsReplaced}, counts the space of the version that the title replaces. */
  public boolean canFit(Download download, long promisedBytes, boolean evictsReplaced) {
    long shortfallBytes =
        copies.getMissingBytes(download.title()) + promisedBytes - getAvailableBytes();
    return shortfallBytes <= 0
        || shortfallBytes <= sumBytes(selectVictims(download, getRecentRanking(), evictsReplaced));
  }

  /** Evicts until {@code requiredBytes} of {@code download} fit, and returns whether they do. */
  public boolean allocateBytes(Download download, long requiredBytes) {
    return allocateBytes(download, requiredBytes, /* evictsReplaced= */ false)
        || requiredBytes <= getFreeBytes(getUpdateLimit(download.title()));
  }

  /**
   * With {@code evictsReplaced}, may evict the version that the title replaces. That requires the
   * whole content to be at hand and verified, which a contact never guarantees.
   */
  public boolean allocateBytes(Download download, long requiredBytes, boolean evictsReplaced) {
    if (evictSuspended(requiredBytes)) {
      return true;
    }
    long shortfallBytes = copies.getMissingBytes(download.title()) - getFreeBytes();
    return evictUntilFree(
        listNecessary(selectVictims(download, rankVictims(), evictsReplaced), shortfallBytes),
        requiredBytes);
  }

  /**
   * Restores the reserve once notes have used half of it, and returns whether it evicted. A copy
   * that is not in custody had two custodians at its last review, so it needs no new evidence.
   *
   * @param essential whether a note is worth more than custody, if no other copy makes room for it
   * @param replicatedKeys the copies in custody to give up first, as {@link
   *     Custody#listReplicatedKeys} returned them
   */
  public boolean releaseFlash(boolean essential, Collection<Long> replicatedKeys) {
    if (copies.getFreeFlashBytes()
        >= Math.max(reserveBytes / 2, essential ? ESSENTIAL_FLASH_BYTES : 0)) {
      return false;
    }
    long usedBytes = copies.getUsedBytes();
    evictSuspended(0);
    List<Copy> victims =
        toCopies(rankCopies(copy -> !copy.isPublished() && !copy.hasFlag(Copy.Flag.KEPT)));
    List<Copy> inCustody = new ArrayList<>(victims);
    victims.removeIf(copy -> copy.isInCustody() || custody.isProtectedWithoutCustody(copy));
    inCustody.removeAll(victims);
    for (Copy copy : listNecessary(victims, -getFreeBytes())) {
      evictCopy(copy, FileEvent.LossReason.EVICTED, -getFreeBytes());
    }
    long shortfallBytes = ESSENTIAL_FLASH_BYTES - copies.getFreeFlashBytes();
    if (essential && shortfallBytes > 0 && copies.getUsedBytes() == usedBytes) {
      evictFromCustody(inCustody, replicatedKeys, shortfallBytes);
    }
    return copies.getUsedBytes() < usedBytes;
  }

  /**
   * Evicts unprotected copies of at least {@code requiredBytes} and returns 0. If they hold less,
   * it evicts nothing and returns the difference.
   */
  public long evictBytes(long requiredBytes) {
    List<Copy> victims = listNecessary(toCopies(rankVictims()), requiredBytes);
    long shortfallBytes = Math.max(0, requiredBytes - sumBytes(victims));
    if (shortfallBytes == 0) {
      victims.forEach(copy -> evictCopy(copy, FileEvent.LossReason.EVICTED, requiredBytes));
    }
    return shortfallBytes;
  }

  /** Returns what prevents the fetch of {@code title}. Space is examined for open requests only. */
  @Nullable FetchObstacle findObstacle(Title title) {
    if (!title.isLive() || copies.isWhole(title)) {
      return null;
    }
    FetchObstacle permanent = planner.findPermanentObstacle(title);
    if (permanent != null || !planner.isRequested(title)) {
      return permanent;
    }
    return canFit(new Download(title, planner.evaluateRequest(title)), 0)
        ? null
        : FetchObstacle.NO_SPACE;
  }

  /** Makes room for an upload, which may evict any unprotected copy. */
  void allocateUploadBytes(long requiredBytes) {
    if (!evictSuspended(requiredBytes)) {
      evictUntilFree(toCopies(rankVictims()), requiredBytes);
    }
  }

  /** Returns how many of {@code requiredBytes} an upload lacks even after all evictions. */
  long getUploadShortfall(long requiredBytes) {
    long shortfallBytes = requiredBytes - getAvailableBytes();
    return shortfallBytes <= 0
        ? 0
        : Math.max(0, shortfallBytes - sumBytes(toCopies(rankVictims())));
  }

  /** Evicts if notes have used half of their reserve, or the cache is over its size. */
  void evictExcess() {
    if (!releaseFlash(false, List.of()) && copies.getUsedBytes() > settings.cacheBytes()) {
      List<Copy> victims = toCopies(rankVictims());
      victims.removeIf(copy -> endedCopies.hasSuccessor(copy, planner::isRequested));
      for (Copy copy : listNecessary(victims, -getFreeBytes())) {
        evictCopy(copy, FileEvent.LossReason.EVICTED, -getFreeBytes());
      }
    }
  }

  /**
   * Returns the cache's size for a download of {@code title}. A requested update may exceed {@code
   * cache_bytes} by the versions that its completion deletes, so that it need not evict them first.
   */
  private long getUpdateLimit(Title title) {
    long limitBytes = settings.cacheBytes();
    if (planner.isRequested(title)) {
      for (Copy copy : copies.getAll()) {
        limitBytes += endedCopies.isReplacedBy(copy, title) ? copy.getHeldBytes() : 0;
      }
    }
    return limitBytes;
  }

  private void evictFromCustody(
      List<Copy> inCustody, Collection<Long> replicatedKeys, long shortfallBytes) {
    long usedBytes = copies.getUsedBytes();
    for (long key : replicatedKeys) {
      for (Copy copy : copies.listCopies(other -> other == key)) {
        if (copies.getFreeFlashBytes() < ESSENTIAL_FLASH_BYTES && inCustody.contains(copy)) {
          evictCopy(copy, FileEvent.LossReason.FLASH_FULL, shortfallBytes);
        }
      }
    }
    if (copies.getUsedBytes() == usedBytes) {
      // Any of these may be a last copy, so only the one that frees the most is given up.
      Optional<Copy> largest = inCustody.stream().max(Comparator.comparingLong(Copy::getHeldBytes));
      if (!suspendedCopies.evictLargestAbove(
          largest.map(Copy::getHeldBytes).orElse(0L), shortfallBytes)) {
        largest.ifPresent(copy -> evictCopy(copy, FileEvent.LossReason.FLASH_FULL, shortfallBytes));
      }
    }
  }

  /** Evicts spare copies of suspended titles, and returns whether {@code requiredBytes} fit. */
  private boolean evictSuspended(long requiredBytes) {
    while (requiredBytes > getFreeBytes()) {
      long freeBytes = Math.max(0, getFreeBytes());
      if (!suspendedCopies.evictSpare(freeBytes, freeBytes + requiredBytes - getFreeBytes())) {
        return false;
      }
    }
    return true;
  }

  /** A copy that was relayed over an uplink and is no longer awaited gives way to one that is. */
  private boolean yieldsTo(Copy copy, Title title) {
    return copy.hasFlag(Copy.Flag.IN_TRANSIT)
        && demand.hasOpenDemand(title.getSlot())
        && !demand.hasOpenDemand(copy.getTitle().getSlot());
  }

  private long getAvailableBytes() {
    return getFreeBytes() + suspendedCopies.getSpareBytes();
  }

  /** Returns the nominal bytes that fit in both the cache and the flash; negative if over. */
  private long getFreeBytes() {
    return getFreeBytes(settings.cacheBytes());
  }

  private long getFreeBytes(long limitBytes) {
    long flashBytes = copies.getFreeFlashBytes() - reserveBytes;
    long storedBytes =
        Math.min(Math.abs(flashBytes), settings.fileScale().toStoredBytes(limitBytes));
    return Math.min(
        limitBytes - copies.getUsedBytes(),
        Long.signum(flashBytes) * settings.fileScale().toNominalBytes(storedBytes));
  }

  private List<Victim> rankVictims() {
    return rankCopies(
        copy ->
            !copy.isPinned()
                && !custody.isProtected(copy)
                && !planner.isRequested(copy.getTitle())
                && !requests.isHeldForApp(copy.getTitle().getId()));
  }

  /** Returns the copies that satisfy {@code filter}, the least valuable first. */
  private List<Victim> rankCopies(Predicate<Copy> filter) {
    List<Victim> victims = new ArrayList<>();
    for (Copy copy : copies.getAll()) {
      if (copy.getHeldBytes() > 0 && filter.test(copy)) {
        victims.add(new Victim(copy, planner.getRetentionValue(copy.getTitle())));
      }
    }
    victims.sort(Comparator.comparingDouble(Victim::retentionValue));
    return victims;
  }

  /** One ranking serves all the estimates of a step. An eviction never relies on it. */
  private List<Victim> getRecentRanking() {
    if (rankedMicros != clock.getMonotonicMicros()) {
      rankedMicros = clock.getMonotonicMicros();
      recentRanking = rankVictims();
    }
    return recentRanking;
  }

  /** The version that {@code download} replaces goes last, and only with {@code evictsReplaced}. */
  private List<Copy> selectVictims(
      Download download, List<Victim> ranking, boolean evictsReplaced) {
    List<Copy> victims = new ArrayList<>();
    for (Victim victim : ranking) {
      if (victim.retentionValue() >= download.valuation().evictionLimit()
          && !yieldsTo(victim.copy(), download.title())) {
        continue;
      }
      if (!victim.copy().getTitle().equals(download.title())
          && !endedCopies.isReplacedBy(victim.copy(), download.title())) {
        victims.add(victim.copy());
      }
    }
    if (planner.isNeeded(download.title())) {
      // Of two downloads that do not both fit, the one that is nearer to its end takes the space.
      copies.getAll().stream()
          .filter(copy -> isBehind(copy, download.title()) && !victims.contains(copy))
          .collect(Collectors.toList())
          .forEach(victims::add);
    }
    if (evictsReplaced
        && copies.getMissingBytes(download.title()) > getFreeBytes() + sumBytes(victims)) {
      copies.getAll().stream()
          .filter(copy -> endedCopies.isReplacedBy(copy, download.title()))
          .forEach(victims::add);
    }
    return victims;
  }

  /** Returns whether {@code copy} is an unfinished download that lacks more than {@code title}. */
  private boolean isBehind(Copy copy, Title title) {
    if (copy.isWhole() || copy.getHeldBytes() == 0 || copy.hasFlag(Copy.Flag.CUSTODY)) {
      return false;
    }
    long excessBytes = copies.getMissingBytes(copy.getTitle()) - copies.getMissingBytes(title);
    return excessBytes > 0 || (excessBytes == 0 && copy.getTitle().getKey() > title.getKey());
  }

  /**
   * Returns the first {@code victims} that cover the shortfall, less those that it does not need.
   */
  private static List<Copy> listNecessary(List<Copy> victims, long shortfallBytes) {
    List<Copy> necessary = new ArrayList<>();
    long surplusBytes = -shortfallBytes;
    for (int index = 0; index < victims.size() && surplusBytes < 0; index++) {
      necessary.add(victims.get(index));
      surplusBytes += victims.get(index).getHeldBytes();
    }
    for (int index = necessary.size() - 1; index >= 0; index--) {
      if (necessary.get(index).getHeldBytes() <= surplusBytes) {
        surplusBytes -= necessary.remove(index).getHeldBytes();
      }
    }
    return necessary;
  }

  private static List<Copy> toCopies(List<Victim> victims) {
    return victims.stream().map(Victim::copy).collect(Collectors.toCollection(ArrayList::new));
  }

  private static long sumBytes(List<Copy> victims) {
    long byteCount = 0;
    for (Copy copy : victims) {
      byteCount += copy.getHeldBytes();
    }
    return byteCount;
  }

  private boolean evictUntilFree(List<Copy> victims, long requiredBytes) {
    Iterator<Copy> remaining = victims.iterator();
    while (requiredBytes > getFreeBytes() && remaining.hasNext()) {
      evictCopy(remaining.next(), FileEvent.LossReason.EVICTED, requiredBytes);
    }
    return requiredBytes <= getFreeBytes();
  }

  private void evictCopy(Copy copy, FileEvent.LossReason reason, long requiredBytes) {
    copies.deleteCopy(
        copy,
        new FileEvent.CopyLost(
            copy.getTitle().getId(), reason, Math.max(0, getFreeBytes()), requiredBytes));
    for (Copy.Flag flag : List.of(Copy.Flag.KEPT, Copy.Flag.NEEDED)) {
      if (copy.hasFlag(flag) && copy.getTitle().isLive()) {
        copies.commitFlag(copies.getOrCreateCopy(copy.getTitle()), flag, true);
      }
    }
  }
}
