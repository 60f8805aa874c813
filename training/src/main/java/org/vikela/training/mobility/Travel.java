package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.List;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.generate.Sampler;
import org.vikela.training.mobility.LocationSchedule.Place;
import org.vikela.training.mobility.LocationSchedule.Stop;
import org.vikela.training.mobility.RuralMap.Village;

/** Turns a visit into a round trip along the roads, and records the trip that could be declared. */
final class Travel {
  private static final double WALKING_KM_PER_HOUR = 5;
  private static final double VEHICLE_KM_PER_HOUR = 20;

  final List<PlannedTrip> trips = new ArrayList<>();

  private final Sampler sampler;
  private final RuralMap map;
  private final LocationSchedule locations;
  private final double centreRate;
  private final double wayRate;
  private final double maxWalkingKm;

  /**
   * Draws the habits of travel.
   *
   * @param sociability from 0 to 1, how much travellers meet others on their way
   */
  Travel(Sampler sampler, RuralMap map, LocationSchedule locations, double sociability) {
    this.sampler = sampler;
    this.map = map;
    this.locations = locations;
    centreRate = sampler.nextUniform(0.25, 0.6);
    wayRate = sociability;
    maxWalkingKm = sampler.nextUniform(5, 10);
  }

  Place getCentre(Village village) {
    return new Place("centre-" + village.name, centreRate, RuralMap.NONE);
  }

  /** Sends {@code device} to {@code target} for {@code stops}, arriving at about {@code hour}. */
  void addVisit(int device, Village target, double hour, Stop... stops) {
    Village home = map.getHome(device);
    List<Stop> roundTrip = listWayStops(home, target);
    double wayHours = roundTrip.stream().mapToDouble(Stop::hours).sum();
    roundTrip.addAll(List.of(stops));
    roundTrip.addAll(listWayStops(target, home));
    double departureHour = hour - wayHours;
    if (locations.addRoundTrip(device, departureHour, roundTrip) && !home.equals(target)) {
      double decisionHour = Math.max(0, departureHour - sampler.nextLogUniform(0.1, 12));
      trips.add(
          new PlannedTrip(
              trips.size(),
              LocationSchedule.toMicros(decisionHour),
              device,
              target.name,
              LocationSchedule.toMicros(departureHour)));
    }
  }

  private List<Stop> listWayStops(Village origin, Village target) {
    List<Stop> stops = new ArrayList<>();
    double speed =
        origin.computeDistanceKm(target) < maxWalkingKm ? WALKING_KM_PER_HOUR : VEHICLE_KM_PER_HOUR;
    Village previous = origin;
    for (Village village : origin.equals(target) ? List.<Village>of() : origin.findWay(target)) {
      Village outer = village.townDistanceKm > previous.townDistanceKm ? village : previous;
      double hours = previous.computeDistanceKm(village) / speed * sampler.nextLogNormal(0, 0.2);
      stops.add(new Stop(new Place("road-" + outer.name, 0.7 * wayRate, RuralMap.NONE), hours));
      stops.add(new Stop(getCentre(village), sampler.nextExponential(0.2 * wayRate)));
      previous = village;
    }
    return stops;
  }
}
