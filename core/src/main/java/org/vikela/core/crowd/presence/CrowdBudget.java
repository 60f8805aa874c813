package org.vikela.core.crowd.presence;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;

/** Reserves energy for the links that peers open, which a device cannot refuse. */
public final class CrowdBudget {
  private static final int LOW_ENERGY_SESSIONS = 12;
  private static final int RESERVED_SESSIONS = 48;

  /**
   * In one crowd, a device's own requests may spend this share of a budget at the expense of later
   * listening: a broadcast is not repeated, and a large file may never arrive by short contacts.
   */
  private static final double OVERDRAFT_SHARE = 0.06;

  /** The share of the budget's mean power that an overdraft leaves above minimal listening. */
  private static final double KEPT_LISTENING_SHARE = 0.05;

  private final DeviceClock clock;
  private final RadioProfile.Budget budget;
  private final Discovery discovery;
  private final double sessionJoules;
  private double peakJoules;

  public CrowdBudget(Kernel kernel, Discovery discovery) {
    RadioProfile radio = kernel.getSettings().radio();
    clock = kernel.getClock();
    budget = radio.budget();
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

  /** Starts a new overdraft; called on joining a crowd. */
  public void resetOverdraft() {
    peakJoules = clock.getReading().remainingJoules();
  }

  /** Returns what receiving a title that this device's app requested may spend; at least 0. */
  public double getOwnRequestJoules() {
    Reading reading = clock.getReading();
    peakJoules = Math.max(peakJoules, reading.remainingJoules());
    double overdraftJoules =
        OVERDRAFT_SHARE * budget.joules() - (peakJoules - reading.remainingJoules());
    double keptJoules =
        KEPT_LISTENING_SHARE * budget.joules() * reading.microsUntilCharge() / budget.periodMicros()
            + 2 * LOW_ENERGY_SESSIONS * sessionJoules;
    return Math.max(
        getFileJoules(EnergyUse.REQUESTED_FILES),
        Math.min(overdraftJoules, discovery.getSpareJoules(EnergyUse.ROUTINE_NOTES) - keptJoules));
  }
}
