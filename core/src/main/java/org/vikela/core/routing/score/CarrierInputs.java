package org.vikela.core.routing.score;

import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.Costs;
import org.vikela.core.routing.estimate.RouteTable;
import org.vikela.core.routing.estimate.Routes;
import org.vikela.core.routing.estimate.Signal;
import org.vikela.core.routing.estimate.Trip;

/** Turns an advert into a network's inputs for one destination. A change needs new weights. */
public final class CarrierInputs {
  private static final Signal[] SIGNALS = Signal.values();
  private static final int LOCATION_COUNT = 4;
  private static final int ROUTE_COUNT = 7 + Advert.LATER_HOURS.size();
  private static final int TRIP_COUNT = 6;

  /** The inputs that describe one carrier. */
  private static final int CARRIER_COUNT =
      LOCATION_COUNT + SIGNALS.length + ROUTE_COUNT + TRIP_COUNT;

  /** The first of the other carrier's inputs, which say where the two are, are inputs too. */
  private static final int SHARED_COUNT = LOCATION_COUNT + 7;

  /** The inputs that describe one carrier in a meeting. */
  public static final int MEETING_COUNT = CARRIER_COUNT + SHARED_COUNT + 1;

  /** The inputs about uplinks, which follow the others. The last two are the other carrier's. */
  private static final int UPLINK_COUNT = 10 + Advert.LATER_HOURS.size();

  /** The inputs that describe one carrier in a meeting in which either reaches an uplink. */
  public static final int UPLINK_MEETING_COUNT = MEETING_COUNT + UPLINK_COUNT;

  private static final float HOUR_MINUTES = 60;

  private final Advert advert;
  private final Address destination;
  private final int landmarkRow;
  private final float[] values;
  private int count;

  private CarrierInputs(Advert advert, Address destination, float[] values) {
    this.advert = advert;
    this.destination = destination;
    this.values = values;
    landmarkRow = advert.findLandmark(destination);
  }

  /** Returns a meeting's inputs, of which the first {@link #CARRIER_COUNT} are set. */
  private static float[] describeCarrier(Advert advert, Address destination, int inputCount) {
    CarrierInputs inputs = new CarrierInputs(advert, destination, new float[inputCount]);
    inputs.addLocation();
    for (Signal signal : SIGNALS) {
      inputs.addValue(advert.getSignal(signal));
    }
    inputs.addRoutes();
    Trip trip = advert.trip();
    if (trip != null) {
      inputs.addTrip(trip);
    }
    if (inputCount > MEETING_COUNT) {
      inputs.count = MEETING_COUNT;
      inputs.addUplink();
    }
    return inputs.values;
  }

  /** Returns the inputs of {@code first}, and those of {@code second}. */
  public static float[][] describeMeeting(Advert first, Advert second, Address destination) {
    int inputCount =
        first.reachesUplink() || second.reachesUplink() ? UPLINK_MEETING_COUNT : MEETING_COUNT;
    float[][] inputs = {
      describeCarrier(first, destination, inputCount),
      describeCarrier(second, destination, inputCount)
    };
    // A random partner says nothing, and scores that depended on it would pass tokens in circles.
    if (first.isInCrowd() || second.isInCrowd()) {
      return inputs;
    }
    for (int side = 0; side < inputs.length; side++) {
      System.arraycopy(inputs[1 - side], 0, inputs[side], CARRIER_COUNT, SHARED_COUNT);
      inputs[side][MEETING_COUNT - 1] =
          first.address().village() == second.address().village() ? 0 : 1;
      if (inputCount > MEETING_COUNT) {
        System.arraycopy(inputs[1 - side], MEETING_COUNT, inputs[side], inputCount - 2, 2);
      }
    }
    return inputs;
  }

  /** Adds where the carrier lives and where it is now, relative to the destination. */
  private void addLocation() {
    boolean resident = advert.address().village() == destination.village();
    float homeProximity = scaleLandmarkCost(advert.routes().villageCosts());
    float destinationRecency = 0;
    for (Advert.Sighting sighting : advert.sightings()) {
      if (destination.hasRecipient(sighting.peer().device())) {
        destinationRecency = computeDecay(sighting.ageMinutes(), 6);
      }
    }
    addValue(resident ? 1 : 0);
    addValue(resident ? 0 : 2 * advert.computeVillageShare(destination.village()));
    addValue(2 * destinationRecency);
    addValue(homeProximity);
  }

