package org.vikela.core.file.local;

import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/** Limits the copies that a device pins voluntarily. Required custody may exceed it. */
final class PinQuota {
  /** The share of the cache, less the device's own titles, that pinned copies may fill. */
  private static final double SHARE = 0.5;

  /** A device that is alone in its village keeps more of its cache for titles in transit. */
  private static final double RELAY_SHARE = 0.1;

  /** Once pinned copies exceed this share, no download that nobody awaits may add to them. */
  private static final double PREFETCH_SHARE = 0.7;

  /** The limit for titles assigned to other villages, which prefetched ones must not keep out. */
  private static final double ASSIGNED_SHARE = 0.8;

  private final Copies copies;
  private final CacheKnowledge knowledge;
  private final long cacheBytes;

  PinQuota(Copies copies, CacheKnowledge knowledge, long cacheBytes) {
    this.copies = copies;
    this.knowledge = knowledge;
    this.cacheBytes = cacheBytes;
  }

  boolean hasRoomFor(Copy added) {
    return hasRoomFor(
        added.isPinned() ? 0 : added.getHeldBytes(),
        knowledge.isAloneInVillage() ? RELAY_SHARE : SHARE);
  }

  /**
   * Returns whether a title that this device does not need may be downloaded. Without two other
   * custodians its copy cannot be evicted, so such copies must leave room for requests.
   */
  boolean allowsPrefetch(Title title, boolean isAssigned, long promisedBytes) {
    return knowledge.getEvidence().listCustodians(title.getSlot()).size() >= Custody.CUSTODIAN_COUNT
        || knowledge.getDemand().hasOpenDemand(title.getSlot())
        || hasRoomFor(promisedBytes, PREFETCH_SHARE)
        || (isAssigned && hasRoomFor(promisedBytes + title.getSizeBytes(), ASSIGNED_SHARE));
  }

  private boolean hasRoomFor(long addedBytes, double share) {
    long sharedBytes = cacheBytes;
    long pinnedBytes = addedBytes;
    for (Copy copy : copies.getAll()) {
      if (copy.isPublished()) {
        sharedBytes -= copy.getHeldBytes();
      } else if (copy.isPinned()) {
        pinnedBytes += copy.getHeldBytes();
      }
    }
    return pinnedBytes <= sharedBytes * share;
  }
}
