package org.vikela.scenario;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A whole scenario, or the slice of one machine, in memory.
 *
 * @param contacts merged per pair and sorted by start time
 * @param gatherings sorted by start time
 * @param notes in row order, like the publications, requests and faults: not sorted by time
 * @param fileSizes the size in bytes of every title by file id, also in a slice
 * @param coverage disjoint for each device and sorted by start time; of all devices, also in a
 *     slice
 * @param links disjoint for each pair and channel, and sorted by start time; of all devices, also
 *     in a slice
 */
public record Scenario(
    ScenarioHeader header,
    List<Contact> contacts,
    List<Gathering> gatherings,
    List<Note> notes,
    List<Publication> publications,
    Map<String, Long> fileSizes,
    List<FileRequest> requests,
    List<Fault> faults,
    List<PlannedTrip> trips,
    List<Coverage> coverage,
    List<NarrowbandLink> links) {
  public Scenario {
    contacts = List.copyOf(contacts);
    gatherings = List.copyOf(gatherings);
    notes = List.copyOf(notes);
    publications = List.copyOf(publications);
    fileSizes = Collections.unmodifiableMap(new TreeMap<>(fileSizes));
    requests = List.copyOf(requests);
    faults = List.copyOf(faults);
    trips = List.copyOf(trips);
    coverage = List.copyOf(coverage);
    links = List.copyOf(links);
  }

  /** Creates a scenario without trips, coverage and links. */
  public Scenario(
      ScenarioHeader header,
      List<Contact> contacts,
      List<Gathering> gatherings,
      List<Note> notes,
      List<Publication> publications,
      Map<String, Long> fileSizes,
      List<FileRequest> requests,
      List<Fault> faults) {
    this(
        header,
        contacts,
        gatherings,
        notes,
        publications,
        fileSizes,
        requests,
        faults,
        List.of(),
        List.of(),
        List.of());
  }

  /** Returns all devices of the scenario, also in a slice. */
  public List<DeviceSpec> devices() {
    return header.devices();
  }

  public long durationMicros() {
    return header.durationMicros();
  }
}
