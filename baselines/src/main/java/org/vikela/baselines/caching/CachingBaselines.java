package org.vikela.baselines.caching;

import java.util.List;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;

/** Resolves the {@code caching} setting. */
public final class CachingBaselines {
  /** Whether a title that another device waits for may evict one with a lower score. */
  private static final Parameter REPLACES =
      Parameter.createSwitch("caching.baseline_replaces", true);

  /** Whether downloads are ordered by score per byte, and not by score and then at random. */
  private static final Parameter SIZE_AWARE =
      Parameter.createSwitch("caching.baseline_size_aware", true);

  public static final List<String> NAMES = List.of(Policies.OWN, "lru", "lfu");
  public static final List<Parameter> PARAMETERS = List.of(REPLACES, SIZE_AWARE);

  private static final double MINUTES_PER_DAY = 24 * 60;

  private CachingBaselines() {}

  public static CachePolicy.Factory getFactory(Policies policies) {
    boolean replaces = policies.isEnabled(REPLACES);
    boolean sizeAware = policies.isEnabled(SIZE_AWARE);
    return switch (policies.caching()) {
      case Policies.OWN -> CachePolicy.Factory.DEFAULT;
      case "lru" ->
          knowledge ->
              new ScorePolicy(knowledge, CachingBaselines::getRecency, replaces, sizeAware);
      case "lfu" ->
          knowledge ->
              new ScorePolicy(knowledge, CachingBaselines::getFrequency, replaces, sizeAware);
      default ->
          throw new IllegalArgumentException(
              "caching must be one of " + NAMES + ", got '" + policies.caching() + "'");
    };
  }

  /** Returns a value in (0, 1] that falls with the time since the last reference. */
  private static double getRecency(DemandTable demand, int slot) {
    return 1 / (1 + demand.getMinutesSinceReference(slot) / MINUTES_PER_DAY);
  }

  private static double getFrequency(DemandTable demand, int slot) {
    return demand.getRequesterCount(slot) + getRecency(demand, slot);
  }
}
