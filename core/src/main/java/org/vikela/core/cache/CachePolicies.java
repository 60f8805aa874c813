package org.vikela.core.cache;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;

/** The selectable cache policies. */
public final class CachePolicies {
  private static final String LRU = "lru";
  private static final String LFU = "lfu";

  public static final List<String> NAMES = List.of(Policies.OWN, LRU, LFU);

  private CachePolicies() {}

  public static List<Parameter> listParameters() {
    List<Parameter> parameters = new ArrayList<>(UtilityWeights.PARAMETERS);
    parameters.addAll(BaselinePolicy.PARAMETERS);
    parameters.addAll(DemandTable.PARAMETERS);
    return parameters;
  }

  public static CachePolicy createPolicy(Policies policies, CacheKnowledge knowledge) {
    return switch (policies.caching()) {
      case LRU -> BaselinePolicy.createLru(policies, knowledge);
      case LFU -> BaselinePolicy.createLfu(policies, knowledge);
      default -> new UtilityPolicy(UtilityWeights.read(policies), knowledge);
    };
  }
}
