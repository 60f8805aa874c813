package org.vikela.core.routing.estimate;

import org.jspecify.annotations.Nullable;

/**
 * What a device knows of the present besides its meetings.
 *
 * @param neighborCount the devices that are audible now
 * @param outsideContactsPerDay how often any device of the village meets another village
 */
public record Situation(int neighborCount, @Nullable Trip trip, double outsideContactsPerDay) {
  /** Describes a device whose village is not isolated. */
  public Situation(int neighborCount, @Nullable Trip trip) {
    this(neighborCount, trip, Double.POSITIVE_INFINITY);
  }
}
