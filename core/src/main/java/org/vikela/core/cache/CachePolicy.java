package org.vikela.core.cache;

import org.jspecify.annotations.Nullable;

/** Chooses what to prefetch and what to evict. Requests, custody and repair do not depend on it. */
public interface CachePolicy {
  /** Creates a device's policy. */
  @FunctionalInterface
  interface Factory {
    Factory DEFAULT = UtilityPolicy::new;

    CachePolicy createPolicy(CacheKnowledge knowledge);
  }

  /**
   * Returns the value of prefetching {@code item}, or null if it is not worth its bytes.
   *
   * @param confinedAtPeer whether the holder knows of no copy outside its own village
   */
  @Nullable Valuation evaluateDownload(CacheItem item, boolean confinedAtPeer);

  /**
   * Like {@link #evaluateDownload}, in a crowd, where all downloads share the airtime.
   *
   * @param attendeeCount how many members of this device's village are present, itself included
   */
  default @Nullable Valuation evaluateImport(
      CacheItem item, boolean confinedAtPeer, int attendeeCount) {
    return evaluateDownload(item, confinedAtPeer);
  }

  /** Returns a non-negative value of keeping {@code item}; the lowest is evicted first. */
  double getRetentionValue(CacheItem item);

  /** Returns whether devices other than the publisher protect a title's last copy. */
  boolean usesCustody();
}
