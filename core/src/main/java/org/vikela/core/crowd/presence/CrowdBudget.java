package org.vikela.core.crowd.presence;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

/** Reserves energy for the links that peers open, which a device cannot refuse. */
public final class CrowdBudget {
  private static final int LOW_ENERGY_SESSIONS = 12;
  private static final int RESERVED_SESSIONS = 48;

  private final Discovery discovery;
  private final double sessionJoules;

  public CrowdBudget(Discovery discovery, RadioProfile radio) {
    this.discovery = discovery;
    // A radio with a link also receives, and pays for, any broadcast that is on the air.
    double watts =
        radio.channel().broadcastNeedsLink()
            ? radio.link().idleWatts()
            : radio.power().receiveWatts();
    double seconds = (double) radio.link().setupMicros() / Micros.SECOND + 1;
    sessionJoules = radio.link().setupJoules() + watts * seconds;
  }

  public boolean canDeliverUrgentNotes() {
    return discovery.getSpareJoules(EnergyUse.URGENT_NOTES) > 0;
  }

  /** Returns whether only the delivery of urgent notes is worth a session. */
  public boolean isLow() {
    return discovery.getSpareJoules(EnergyUse.ROUTINE_NOTES) < LOW_ENERGY_SESSIONS * sessionJoules;
  }

  /** Returns what the file class {@code use} may spend; at least 0. */
  public double getFileJoules(EnergyUse use) {
    double unreservedJoules =
        discovery.getSpareJoules(EnergyUse.ROUTINE_NOTES) - RESERVED_SESSIONS * sessionJoules;
    return Math.max(0, Math.min(discovery.getSpareJoules(use), unreservedJoules));
  }
}
