package org.vikela.core.routing.split;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.Route;

/**
 * One end of a meeting as a carrier of one note.
 *
 * @param visiting whether the device is an outsider that last met the destination's village
 */
public record Candidate(Route route, boolean visiting, Origin origin) {
  /** On a route of more than about two days, every chance to leave counts. */
  private static final int MAX_RESERVE_ROUTE_COST = 100;

  public static Candidate of(CarrierProfile profile, @Nullable Member destination, Origin origin) {
    Route route = profile.findRoute(destination);
    boolean visiting =
        destination != null
            && !route.resident()
            && profile.activity().lastVillage() == destination.villageIndex();
    return new Candidate(route, visiting, origin);
  }

  /** Returns whether the device is a sender that can afford to hold back tokens. */
  public boolean canReserve() {
    return origin == Origin.SENDER && route.meanCost() <= MAX_RESERVE_ROUTE_COST;
  }

  public Candidate withOrigin(Origin newOrigin) {
    return new Candidate(route, visiting, newOrigin);
  }
}
