package org.vikela.core.crowd.planner;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.discovery.EnergyUse;

/**
 * The constraints on the round that is being planned.
 *
 * @param assignedDevices the devices that have not reported since their last assignment
 * @param growing whether so many devices are arriving that a broadcast would have to be repeated
 */
record RoundState(
    Set<Integer> assignedDevices,
    boolean growing,
    double minBroadcastReceivers,
    double minBroadcastRatio) {
  boolean isAvailable(Attendee attendee) {
    return !attendee.status().busy()
        && !attendee.status().lowEnergy()
        && !assignedDevices.contains(attendee.getIndex());
  }

  /**
   * Returns the available candidate with the most energy for {@code use}, if it has {@code
   * minJoules}. So devices rotate as they spend it.
   */
  @Nullable Attendee selectByEnergy(List<Attendee> candidates, EnergyUse use, double minJoules) {
    double bestJoules = minJoules;
    Attendee best = null;
    for (Attendee candidate : candidates) {
      if (candidate.status().getSpareJoules(use) >= bestJoules && isAvailable(candidate)) {
        best = candidate;
        bestJoules = candidate.status().getSpareJoules(use);
      }
    }
    return best;
  }
}
