package org.vikela.replay.crowd;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Publication;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

/**
 * Builds a scenario with one gathering, at which device {@code i} arrives after {@code 3 i}
 * seconds.
 */
final class CrowdScenario {
  static final int VILLAGE_COUNT = 6;
  private static final double OPENING_SECONDS = 100;
  private static final double ARRIVAL_INTERVAL_SECONDS = 3;
  private static final double DURATION_SECONDS = 4_000;
  private static final long TTL_MICROS = 24 * Micros.PER_HOUR;

  private final List<DeviceSpec> devices = new ArrayList<>();
  private final Map<Integer, Attendance> attendances = new TreeMap<>();
  private final List<Contact> contacts = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();
  private final List<Publication> publications = new ArrayList<>();
  private final List<FileRequest> requests = new ArrayList<>();

  CrowdScenario(int deviceCount, double endSeconds) {
    for (int device = 0; device < deviceCount; device++) {
      devices.add(
          new DeviceSpec(
              "device-" + device,
              "village-" + device % VILLAGE_COUNT,
              "worker",
              device % 21 * 5 - 50,
              Micros.fromSeconds(device * 7.3),
              OptionalLong.empty()));
      setAttendance(device, OPENING_SECONDS + device * ARRIVAL_INTERVAL_SECONDS, endSeconds);
    }
  }

  void setAttendance(int device, double startSeconds, double endSeconds) {
    attendances.put(
        device,
        new Attendance(
            Micros.fromSeconds(startSeconds), Micros.fromSeconds(endSeconds), device, "square"));
  }

  /** Puts the devices on a line, {@code spacingMeters} apart. */
  void setSpacing(double spacingMeters) {
    attendances.replaceAll(
        (device, row) ->
            new Attendance(
                row.startMicros(),
                row.endMicros(),
                device,
                row.place(),
                new Attendance.Position(device * spacingMeters, 0)));
  }

  void addContact(int first, int second, double startSeconds, double endSeconds) {
    contacts.add(
        new Contact(
            Micros.fromSeconds(startSeconds), Micros.fromSeconds(endSeconds), first, second));
  }

  void addNote(double seconds, int sender, int destination, boolean urgent) {
    notes.add(
        new Note(
            notes.size(),
            Micros.fromSeconds(seconds),
            sender,
            destination,
            2_000,
            urgent,
            TTL_MICROS));
  }

  void addTitle(int publisher, long sizeBytes, IntStream requesters) {
    String fileId = "title-" + publications.size();
    publications.add(
        new Publication(
            publications.size(), 0, fileId, publisher, sizeBytes, OptionalLong.empty()));
    requesters.forEach(
        device -> requests.add(new FileRequest(requests.size(), 1, device, fileId, TTL_MICROS)));
  }

  Scenario buildScenario() {
    List<Attendance> rows =
        attendances.values().stream()
            .sorted(Comparator.comparingLong(Attendance::startMicros))
            .toList();
    long endMicros = rows.stream().mapToLong(Attendance::endMicros).max().orElseThrow();

    return new Scenario(
        new ScenarioHeader(Micros.fromSeconds(DURATION_SECONDS), 0, devices),
        contacts,
        List.of(new Gathering("square", rows.get(0).startMicros(), endMicros, rows)),
        notes,
        publications,
        publications.stream()
            .collect(Collectors.toMap(Publication::fileId, Publication::sizeBytes)),
        requests,
        List.of());
  }
}
