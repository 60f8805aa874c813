package org.vikela.training.rollout;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.CarrierEstimator;
import org.vikela.core.routing.estimate.SenderSketch;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.routing.estimate.Trip;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Scenario;

/**
 * Every session of a scenario, with the adverts that the devices' own estimators gave. Adverts do
 * not depend on how notes are routed, so one log serves any number of rollouts. The two ends of
 * meeting {@code m} are the <em>slots</em> {@code 2m} and {@code 2m + 1}.
 */
public final class MeetingLog {
  private static final long MINUTE_MICROS = 60 * Micros.PER_SECOND;

  /** A note is taken to reach its destination after this time, where senders are counted. */
  private static final long NOTE_DELAY_MICROS = Micros.PER_DAY;

  /** Users misjudge their lead time by a log-normal factor, and some trips do not happen. */
  private static final double LEAD_ERROR_SIGMA = 0.3;

  private static final double FALSE_TRIP_SHARE = 0.15;

  private final Scenario scenario;
  private final List<Address> addresses = new ArrayList<>();
  private final Map<String, Integer> villageIndexes = new HashMap<>();
  private final List<SessionSchedule.Session> sessions;
  private final int[] devices;
  private final int[] nextSlots;
  private final Advert[] adverts;
  private final CoverageIndex coverage;

  /** By meeting: the villages that the device of an uplink session serves. */
  private final Map<Integer, List<Integer>> nearVillages = new HashMap<>();

  /** Runs the estimators, with {@code declaredShare} of the scenario's trips declared. */
  public MeetingLog(Scenario scenario, double declaredShare, SplittableRandom random) {
    this.scenario = scenario;
    for (DeviceSpec device : scenario.devices()) {
      villageIndexes.putIfAbsent(device.village(), villageIndexes.size());
      addresses.add(new Address(addresses.size(), getVillageIndex(device.village())));
    }
    for (Destinations.Facility facility : new Destinations(scenario.devices()).getFacilities()) {
      int village = getAddress(facility.members().get(0)).village();
      addresses.add(new Address(facility.index(), village, facility.members()));
    }
    coverage = new CoverageIndex(scenario.coverage());
    sessions = SessionSchedule.listSessions(scenario, coverage, random);
    devices =
        sessions.stream()
            .flatMapToInt(session -> IntStream.of(session.first(), session.second()))
            .toArray();
    nextSlots = new int[devices.length];
    int[] laterSlots = new int[addresses.size() + 1];
    Arrays.fill(laterSlots, devices.length);
    for (int slot = devices.length - 1; slot >= 0; slot--) {
      nextSlots[slot] = laterSlots[devices[slot] - SessionSchedule.HUB];
      laterSlots[devices[slot] - SessionSchedule.HUB] = slot;
    }
    adverts = new Advert[devices.length];
    runEstimators(declareTrips(declaredShare, random));
  }

  public Scenario getScenario() {
    return scenario;
  }

  Address getAddress(int device) {
    return addresses.get(device);
  }

  long getTimeMicros(int meeting) {
    return sessions.get(meeting).timeMicros();
  }

  int getDevice(int slot) {
    return devices[slot];
  }

  /** Returns whether the second slot of {@code meeting} is the hub's. Neither has an advert. */
  boolean isUplink(int meeting) {
    return devices[2 * meeting + 1] == SessionSchedule.HUB;
  }

  /** Returns whether the device of an uplink {@code meeting} serves {@code village}. */
  boolean isNear(int meeting, int village) {
    return nearVillages.getOrDefault(meeting, List.of()).contains(village);
  }

  Advert getAdvert(int slot) {
    return adverts[slot];
  }

  /** Returns the same device's next slot, or one beyond the last meeting. */
  int getNextSlot(int slot) {
    return nextSlots[slot];
  }

  /** Returns whether a note that is held in {@code meeting} reaches {@code destination} there. */
  boolean isInRange(int meeting, int destination) {
    BitSet attendees = sessions.get(meeting).attendees();
    Address address = getAddress(destination);
    long micros = getTimeMicros(meeting);
    if (isUplink(meeting)
        && (coverage.isOnline(destination, micros)
            || address.members().stream().anyMatch(member -> coverage.isOnline(member, micros)))) {
      return true;
    }
    return attendees != null
        ? attendees.get(destination) || address.members().stream().anyMatch(attendees::get)
        : address.hasRecipient(devices[2 * meeting])
            || address.hasRecipient(devices[2 * meeting + 1]);
  }

  /** Returns the first meeting at or after {@code timeMicros}, or the number of meetings. */
  int findMeeting(long timeMicros) {
    SessionSchedule.Session key = new SessionSchedule.Session(timeMicros, 0, 0, 0, 0, null);
    return -1
        - Collections.binarySearch(
            sessions, key, (session, other) -> session.timeMicros() < other.timeMicros() ? -1 : 1);
  }

