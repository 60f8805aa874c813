package org.vikela.core.routing.estimate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What a device says of itself as a carrier at the start of a session. Both ends score from the two
 * adverts alone, so they agree on every split.
 *
 * @param routeAgeMinutes the time since the start of the timetable in {@code routes}
 * @param currentCosts the landmarks' costs at this hour
 * @param laterCosts for each landmark, its reach after each of {@link #LATER_HOURS}
 * @param tripCosts for each landmark, the proximity of the village of {@code trip}; otherwise empty
 * @param offlineMinutes the time since the device had an uplink, at most {@link #MAX_AGE_MINUTES};
 *     0 while it has one
 */
public record Advert(
    Address address,
    Routes routes,
    int routeAgeMinutes,
    RouteTable currentCosts,
    byte[] laterCosts,
    byte[] signals,
    List<Sighting> sightings,
    @Nullable Trip trip,
    byte[] tripCosts,
    int offlineMinutes) {
  public static final List<Integer> LATER_HOURS = List.of(3, 10);

  static final int MAX_SIGHTING_COUNT = 12;
  static final byte[] NO_COSTS = {};

  static final int MAX_AGE_MINUTES = Timetable.WEEK_HOURS * Timetable.HOUR_MINUTES;
  private static final int ROUTES = 1;
  private static final int ROUTE_AGE = 2;
  private static final int CURRENT_COSTS = 3;
  private static final int LATER_COSTS = 4;
  private static final int SIGNALS = 5;
  private static final int SIGHTINGS = 6;
  private static final int TRIP = 7;
  private static final int OFFLINE = 8;

  /** A peer that was met {@code ageMinutes} ago. */
  public record Sighting(Address peer, int ageMinutes) {
    private static final double DECAY_MINUTES = 90;
    private static final double[] WEIGHTS =
        IntStream.range(0, 12 * Timetable.HOUR_MINUTES)
            .mapToDouble(age -> StrictMath.exp(-age / DECAY_MINUTES))
            .toArray();

    /** Returns how much a meeting {@code ageMinutes} ago says about where a device is now. */
    static float computeWeight(int ageMinutes) {
      return ageMinutes < WEIGHTS.length ? (float) WEIGHTS[ageMinutes] : 0;
    }
  }

  /** Reads the advert of the device at {@code address}. */
  public static Advert read(Address address, FieldReader fields) {
    Routes routes = Routes.read(fields.getFields(ROUTES));
    RouteTable landmarks = routes.landmarks();
    ByteReader section = fields.getSection(SIGHTINGS);
    List<Sighting> sightings = new ArrayList<>();
    for (int count = section.readBounded(MAX_SIGHTING_COUNT); count > 0; count--) {
      sightings.add(new Sighting(Address.read(section), section.readBounded(MAX_AGE_MINUTES)));
    }
    Trip trip = null;
    byte[] tripCosts = NO_COSTS;
    if (fields.hasField(TRIP)) {
      section = fields.getSection(TRIP);
      int village = section.readBounded(Member.MAX_VERSION);
      trip = new Trip(village, section.readBounded(MAX_AGE_MINUTES) - Trip.DURATION_MINUTES);
      tripCosts = section.readRaw(landmarks.keys().length);
    }
    return new Advert(
        address,
        routes,
        fields.getBounded(ROUTE_AGE, MAX_AGE_MINUTES),
        new RouteTable(
            landmarks.keys(), fields.getSection(CURRENT_COSTS).readRaw(landmarks.costs().length)),
        fields.getSection(LATER_COSTS).readRaw(landmarks.keys().length * LATER_HOURS.size()),
        fields.getSection(SIGNALS).readRaw(Signal.COUNT),
        sightings,
        trip,
        tripCosts,
        fields.hasField(OFFLINE) ? fields.getBounded(OFFLINE, MAX_AGE_MINUTES) : MAX_AGE_MINUTES);
  }

  public FieldWriter toFields() {
    ByteWriter section = new ByteWriter().writeVarint(sightings.size());
    sightings.forEach(sighting -> sighting.peer.write(section).writeVarint(sighting.ageMinutes));
    FieldWriter fields =
        new FieldWriter()
            .writeFields(ROUTES, routes.toFields())
            .writeVarint(ROUTE_AGE, routeAgeMinutes)
            .writeBytes(CURRENT_COSTS, currentCosts.costs())
            .writeBytes(LATER_COSTS, laterCosts)
            .writeBytes(SIGNALS, signals)
            .writeBytes(SIGHTINGS, section.toByteArray());
    if (trip != null) {
      ByteWriter writer = new ByteWriter().writeVarint(trip.village());
      writer.writeVarint(trip.leadMinutes() + (long) Trip.DURATION_MINUTES).writeRaw(tripCosts);
      fields.writeBytes(TRIP, writer.toByteArray());
    }
    return offlineMinutes < MAX_AGE_MINUTES ? fields.writeVarint(OFFLINE, offlineMinutes) : fields;
  }

  /** Returns whether the device hears so many neighbors that it left out its timetable. */
  public boolean isInCrowd() {
    return routes.timetable() == null;
  }

  /** Returns whether the device has an uplink now, or a route to one. */
  public boolean reachesUplink() {
    return offlineMinutes == 0 || routes.landmarks().findRow(Routes.UPLINK_KEY) >= 0;
  }

  public float getSignal(Signal signal) {
    return signal.readValue(signals);
  }

  /**
   * Returns the row of the landmark that leads to {@code destination}: its own if it is known as a
   * busy destination, else its village's. The row is negative if there is neither.
   */
  public int findLandmark(Address destination) {
    int row = routes.landmarks().findRow(Routes.getBusyKey(destination.device()));
    return row >= 0 ? row : routes.landmarks().findRow(destination.village());
  }

  /**
   * Returns a cost that falls along a route to {@code destination}. Any route to the device itself
   * is cheaper than one to its village.
   */
  public int getRouteCost(Address destination) {
    int landmarkCost = currentCosts.getCost(findLandmark(destination), Costs.REACH);
    if (routes.isBusy(destination.device())) {
      return landmarkCost;
    }
    int row = routes.devices().findRow(destination.device());
    return routes.devices().getCost(row, Costs.REACH) + (row < 0 ? landmarkCost : 0);
  }

  /** Returns the share of the peers of the last hours that live in {@code village}. */
  public float computeVillageShare(int village) {

    float villageWeight = 0;
    float totalWeight = RecentMeetings.PRIOR_WEIGHT;
    for (Sighting sighting : sightings) {
      float weight = Sighting.computeWeight(sighting.ageMinutes);
      totalWeight += weight;
      villageWeight += sighting.peer.village() == village ? weight : 0;
    }
    return villageWeight / totalWeight;
  }
}
