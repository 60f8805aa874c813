package org.vikela.baselines;

import java.util.Objects;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.session.Session;
import org.vikela.core.session.SessionPlan;
import org.vikela.core.session.SessionPolicy;

/**
 * No admission control: any pair that meets in a crowd moves its requested files on a random
 * channel.
 */
record PairwisePolicy(Kernel kernel) implements SessionPolicy {
  @Override
  public SessionPlan.Admission createAdmission(Session session, boolean crowded) {
    return (use, byteCount) -> !crowded || use == EnergyUse.REQUESTED_FILES;
  }

  @Override
  public int selectChannel(Session session) {
    return kernel
        .getRandom()
        .nextInt(Objects.requireNonNull(kernel.getSettings().radio().wifi()).channelCount());
  }
}
