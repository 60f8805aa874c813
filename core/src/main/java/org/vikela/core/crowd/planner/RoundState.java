package org.vikela.core.crowd.planner;

import java.util.Set;
import org.vikela.core.crowd.beacon.Attendee;

/**
 * The constraints on the round that is being planned.
 *
 * @param assignedDevices the devices that have not reported since their last assignment
 * @param growing whether so many devices are arriving that a broadcast would have to be repeated
 */
record RoundState(Set<Integer> assignedDevices, boolean growing, double minBroadcastReceivers) {
  boolean isAvailable(Attendee attendee) {
    return !attendee.status().busy()
        && !attendee.status().lowEnergy()
        && !assignedDevices.contains(attendee.getIndex());
  }
}
