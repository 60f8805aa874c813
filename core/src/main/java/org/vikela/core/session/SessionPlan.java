package org.vikela.core.session;

import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.platform.LinkClass;

/**
 * What one end may do in a session. It is fixed when the session opens.
 *
 * @param linkClass only the peer of a {@code LOCAL} session is a neighbor
 * @param betweenSites whether the link's bytes are paid for: it is metered, or it is the uplink of
 *     a node of release 0.5.0, which speaks as over a local link
 * @param crowded whether this end had a crowd of neighbors, so that the pair is unlikely to meet
 *     again
 * @param directOnly whether notes must not seek carriers, because this end bypassed the pacing of a
 *     crowd
 */
public record SessionPlan(
    LinkClass linkClass,
    boolean betweenSites,
    boolean crowded,
    boolean directOnly,
    Admission admission,
    ByteBudget byteBudget) {
  public boolean isMetered() {
    return linkClass == LinkClass.METERED;
  }

  public boolean isNarrowband() {
    return linkClass == LinkClass.NARROWBAND;
  }

  /** Returns whether the session stays open while idle, and sends only changes. */
  public boolean isPersistent() {
    return linkClass != LinkClass.LOCAL;
  }

  /** Decides which files this end sends. */
  @FunctionalInterface
  public interface Admission {
    /**
     * Called once for each fetched file, before its first batch; {@code byteCount} is what the peer
     * lacks.
     */
    boolean admitsTransfer(EnergyUse use, long byteCount);
  }
}
