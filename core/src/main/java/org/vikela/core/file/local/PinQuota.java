package org.vikela.core.file.local;

import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/** Limits the copies that a device pins voluntarily. Required custody may exceed it. */
final class PinQuota {
  /** The share of the cache, less the device's own titles, that pinned copies may fill. */
  private static final double SHARE = 0.5;

  /** A device that is alone in its village keeps more of its cache for titles in transit. */
  private static final double RELAY_SHARE = 0.1;

  private final Copies copies;
  private final CacheKnowledge knowledge;
  private final long cacheBytes;

  PinQuota(Copies copies, CacheKnowledge knowledge, long cacheBytes) {
    this.copies = copies;
    this.knowledge = knowledge;
    this.cacheBytes = cacheBytes;
  }

  boolean hasRoomFor(Copy added) {
    long sharedBytes = cacheBytes;
    long pinnedBytes = added.isPinned() ? 0 : added.getHeldBytes();
    for (Copy copy : copies.getAll()) {
      if (copy.isPublished()) {
        sharedBytes -= copy.getHeldBytes();
      } else if (copy.isPinned()) {
        pinnedBytes += copy.getHeldBytes();
      }
    }
    return pinnedBytes <= sharedBytes * (knowledge.isAloneInVillage() ? RELAY_SHARE : SHARE);
  }
}
