package org.vikela.training.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.LocalDevice;
import org.vikela.core.routing.reach.MeetingHistory;
import org.vikela.core.routing.reach.ReachEstimator;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;

/** Runs every device's real estimator over a scenario in which no contact is missed. */
final class MeetingRecorder {
  /** In a crowd each attendee dials once in this time, about as often as a device does. */
  private static final long DIAL_INTERVAL_MICROS = 480 * Micros.PER_SECOND;

  private static final int RANKED_CARRIER_COUNT = 12;
  private static final double RANDOM_DIAL_SHARE = 0.15;
  private static final int DEMAND_SAMPLE_COUNT = 6;

  private final Roster roster;
  private final TrafficModel traffic;
  private final SplittableRandom random;
  private final List<ReachEstimator> estimators;
  private final List<Meeting> meetings = new ArrayList<>();

  MeetingRecorder(Roster roster, List<Note> notes, SplittableRandom random) {
    this.roster = roster;
    this.random = random;
    traffic = new TrafficModel(roster, notes);
    estimators =
        roster.getMembers().stream()
            .map(
                member ->
                    new ReachEstimator(
                        ReachEstimator.Settings.DEFAULT,
                        new MeetingHistory((peerIndex, row) -> {})))
            .toList();
  }

  MeetingGraph recordMeetings(Scenario scenario) {
    record Step(long timeMicros, Runnable action) {}
    List<Step> steps = new ArrayList<>();
    for (Contact contact : scenario.contacts()) {
      steps.add(
          new Step(
              contact.startMicros(),
              () -> addMeeting(contact.startMicros(), contact.deviceA(), contact.deviceB(), null)));
    }
    for (Gathering gathering : scenario.gatherings()) {
      for (long micros = gathering.startMicros() + DIAL_INTERVAL_MICROS;
          micros < gathering.endMicros();
          micros += DIAL_INTERVAL_MICROS) {
        long roundMicros = micros;
        steps.add(new Step(roundMicros, () -> addCrowdRound(gathering, roundMicros)));
      }
    }
    steps.sort(Comparator.comparingLong(Step::timeMicros));
    steps.forEach(step -> step.action().run());
    return new MeetingGraph(meetings, estimators.size());
  }

  private void addCrowdRound(Gathering gathering, long timeMicros) {
    BitSet crowd = new BitSet();
    gathering.attendances().stream()
        .filter(stay -> stay.startMicros() <= timeMicros && timeMicros < stay.endMicros())
        .forEach(stay -> crowd.set(stay.device()));
    List<CarrierProfile> attendees =
        crowd.stream()
            .mapToObj(
                device ->
                    estimators.get(device).createProfile(describeDevice(device, timeMicros), null))
            .toList();
    Map<Member, List<CarrierProfile>> carriersByDestination = new HashMap<>();
    for (int dial = 0; dial < attendees.size(); dial++) {
      Member dialer = attendees.get(random.nextInt(attendees.size())).member();
      List<CarrierProfile> partners =
          random.nextDouble() < RANDOM_DIAL_SHARE
              ? attendees
              : carriersByDestination.computeIfAbsent(
                  traffic.sampleDestination(dialer, random),
                  destination -> rankCarriers(attendees, destination));
      int partner = partners.get(random.nextInt(partners.size())).member().index();
      if (partner != dialer.index()) {
        addMeeting(timeMicros, dialer.index(), partner, crowd);
      }
    }
  }

  private static List<CarrierProfile> rankCarriers(
      List<CarrierProfile> attendees, Member destination) {
    return attendees.stream()
        .map(profile -> Map.entry(profile.findRoute(destination).getCrowdCost(), profile))
        .sorted(Map.Entry.comparingByKey())
        .limit(RANKED_CARRIER_COUNT)
        .map(Map.Entry::getValue)
        .toList();
  }

  private void addMeeting(long timeMicros, int first, int second, @Nullable BitSet crowd) {
    LocalDevice firstDevice = describeDevice(first, timeMicros);
    LocalDevice secondDevice = describeDevice(second, timeMicros);
    Meeting meeting =
        new Meeting(
            timeMicros,
            openSession(firstDevice, secondDevice.self()),
            openSession(secondDevice, firstDevice.self()),
            crowd);
    meetings.add(meeting);
    if (crowd == null) {
      estimators.get(first).recordMeeting(firstDevice, meeting.second());
      estimators.get(second).recordMeeting(secondDevice, meeting.first());
    }
  }

  private CarrierProfile openSession(LocalDevice device, Member peer) {
    ReachEstimator estimator = estimators.get(device.self().index());
    CarrierProfile profile = estimator.createProfile(device, peer);
    for (int sample = 0; sample < DEMAND_SAMPLE_COUNT; sample++) {
      estimator.recordDemand(profile.findRoute(traffic.sampleDestination(device.self(), random)));
    }
    return profile;
  }

  private LocalDevice describeDevice(int device, long timeMicros) {
    return new LocalDevice(
        roster.getMembers().get(device),
        roster,
        traffic.isBusyDestination(device, timeMicros),
        timeMicros);
  }
}