  /** Returns the first slot of {@code device} at or after {@code timeMicros}. */
  int findSlot(int device, long timeMicros) {
    int slot = 2 * findMeeting(timeMicros);
    while (slot < devices.length && devices[slot] != device) {
      slot++;
    }
    return slot;
  }

  private Map<Integer, List<PlannedTrip>> declareTrips(double share, SplittableRandom random) {
    List<PlannedTrip> declared = new ArrayList<>();
    for (PlannedTrip trip : scenario.trips()) {
      double error = StrictMath.exp(LEAD_ERROR_SIGMA * random.nextGaussian());
      long leadMicros = Math.round((trip.departureMicros() - trip.timeMicros()) * error);
      long falseMicros = trip.timeMicros() + random.nextInt(1, 7) * Micros.PER_DAY;
      for (long micros : new long[] {trip.timeMicros(), falseMicros}) {
        if (random.nextDouble() < share * (micros == falseMicros ? FALSE_TRIP_SHARE : 1)) {
          declared.add(
              new PlannedTrip(
                  trip.rowIndex(), micros, trip.device(), trip.village(), micros + leadMicros));
        }
      }
    }
    return declared.stream().collect(Collectors.groupingBy(PlannedTrip::device));
  }

  private void runEstimators(Map<Integer, List<PlannedTrip>> trips) {
    List<Carrier> carriers =
        addresses.stream()
            .map(address -> new Carrier(address, trips.getOrDefault(address.device(), List.of())))
            .toList();
    for (Address address : addresses) {
      address
          .members()
          .forEach(
              member -> carriers.get(member).estimator.setFacilities(new int[] {address.device()}));
    }
    scenario.notes().stream()
        .sorted(Comparator.comparingLong(Note::timeMicros))
        .forEachOrdered(note -> carriers.get(note.destination()).expectedNotes.add(note));
    for (int meeting = 0; meeting < sessions.size(); meeting++) {
      runMeeting(meeting, carriers);
    }
  }

  private void runMeeting(int meeting, List<Carrier> carriers) {
    SessionSchedule.Session session = sessions.get(meeting);
    Carrier first = carriers.get(session.first());
    int minutes = (int) (session.timeMicros() / MINUTE_MICROS);
    if (isUplink(meeting)) {
      first.estimator.recordUplink(minutes);
      nearVillages.put(meeting, first.estimator.listNearVillages(minutes));
      return;
    }
    Carrier second = carriers.get(session.second());
    int slot = 2 * meeting;
    adverts[slot] =
        first.createAdvert(session.timeMicros(), session.second(), session.firstNeighborCount());
    adverts[slot + 1] =
        second.createAdvert(session.timeMicros(), session.first(), session.secondNeighborCount());
    first.estimator.recordMeeting(minutes, adverts[slot], adverts[slot + 1]);
    second.estimator.recordMeeting(minutes, adverts[slot + 1], adverts[slot]);
  }

  private @Nullable Trip findTrip(List<PlannedTrip> declared, long nowMicros) {
    return Trip.selectCurrent(
        declared.stream()
            .filter(trip -> trip.timeMicros() <= nowMicros)
            .map(
                trip ->
                    new Trip(
                        getVillageIndex(trip.village()),
                        (int) ((trip.departureMicros() - nowMicros) / MINUTE_MICROS)))
            .toList());
  }

  private int getVillageIndex(String village) {
    return Objects.requireNonNull(villageIndexes.get(village), village);
  }

  /** One device's estimator, with what its router would tell it. */
  private final class Carrier {
    private final Address address;
    private final CarrierEstimator estimator;
    private final List<PlannedTrip> trips;
    private final Deque<Note> expectedNotes = new ArrayDeque<>();
    private SenderSketch senders = SenderSketch.EMPTY;

    Carrier(Address address, List<PlannedTrip> trips) {
      this.address = address;
      this.trips = trips;
      estimator = new CarrierEstimator(address, (peer, row) -> {});
    }

    Advert createAdvert(long nowMicros, int peer, int neighborCount) {
      int minutes = (int) (nowMicros / MINUTE_MICROS);
      while (!expectedNotes.isEmpty()
          && expectedNotes.element().timeMicros() + NOTE_DELAY_MICROS < nowMicros) {
        senders = senders.addSender(address, getAddress(expectedNotes.remove().sender()), minutes);
      }
      estimator.setBusy(senders.isBusy(minutes));
      return estimator.createAdvert(
          minutes,
          peer,
          new Situation(
              neighborCount,
              findTrip(trips, nowMicros),
              coverage.isOnline(address.device(), nowMicros)));
    }
  }
}
