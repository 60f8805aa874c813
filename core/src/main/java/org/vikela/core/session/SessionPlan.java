package org.vikela.core.session;

import org.vikela.core.discovery.EnergyUse;

/**
 * What one end may do in a session. It is fixed when the session opens.
 *
 * @param crowded whether more devices are in range than can all meet each other, so that the peer
 *     is a sample and says little about the device's habits
 * @param directOnly whether notes must not seek carriers, because this end bypassed the pacing of a
 *     crowd
 */
public record SessionPlan(boolean crowded, boolean directOnly, Admission admission) {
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
