package org.vikela.core.cache;

import org.jspecify.annotations.Nullable;

/** Chooses what to prefetch and what to evict. Requests, custody and repair do not depend on it. */
public interface CachePolicy {
  /**
   * Returns the value of prefetching {@code item}, or null if it is not worth its bytes.
   *
   * @param confinedAtPeer whether the holder knows of no copy outside its own village
   */
  @Nullable Valuation evaluateDownload(CacheItem item, boolean confinedAtPeer);

  /** Returns a non-negative value of keeping {@code item}; the lowest is evicted first. */
  double getRetentionValue(CacheItem item);

  /** Returns whether devices other than the publisher protect a title's last copy. */
  boolean usesCustody();

  /** Returns whether a device in a crowd claims titles by the demand of its whole village. */
  boolean importsForVillage();
}
