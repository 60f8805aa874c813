package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceSettings;

/** Admits writes to the cache. It evicts only when the write at hand does not fit. */
public final class CacheSpace {
  /** The eviction limit of a request or a repair, which may evict any unprotected copy. */
  static final double EVICT_ANY = Double.POSITIVE_INFINITY;

  private record Victim(Copy copy, boolean atRisk, double retentionValue) {}

  private final FileStore store;
  private final Copies copies;
  private final Requests requests;
  private final Custody custody;
  private final long reserveBytes;
  private List<Victim> recentRanking = List.of();
  private long rankedMicros = Long.MIN_VALUE;

  CacheSpace(FileStore store, Requests requests, Custody custody) {
    this.store = store;
    this.requests = requests;
    this.custody = custody;
    copies = store.copies();
    reserveBytes = (long) store.kernel().getPolicies().getValue(FileSettings.FLASH_RESERVE_BYTES);
  }

  /**
   * Returns whether the rest of {@code download} fits beside {@code promisedBytes} on their way.
   */
  public boolean canFit(Download download, long promisedBytes) {
    long requiredBytes = copies.getMissingBytes(download.title()) + promisedBytes;
    long shortfallBytes = requiredBytes - getFreeBytes();
    if (shortfallBytes <= 0) {
      return true;
    }
    for (Victim victim : getRecentRanking()) {
      if (shortfallBytes <= 0) {
        break;
      }
      shortfallBytes -= canEvict(download, victim) ? victim.copy().getHeldBytes() : 0;
    }
    return shortfallBytes <= 0;
  }

  /** Evicts until {@code requiredBytes} of {@code download} fit, and returns whether they do. */
  public boolean allocateBytes(Download download, long requiredBytes) {
    if (requiredBytes <= getFreeBytes()) {
      return true;
    }
    List<Victim> victims = rankVictims();
    victims.removeIf(victim -> !canEvict(download, victim));
    return evictUntilFree(victims, requiredBytes);
  }

  /** Makes room for an upload, which may evict any unprotected copy. */
  void allocateUploadBytes(long requiredBytes) {
    evictUntilFree(rankVictims(), requiredBytes);
  }

  /** Returns the nominal bytes that are free or that an upload can free. */
  long getAvailableBytes() {
    return Math.max(0, getFreeBytes() + sumBytes(rankVictims()));
  }

  /** Evicts one copy if notes have used half of their reserve, or the cache is over its size. */
  void relievePressure() {
    if (copies.getRows().getFreeFlashBytes() < reserveBytes / 2
        || copies.getUsedBytes() > store.kernel().getSettings().cacheBytes()) {
      rankVictims().stream()
          .findFirst()
          .ifPresent(victim -> evictCopy(victim.copy(), -getFreeBytes()));
    }
  }

  /** Returns the nominal bytes that fit in both the cache and the flash; negative if over. */
  private long getFreeBytes() {
    DeviceSettings settings = store.kernel().getSettings();
    double flashBytes = (double) (copies.getRows().getFreeFlashBytes() - reserveBytes);
    return Math.min(
        settings.cacheBytes() - copies.getUsedBytes(), (long) (flashBytes * settings.fileScale()));
  }

  /** Returns the copies that may be evicted, the least valuable first and those at risk last. */
  private List<Victim> rankVictims() {
    List<Victim> victims = new ArrayList<>();
    for (Copy copy : copies.getAll()) {
      Title title = copy.getTitle();
      if (!custody.isProtected(copy) && !requests.isHeldForApp(title.getId())) {
        victims.add(
            new Victim(
                copy,
                custody.isAtRisk(copy),
                store.policy().getRetentionValue(store.createCacheItem(title))));
      }
    }
    victims.sort(Comparator.comparing(Victim::atRisk).thenComparingDouble(Victim::retentionValue));
    return victims;
  }

  /** One ranking serves all the estimates of a step. An eviction never relies on it. */
  private List<Victim> getRecentRanking() {
    long nowMicros = store.kernel().getClock().getMonotonicMicros();
    if (rankedMicros != nowMicros) {
      rankedMicros = nowMicros;
      recentRanking = rankVictims();
    }
    return recentRanking;
  }

  private static boolean canEvict(Download download, Victim victim) {
    return victim.retentionValue() < download.valuation().evictionLimit()
        && !victim.copy().getTitle().equals(download.title());
  }

  private static long sumBytes(List<Victim> victims) {
    return victims.stream().mapToLong(victim -> victim.copy().getHeldBytes()).sum();
  }

  private boolean evictUntilFree(List<Victim> victims, long requiredBytes) {
    Iterator<Victim> remaining = victims.iterator();
    while (requiredBytes > getFreeBytes() && remaining.hasNext()) {
      evictCopy(remaining.next().copy(), requiredBytes);
    }
    return requiredBytes <= getFreeBytes();
  }

  private void evictCopy(Copy copy, long requiredBytes) {
    copies.deleteCopy(
        copy,
        new FileEvent.CopyLost(
            copy.getTitle().getId(),
            FileEvent.LossReason.EVICTED,
            Math.max(0, getFreeBytes()),
            requiredBytes));
  }
}
