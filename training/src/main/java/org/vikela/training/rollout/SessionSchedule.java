package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;

/** The sessions that a scenario's contacts and gatherings give on a radio that misses nothing. */
final class SessionSchedule {
  /**
   * Each attendee dials a random other one this often. Devices dial several times faster, but then
   * the next session would undo most moves, and their examples would teach flat scores.
   */
  private static final long DIAL_INTERVAL_MICROS = 900 * Micros.PER_SECOND;

  /** A device passes what it got in a new contact on to this many of its ongoing ones. */
  private static final int MAX_REOPENED_COUNT = 2;

  /** An open uplink is sampled this often, and after each session with a neighbor. */
  private static final long UPLINK_INTERVAL_MICROS = 1_800 * Micros.PER_SECOND;

  /**
   * One session; the neighbor counts are those of the first and the second device. In an uplink
   * session, the second is {@link #HUB} and the {@code attendees} are the neighbors of the first.
   */
  record Session(
      long timeMicros,
      int first,
      int second,
      int firstNeighborCount,
      int secondNeighborCount,
      @Nullable BitSet attendees) {}

  static final int HUB = -1;

  private SessionSchedule() {}

  /** Returns the sessions in order of time. */
  static List<Session> listSessions(
      Scenario scenario, CoverageIndex coverage, SplittableRandom random) {
    List<Session> sessions = new ArrayList<>();
    addContacts(scenario, sessions);
    scenario.gatherings().forEach(gathering -> addGathering(gathering, random, sessions));
    addUplinks(scenario, coverage, sessions);
    sessions.sort(Comparator.comparingLong(Session::timeMicros));
    return sessions;
  }

  private static void addUplinks(
      Scenario scenario, CoverageIndex coverage, List<Session> sessions) {
    Map<List<Long>, Session> uplinks = new LinkedHashMap<>();
    for (Session session : sessions) {
      for (int device : new int[] {session.first(), session.second()}) {
        if (coverage.isOnline(device, session.timeMicros())) {
          BitSet neighbors = Objects.requireNonNullElseGet(session.attendees(), BitSet::new);
          neighbors.set(session.first());
          neighbors.set(session.second());
          uplinks.putIfAbsent(
              List.of(session.timeMicros(), (long) device),
              new Session(session.timeMicros(), device, HUB, 0, 0, neighbors));
        }
      }
    }
    sessions.addAll(uplinks.values());
    for (Coverage row : scenario.coverage()) {
      for (long micros = row.startMicros();
          micros < row.endMicros();
          micros += UPLINK_INTERVAL_MICROS) {
        sessions.add(new Session(micros, row.device(), HUB, 0, 0, null));
      }
    }
  }

  private static void addContacts(Scenario scenario, List<Session> sessions) {
    List<List<Contact>> ongoing = new ArrayList<>();
    scenario.devices().forEach(device -> ongoing.add(new ArrayList<>()));
    for (Contact contact : scenario.contacts()) {
      List<Contact> opened = new ArrayList<>(List.of(contact));
      for (int device : new int[] {contact.deviceA(), contact.deviceB()}) {
        List<Contact> own = ongoing.get(device);
        own.removeIf(other -> other.endMicros() <= contact.startMicros());
        opened.addAll(own.subList(Math.max(0, own.size() - MAX_REOPENED_COUNT), own.size()));
        own.add(contact);
      }
      for (Contact pair : opened) {
        sessions.add(
            new Session(
                contact.startMicros(),
                pair.deviceA(),
                pair.deviceB(),
                ongoing.get(pair.deviceA()).size(),
                ongoing.get(pair.deviceB()).size(),
                null));
      }
    }
  }

  private static void addGathering(
      Gathering gathering, SplittableRandom random, List<Session> sessions) {
    for (long micros = gathering.startMicros();
        micros < gathering.endMicros();
        micros += DIAL_INTERVAL_MICROS) {
      BitSet attendees = new BitSet();
      for (Attendance attendance : gathering.attendances()) {
        if (attendance.startMicros() <= micros && micros < attendance.endMicros()) {
          attendees.set(attendance.device());
        }
      }
      List<Integer> present = new ArrayList<>(attendees.stream().boxed().toList());
      Collections.shuffle(present, new Random(random.nextLong()));
      int neighborCount = present.size() - 1;
      for (int index = 0; index < neighborCount; index++) {
        int peer = present.get((index + 1 + random.nextInt(neighborCount)) % present.size());
        sessions.add(
            new Session(micros, present.get(index), peer, neighborCount, neighborCount, attendees));
      }
    }
  }
}
