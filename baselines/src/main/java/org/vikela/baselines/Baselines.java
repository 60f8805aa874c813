package org.vikela.baselines;

import java.util.List;
import java.util.stream.Stream;
import org.vikela.baselines.caching.CachingBaselines;
import org.vikela.baselines.listening.ListeningBaselines;
import org.vikela.baselines.routing.RoutingBaselines;
import org.vikela.core.PolicySet;
import org.vikela.core.crowd.CrowdPolicy;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;

/** Resolves the policy names of a run. */
public final class Baselines {
  /** The settings of all baselines. */
  public static final List<Parameter> PARAMETERS =
      Stream.of(
              RoutingBaselines.PARAMETERS,
              ListeningBaselines.PARAMETERS,
              CachingBaselines.PARAMETERS)
          .flatMap(List::stream)
          .toList();

  private static final String PAIRWISE = "pairwise";

  public static final List<String> CROWD_NAMES = List.of(Policies.OWN, PAIRWISE);

  private static final CrowdPolicy.Factory PAIRWISE_FACTORY =
      (kernel, sessions, discovery, files) -> new PairwisePolicy(kernel);

  private Baselines() {}

  public static PolicySet selectPolicies(Policies names) {
    return new PolicySet(
        RoutingBaselines.getFactory(names.routing()),
        ListeningBaselines::createPolicy,
        CachingBaselines.getFactory(names),
        names.crowd().equals(PAIRWISE) ? PAIRWISE_FACTORY : CrowdPolicy::new,
        PARAMETERS);
  }
}
