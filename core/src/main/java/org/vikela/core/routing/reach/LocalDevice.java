package org.vikela.core.routing.reach;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;

/**
 * What the estimator needs to know about its own device at one instant.
 *
 * @param busyDestination whether the device is worth a route of its own outside its village
 * @param nowMicros the time since the device's first boot
 */
public record LocalDevice(Member self, Roster roster, boolean busyDestination, long nowMicros) {}
