package org.vikela.core.routing.forecast;

import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.Costs;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** A carrier that took tokens from a sender at {@code timeMicros}, and its routes at the time. */
public record GivenCopy(long timeMicros, float reach, float proximity) {
  /** A sender remembers this many for each destination. */
  public static final int MAX_COUNT = 12;

  private static final int TIME = 1;
  private static final int REACH = 2;
  private static final int PROXIMITY = 3;

  public static GivenCopy of(long timeMicros, Advert carrier, Address destination) {
    return new GivenCopy(
        timeMicros,
        carrier.computeRouteValue(destination, Costs.REACH),
        carrier.computeRouteValue(destination, Costs.PROXIMITY));
  }

  static GivenCopy read(FieldReader fields) {
    return new GivenCopy(
        fields.getVarint(TIME), fields.getFloat(REACH), fields.getFloat(PROXIMITY));
  }

  FieldWriter toFields() {
    return new FieldWriter()
        .writeVarint(TIME, timeMicros)
        .writeFloat(REACH, reach)
        .writeFloat(PROXIMITY, proximity);
  }
}
