package org.vikela.baselines.caching;

import org.vikela.core.cache.CacheItem;
import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.cache.Valuation;
import org.vikela.core.discovery.EnergyUse;

/**
 * Fills free space with whatever peers hold, evicts the title with the lowest score, and takes no
 * custody. A request of the app, or one that is heard of, is a reference to its title.
 */
record ScorePolicy(CacheKnowledge knowledge, Scorer scorer, boolean replaces, boolean sizeAware)
    implements CachePolicy {
  /** Added to the score of a download, so that titles without a reference have an order too. */
  private static final double BASE_SCORE = 0.1;

  @FunctionalInterface
  interface Scorer {
    double computeScore(DemandTable demand, int slot);
  }

  @Override
  public Valuation evaluateDownload(CacheItem item, boolean confinedAtPeer) {
    double score = getRetentionValue(item);
    double priority =
        (score + BASE_SCORE * (1 + knowledge.getOwnRank(item.key())))
            * (sizeAware ? 1 : item.sizeBytes())
            / (1.0 + item.missingBytes());
    return knowledge.getDemand().hasOpenDemand(item.slot())
        ? new Valuation(EnergyUse.CUSTODY, priority, replaces ? score : 0)
        : new Valuation(EnergyUse.PREFETCH, priority, 0);
  }

  @Override
  public double getRetentionValue(CacheItem item) {
    return scorer.computeScore(knowledge.getDemand(), item.slot());
  }

  @Override
  public boolean usesCustody() {
    return false;
  }
}
