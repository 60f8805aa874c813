package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.CacheItem;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.cache.Valuation;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FetchObstacle;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/**
 * Values titles. Downloads go in this order: the app's, the shortest first, then repairs and new
 * versions, then the policy's choice.
 */
public final class DownloadPlanner {
  /** The eviction limit of a download that may evict any unprotected copy. */
  private static final double EVICT_ANY = Double.POSITIVE_INFINITY;

  private static final double REQUEST_PRIORITY = 2e15;
  private static final double REPAIR_PRIORITY = 1e15;

  private final Catalog catalog;
  private final Copies copies;
  private final Requests requests;
  private final AssignedTitles assignedTitles;
  private final Removals removals;
  private final EndedCopies endedCopies;
  private final CachePolicy policy;
  private final PinQuota quota;
  private final long cacheBytes;
  private final BitSet inconsistentSlots = new BitSet();

  DownloadPlanner(
      Catalog catalog,
      Copies copies,
      Requests requests,
      AssignedTitles assignedTitles,
      Removals removals,
      EndedCopies endedCopies,
      CachePolicy policy,
      PinQuota quota,
      long cacheBytes) {
    this.quota = quota;
    this.assignedTitles = assignedTitles;
    this.catalog = catalog;
    this.copies = copies;
    this.requests = requests;
    this.removals = removals;
    this.endedCopies = endedCopies;
    this.policy = policy;
    this.cacheBytes = cacheBytes;
  }

  /**
   * Returns the titles of {@code offeredSlots} that are worth downloading, the best first.
   *
   * @param confinedSlots the titles that the offering peer's village alone is known to have
   * @param attendeeCount in a crowd, how many members of this device's village are present, itself
   *     included; 0 elsewhere
   */
  public List<Download> planDownloads(
      BitSet offeredSlots, BitSet confinedSlots, int attendeeCount) {
    List<Download> downloads = new ArrayList<>();
    for (int slot = offeredSlots.nextSetBit(0);
        slot >= 0;
        slot = offeredSlots.nextSetBit(slot + 1)) {
      Title title = catalog.getTitle(slot);
      Valuation valuation = evaluateDownload(title, confinedSlots.get(slot), attendeeCount);
      if (valuation != null) {
        downloads.add(new Download(title, valuation));
      }
    }
    downloads.sort(Comparator.comparingDouble(download -> -download.valuation().priority()));
    if (attendeeCount > 0) {
      // A crowd admits transfers by class, and a refusal ends all lower ones.
      downloads.sort(Comparator.comparing(download -> download.valuation().use()));
    }
    return downloads;
  }

  /**
   * Returns whether a download of {@code title} may start beside {@code promisedBytes} in flight.
   */
  public boolean isWithinQuota(Title title, long promisedBytes) {
    return !policy.usesCustody()
        || !title.isLive()
        || isNeeded(title)
        || quota.allowsPrefetch(title, assignedTitles.isAssigned(title), promisedBytes);
  }

  /** Returns false once the title has ended or is whole, or the app no longer waits for it. */
  public boolean isStillUseful(Download download) {
    Title title = download.title();
    if (!title.isLive()) {
      return endedCopies.isMissingSubstitute(title);
    }
    return isObtainable(title)
        && !copies.isWhole(title)
        && (download.valuation().use() != EnergyUse.REQUESTED_FILES
            || isAwaitedByApp(title)
            || assignedTitles.isAssigned(title));
  }

  /** Returns whether {@code title} has an open request. An assignment is one that never ends. */
  boolean isRequested(Title title) {
    return requests.isOpen(title.getId()) || assignedTitles.isAssignedToSelf(title);
  }

  /** Returns whether this device downloads {@code title} for itself, and not as a cache. */
  public boolean isNeeded(Title title) {
    Copy copy = copies.findCopy(title);
    return title.isLive() && (isRequested(title) || (copy != null && copy.isPinned()));
  }

  private boolean isAwaitedByApp(Title title) {
    Copy copy = copies.findCopy(title);
    return isRequested(title) || (copy != null && !copy.isWhole() && copy.hasFlag(Copy.Flag.KEPT));
  }

  boolean isObtainable(Title title) {
    return title.isLive() && findPermanentObstacle(title) == null;
  }

  @Nullable FetchObstacle findPermanentObstacle(Title title) {
    if (title.getSizeBytes() > cacheBytes) {
      return FetchObstacle.TOO_LARGE;
    }
    return inconsistentSlots.get(title.getSlot()) ? FetchObstacle.INCONSISTENT : null;
  }

  public Valuation evaluateRequest(Title title) {
    return new Valuation(
        EnergyUse.REQUESTED_FILES, REQUEST_PRIORITY - copies.getMissingBytes(title), EVICT_ANY);
  }

  /** Stops downloads of a title whose signed manifest contradicts its hash, until a restart. */
  void markInconsistent(Title title) {
    inconsistentSlots.set(title.getSlot());
  }

  double getRetentionValue(Title title) {
    return policy.getRetentionValue(createCacheItem(title));
  }

  private @Nullable Valuation evaluateDownload(
      Title title, boolean confinedAtPeer, int attendeeCount) {
    Copy copy = copies.findCopy(title);
    if (endedCopies.isMissingSubstitute(title) && removals.allowsCaching(title)) {
      return new Valuation(EnergyUse.CUSTODY, 0, 0);
    }
    if ((copy != null && copy.isWhole()) || !isObtainable(title)) {
      return null;
    }
    CacheItem item = createCacheItem(title);
    if (isAwaitedByApp(title)) {
      return evaluateRequest(title);
    }
    if (copy != null && copy.isPinned()) {
      return new Valuation(EnergyUse.CUSTODY, REPAIR_PRIORITY - item.missingBytes(), EVICT_ANY);
    }
    if (!removals.allowsCaching(title) || catalog.getScopes().isForeign(title)) {
      return null;
    }
    return attendeeCount > 0
        ? policy.evaluateImport(item, confinedAtPeer, attendeeCount)
        : policy.evaluateDownload(item, confinedAtPeer);
  }

  private CacheItem createCacheItem(Title title) {
    long missingBytes = copies.getMissingBytes(title);
    return new CacheItem(
        title.getSlot(),
        title.getKey(),
        title.getSizeBytes(),
        missingBytes,
        (double) (copies.getUsedBytes() + missingBytes) / cacheBytes,
        assignedTitles.isAssigned(title));
  }
}
