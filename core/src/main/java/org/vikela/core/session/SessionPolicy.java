package org.vikela.core.session;

import org.vikela.core.discovery.EnergyUse;

/** Decides what sessions may move, and on which channel. */
public interface SessionPolicy {
  int NO_CHANNEL = -1;

  /**
   * Returns the plan of a session that either end has just opened. By default, a crowd's shared
   * channels carry no file that nobody requested.
   */
  default SessionPlan createPlan(Session session, boolean crowded) {
    return new SessionPlan(crowded, crowded ? EnergyUse.REQUESTED_FILES : EnergyUse.PREFETCH);
  }

  /**
   * Returns the channel of a new Wi-Fi group for the backlog of {@code session}, or {@link
   * #NO_CHANNEL} to be asked again in a later step.
   */
  int selectChannel(Session session);

  /**
   * Reports that the device is in, or entering, a group on {@code channel}, or {@link #NO_CHANNEL}.
   */
  default void onGroupChanged(int channel) {}
}
