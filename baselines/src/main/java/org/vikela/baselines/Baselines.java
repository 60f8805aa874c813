package org.vikela.baselines;

import org.vikela.baselines.listening.ListeningBaselines;
import org.vikela.core.PolicySet;
import org.vikela.core.kernel.Policies;

/** Resolves the policy names of a run. */
public final class Baselines {
  private Baselines() {}

  public static PolicySet selectPolicies(Policies names) {
    return new PolicySet(ListeningBaselines::createPolicy);
  }
}
