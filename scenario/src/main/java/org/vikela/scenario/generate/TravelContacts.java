package org.vikela.scenario.generate;

import static org.vikela.scenario.generate.Sampler.HOUR_S;

import java.util.ArrayList;
import java.util.List;

/** Contacts between villages. A catchment is the villages of one clinic, which is in the first. */
record TravelContacts(Sampler sampler, ContactEmitter emitter, Period period) {
  // Daily probabilities.
  private static final double SUPERVISOR_TRIP_PROBABILITY = 0.7;
  private static final double ESCORT_PROBABILITY = 0.02;
  private static final double FAMILY_TRIP_PROBABILITY = 0.03;
  private static final double COURIER_PROBABILITY = 0.92;
  private static final double COURIER_STOP_PROBABILITY = 0.6;
  private static final double AMBULANCE_PROBABILITY = 0.8;

  private static final double TRIP_RATE_MU = -0.7;
  private static final double TRIP_RATE_SIGMA = 1.2;
  private static final int HOSTS_PER_TRIP = 2;
  private static final double COURIER_STOP_S = 600;

  private record Trip(int visitor, double arrivalSeconds, Village target, boolean visitsClinic) {}

  /** Reserves all trips first, so that no visitor meets a host who is away. */
  void emitTrips(List<Village> catchment) {
    List<Trip> trips = new ArrayList<>();
    for (Village village : catchment) {
      for (double daySeconds : sampler.nextDays(period, SUPERVISOR_TRIP_PROBABILITY)) {
        double arrivalHour = sampler.nextGaussian(13, 0.5);
        trips.add(
            new Trip(
                village.supervisor(), daySeconds + arrivalHour * HOUR_S, catchment.get(0), true));
      }
      for (int worker : village.workers()) {
        trips.addAll(sampleTrips(worker, catchment.get(0), true));
        trips.addAll(sampleTrips(worker, sampler.nextElement(catchment), false));
      }
    }
    trips.stream().filter(this::reserveTrip).toList().forEach(this::emitTrip);
  }

  /** Emits rounds from the clinic through {@code route}, then to the hospital and back. */
  void emitCourierRounds(int courier, List<Village> route, double departureHour) {
    int clinic = route.get(0).clinic();
    for (double daySeconds : sampler.nextDays(period, COURIER_PROBABILITY)) {
      double timeSeconds = daySeconds + sampler.nextGaussian(departureHour, 0.3) * HOUR_S;
      emitter.emitContact(timeSeconds, courier, clinic);
      for (Village village : route) {
        timeSeconds += sampler.nextUniform(0.5, 0.9) * HOUR_S;
        if (sampler.nextBoolean(COURIER_STOP_PROBABILITY)) {
          for (int host : List.of(village.post(), sampler.nextElement(village.workers()))) {
            emitter.emitVisit(timeSeconds + sampler.nextUniform(0, COURIER_STOP_S), courier, host);
          }
        }
      }
      for (int stop : List.of(clinic, route.get(0).hospital(), clinic)) {
        timeSeconds += sampler.nextUniform(1, 2) * HOUR_S;
        emitter.emitContact(timeSeconds, courier, stop);
      }
    }
  }

  /** Emits day trips from each district hospital to the national hospital. */
  void emitAmbulanceRounds(Population population) {
    for (int index = 0; index < population.ambulances.size(); index++) {
      int ambulance = population.ambulances.get(index);
      int hospital =
          population.villages.get((index + 1) * Population.VILLAGES_PER_HOSPITAL).hospital();
      int national = population.getNationalHospital();
      for (double daySeconds : sampler.nextDays(period, AMBULANCE_PROBABILITY)) {
        emitter.emitContact(daySeconds + sampler.nextGaussian(7, 1) * HOUR_S, ambulance, hospital);
        emitter.emitContact(daySeconds + sampler.nextGaussian(13, 1) * HOUR_S, ambulance, national);
        emitter.emitContact(daySeconds + sampler.nextGaussian(19, 1) * HOUR_S, ambulance, hospital);
      }
    }
  }

  private List<Trip> sampleTrips(int worker, Village target, boolean visitsClinic) {
    double meanProbability = visitsClinic ? ESCORT_PROBABILITY : FAMILY_TRIP_PROBABILITY;
    double probability = meanProbability * sampler.nextLogNormal(TRIP_RATE_MU, TRIP_RATE_SIGMA);
    List<Trip> trips = new ArrayList<>();
    for (double daySeconds : sampler.nextDays(period, probability)) {
      double arrivalHour = sampler.nextUniform(9, 16);
      trips.add(new Trip(worker, daySeconds + arrivalHour * HOUR_S, target, visitsClinic));
    }
    return trips;
  }

  private boolean reserveTrip(Trip trip) {
    return emitter
        .absences()
        .reserveTrip(trip.visitor, trip.arrivalSeconds - HOUR_S, trip.arrivalSeconds + 2 * HOUR_S);
  }

  private void emitTrip(Trip trip) {
    List<Integer> hosts =
        new ArrayList<>(sampler.nextSubset(trip.target.workers(), HOSTS_PER_TRIP));
    if (trip.visitsClinic) {
      hosts.add(trip.target.clinic());
    }
    for (int host : hosts) {
      emitter.emitVisit(trip.arrivalSeconds + sampler.nextUniform(0, HOUR_S), trip.visitor, host);
    }
  }
}
