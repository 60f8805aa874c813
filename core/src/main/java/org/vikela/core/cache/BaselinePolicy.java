package org.vikela.core.cache;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;

/**
 * The {@code lru} and {@code lfu} baselines. A request of the app, or one that is heard of, is a
 * reference to its title. They fill free space with whatever peers hold, and take no custody.
 */
final class BaselinePolicy implements CachePolicy {
  /** Whether a title with another device's open request may evict a lower-scoring one. */
  private static final Parameter REPLACES =
      Parameter.createSwitch("caching.baseline_replaces", true);

  /** Whether downloads are ordered by score per byte, and not by score and then at random. */
  private static final Parameter SIZE_AWARE =
      Parameter.createSwitch("caching.baseline_size_aware", true);

  /**
   * Whether claims in a crowd are weighted by the requests of the whole village. That leaves about
   * a quarter fewer requests unmet. It is off because it is the utility policy's own valuation, not
   * a setting of LRU or LFU; turn it on to measure what eviction and prefetching add to it. See
   * journal/file-cache.md.
   */
  private static final Parameter IMPORTS =
      Parameter.createSwitch("caching.baseline_imports", false);

  static final List<Parameter> PARAMETERS = List.of(REPLACES, SIZE_AWARE, IMPORTS);

  /** Added to the score of a download, so that titles without a reference have an order too. */
  private static final double BASE_SCORE = 0.1;

  private final CacheKnowledge knowledge;
  private final IntToDoubleFunction scoreBySlot;
  private final boolean replaces;
  private final boolean sizeAware;
  private final boolean imports;

  private BaselinePolicy(
      Policies policies, CacheKnowledge knowledge, IntToDoubleFunction scoreBySlot) {
    this.knowledge = knowledge;
    this.scoreBySlot = scoreBySlot;
    replaces = policies.isEnabled(REPLACES);
    sizeAware = policies.isEnabled(SIZE_AWARE);
    imports = policies.isEnabled(IMPORTS);
  }

  static BaselinePolicy createLru(Policies policies, CacheKnowledge knowledge) {
    return new BaselinePolicy(policies, knowledge, slot -> getRecency(knowledge.getDemand(), slot));
  }

  static BaselinePolicy createLfu(Policies policies, CacheKnowledge knowledge) {
    DemandTable demand = knowledge.getDemand();
    return new BaselinePolicy(
        policies, knowledge, slot -> demand.getRequesterCount(slot) + getRecency(demand, slot));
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
    return scoreBySlot.applyAsDouble(item.slot());
  }

  @Override
  public boolean usesCustody() {
    return false;
  }

  @Override
  public boolean importsForVillage() {
    return imports;
  }

  /** Returns a value in (0, 1] that falls with the time since the last reference. */
  private static double getRecency(DemandTable demand, int slot) {
    return 1 / (1 + demand.getMinutesSinceReference(slot) / (double) MinuteClock.DAY);
  }
}
