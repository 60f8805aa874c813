package org.vikela.core.crowd;

import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Neighbor;
import org.vikela.core.session.PartnerPolicy;

/** The {@code capped} baseline: among many neighbors, dial a random one about every 8 minutes. */
final class CappedPartners implements PartnerPolicy {
  private static final long NEIGHBOR_WINDOW_MICROS = 2 * Micros.MINUTE;
  private static final long MIN_INTERVAL_MICROS = 4 * Micros.MINUTE;
  private static final long MAX_INTERVAL_MICROS = 12 * Micros.MINUTE;

  private final CrowdContext context;
  private long nextConnectMicros = Long.MIN_VALUE;

  CappedPartners(CrowdContext context) {
    this.context = context;
  }

  @Override
  public boolean shouldConnect(Neighbor neighbor, boolean reopening) {
    if (context.getNowMicros() < nextConnectMicros) {
      return false;
    }
    if (context.sessions().getNeighborhood().listHeardWithin(NEIGHBOR_WINDOW_MICROS).size()
        > CrowdDetector.MIN_NEIGHBORS) {
      nextConnectMicros =
          context.getNowMicros()
              + context.kernel().getRandom().nextLong(MIN_INTERVAL_MICROS, MAX_INTERVAL_MICROS);
    }
    return true;
  }
}