  /** Adds the routes to the destination's landmark, now and on average, and to the device. */
  private void addRoutes() {
    RouteTable landmarks = advert.routes().landmarks();
    RouteTable devices = advert.routes().devices();
    boolean busy = landmarks.findRow(Routes.getBusyKey(destination.device())) >= 0;
    int deviceRow = devices.findRow(destination.device());
    addValue(busy ? 1 : 0);
    for (int measure : new int[] {Costs.REACH, Costs.PROXIMITY}) {
      float current = scaleCost(advert.currentCosts().getCost(landmarkRow, measure));
      addValue(current);
      addValue(2 * (current - scaleCost(landmarks.getCost(landmarkRow, measure))));
      addValue(busy ? current : scaleCost(devices.getCost(deviceRow, measure)));
    }
    addLaterReach(landmarkRow);
  }

  /** Adds the route to an uplink, and how near to one the destination is. */
  private void addUplink() {
    Routes routes = advert.routes();
    int row = routes.landmarks().findRow(Routes.UPLINK_KEY);
    boolean online = advert.offlineMinutes() == 0;
    float proximity = scaleCost(online ? 0 : advert.currentCosts().getCost(row, Costs.PROXIMITY));
    // A destination that is too far to be a landmark is reached through a hub or not at all.
    float downlink = scaleCost(landmarkRow < 0 ? 0 : routes.getDownlinkCost(landmarkRow));
    addValue(online ? 2 : 0);
    addValue(2 * computeDecay(advert.offlineMinutes(), 4));
    addValue(scaleCost(online ? 0 : advert.currentCosts().getCost(row, Costs.REACH)));
    addValue(proximity);
    addValue(scaleCost(routes.landmarks().getCost(row, Costs.PROXIMITY)));
    addValue(scaleCost(row < 0 ? Costs.MAX_COST : routes.villageCosts()[row] & 0xff));
    addValue(downlink);
    addValue(proximity * Math.max(0, downlink) / 2);
    addLaterReach(row);
  }

  private void addLaterReach(int row) {
    int timeCount = Advert.LATER_HOURS.size();
    for (int time = 0; time < timeCount; time++) {
      addValue(
          scaleCost(row < 0 ? Costs.MAX_COST : advert.laterCosts()[row * timeCount + time] & 0xff));
    }
  }

  /** Adds whether the trip helps the destination, and how far it has got. All are 0 without one. */
  private void addTrip(Trip trip) {
    int leadMinutes = trip.leadMinutes();
    float weight = leadMinutes < 0 ? computeDecay(-leadMinutes, 4) : computeDecay(leadMinutes, 24);
    float direct = trip.village() == destination.village() ? 2 * weight : 0;
    float gain =
        scaleLandmarkCost(advert.tripCosts()) - scaleLandmarkCost(advert.routes().villageCosts());
    addValue(weight);
    addValue(direct);
    addValue(2 * weight * Math.max(-1, Math.min(1.5f, gain)));
    addValue(2 * computeDecay(Math.abs(leadMinutes), 1.5f));
    addValue(leadMinutes < 0 ? weight : 0);
    addValue(2 * advert.computeVillageShare(trip.village()));
  }

  private void addValue(float value) {
    values[count++] = value;
  }

  private float scaleLandmarkCost(byte[] costs) {
    return scaleCost(landmarkRow < 0 ? Costs.MAX_COST : costs[landmarkRow] & 0xff);
  }

  /** Returns 2 for a cost of 0. Differences among very poor routes count for less. */
  private static float scaleCost(int cost) {
    float logCost = cost / Costs.COST_PER_LOG_UNIT;
    return 2 - logCost / (1 + logCost / 8);
  }

  private static float computeDecay(int minutes, float hours) {
    return (float) StrictMath.exp(-minutes / (hours * HOUR_MINUTES));
  }
}
