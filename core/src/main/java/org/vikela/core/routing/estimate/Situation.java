package org.vikela.core.routing.estimate;

import org.jspecify.annotations.Nullable;

/**
 * What a device knows of the present besides its meetings.
 *
 * @param neighborCount the devices that are audible now
 * @param online whether the device has an uplink now
 */
public record Situation(int neighborCount, @Nullable Trip trip, boolean online) {}
