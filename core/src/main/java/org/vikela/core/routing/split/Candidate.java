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
  public static Candidate of(CarrierProfile profile, @Nullable Member destination, Origin origin) {
    Route route = profile.findRoute(destination);
    boolean visiting =
        destination != null
            && !route.resident()
            && profile.activity().lastVillage() == destination.villageIndex();
    return new Candidate(route, visiting, origin);
  }

  public Candidate withOrigin(Origin newOrigin) {
    return new Candidate(route, visiting, newOrigin);
  }
}
