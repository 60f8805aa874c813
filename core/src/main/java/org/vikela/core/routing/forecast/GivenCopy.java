package org.vikela.core.routing.forecast;

import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.Costs;

/** A carrier that took tokens from a sender at {@code timeMicros}, and its routes at the time. */
public record GivenCopy(long timeMicros, float reach, float proximity) {
  /** A sender remembers this many for each destination. */
  public static final int MAX_COUNT = 12;

  public static GivenCopy of(long timeMicros, Advert carrier, Address destination) {
    return new GivenCopy(
        timeMicros,
        carrier.computeRouteValue(destination, Costs.REACH),
        carrier.computeRouteValue(destination, Costs.PROXIMITY));
  }
}
