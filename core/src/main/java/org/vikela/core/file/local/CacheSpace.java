package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceSettings;

/** Admits writes to the cache. It evicts only when the write at hand does not fit. */
public final class CacheSpace {
  /** The eviction limit of a request or a publish, which may evict any unprotected copy. */
  static final double EVICT_ANY = Double.POSITIVE_INFINITY;

  private record Victim(Copy copy, double retentionValue) {}

  private final FileStore store;
  private final Copies copies;
  private final Requests requests;
  private final Custody custody;
  private final long reserveBytes;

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
    return requiredBytes <= getFreeBytes()
        || requiredBytes
            <= getAvailableBytes(download.valuation().evictionLimit(), download.title());
  }

  /** Evicts until {@code requiredBytes} of {@code download} fit, and returns whether they do. */
  public boolean allocateBytes(Download download, long requiredBytes) {
    return allocateBytes(requiredBytes, download.valuation().evictionLimit(), download.title());
  }

  boolean allocateBytes(long requiredBytes, double evictionLimit, @Nullable Title keptTitle) {
    if (requiredBytes <= getFreeBytes()) {
      return true;
    }
    for (Victim victim : listVictims(evictionLimit, keptTitle)) {
      evictCopy(victim.copy(), requiredBytes);
      if (requiredBytes <= getFreeBytes()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the nominal bytes that are free or can be freed. */
  long getAvailableBytes(double evictionLimit, @Nullable Title keptTitle) {
    long availableBytes = getFreeBytes();
    for (Victim victim : listVictims(evictionLimit, keptTitle)) {
      availableBytes += victim.copy().getHeldBytes();
    }
    return Math.max(0, availableBytes);
  }

  /** Evicts one copy if notes have used half of their reserve, or the cache is over its size. */
  void relievePressure() {
    if (copies.getRows().getFreeFlashBytes() < reserveBytes / 2
        || copies.getUsedBytes() > store.kernel().getSettings().cacheBytes()) {
      listVictims(EVICT_ANY, null).stream()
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

  /** Returns the copies that may be evicted, the least valuable first. */
  private List<Victim> listVictims(double evictionLimit, @Nullable Title keptTitle) {
    List<Victim> victims = new ArrayList<>();
    if (evictionLimit <= 0) {
      return victims;
    }
    for (Copy copy : copies.getAll()) {
      Title title = copy.getTitle();
      if (!title.equals(keptTitle)
          && !custody.isProtected(copy)
          && !requests.isHeldForApp(title.getId())) {
        double value = store.policy().getRetentionValue(store.createCacheItem(title));
        if (value < evictionLimit) {
          victims.add(new Victim(copy, value));
        }
      }
    }
    victims.sort(Comparator.comparingDouble(Victim::retentionValue));
    return victims;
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
