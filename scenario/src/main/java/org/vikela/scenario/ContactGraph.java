package org.vikela.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The contacts and gatherings of a scenario as one temporal graph. Vertices below {@code
 * deviceCount} are devices; gathering {@code i} is vertex {@code deviceCount + i}, so a gathering
 * of n devices has n edges instead of n².
 */
public record ContactGraph(int deviceCount, List<Contact> contacts, List<Gathering> gatherings) {
  public ContactGraph {
    contacts = List.copyOf(contacts);
    gatherings = List.copyOf(gatherings);
  }

  public int vertexCount() {
    return deviceCount + gatherings.size();
  }

  /**
   * Returns this graph with {@code coverage} as further contacts, for a bound on delivery: a
   * covered device meets every hub, and hubs always meet each other.
   */
  public ContactGraph addUplinks(List<Coverage> coverage, ScenarioHeader header) {
    int[] hubs =
        IntStream.range(0, deviceCount)
            .filter(device -> header.devices().get(device).hub())
            .toArray();
    if (hubs.length == 0) {
      return this;
    }
    List<Coverage> rows = new ArrayList<>(coverage);
    for (int hub : hubs) {
      rows.add(new Coverage(0, header.durationMicros() + 1, hub, Contact.DEFAULT_RATE));
    }
    Enrolments enrolments = new Enrolments(header.devices());
    List<Contact> extended = new ArrayList<>(contacts);
    for (Coverage row : rows) {
      for (int hub : hubs) {
        if (hub != row.device()) {
          enrolments.clipContact(
              new Contact(
                  row.startMicros(), row.endMicros(), row.device(), hub, row.bytesPerSecond()),
              extended::add);
        }
      }
    }
    Contact.sortAndMerge(extended);
    return new ContactGraph(deviceCount, extended, gatherings);
  }

  /** Returns this graph with those {@code links} that pass any frame as further contacts. */
  public ContactGraph addLinks(List<NarrowbandLink> links) {
    if (links.isEmpty()) {
      return this;
    }
    List<Contact> extended = new ArrayList<>(contacts);
    links.stream()
        .filter(link -> link.lossRate() < 1)
        .forEach(link -> extended.add(link.toContact()));
    Contact.sortAndMerge(extended);
    return new ContactGraph(deviceCount, extended, gatherings);
  }

  /** Returns the contacts and one edge per attendance, sorted by start time. */
  public List<Contact> buildEdges() {
    List<Contact> edges = new ArrayList<>(contacts);
    for (int index = 0; index < gatherings.size(); index++) {
      for (Attendance row : gatherings.get(index).attendances()) {
        edges.add(
            new Contact(row.startMicros(), row.endMicros(), row.device(), deviceCount + index));
      }
    }
    Collections.sort(edges);
    return edges;
  }

  /**
   * Returns the encounters that include a local device. An encounter is a maximal set of edges
   * connected through shared vertices at overlapping or touching times.
   */
  ContactGraph selectEncounters(IntPredicate isLocal) {
    if (IntStream.range(0, deviceCount).allMatch(isLocal)) {
      return this;
    }
    List<Contact> edges = buildEdges();
    int[] labels = labelEncounters(edges);
    BitSet localLabels = new BitSet();
    for (int index = 0; index < edges.size(); index++) {
      Contact edge = edges.get(index);
      if (isLocal.test(edge.deviceA())
          || (edge.deviceB() < deviceCount && isLocal.test(edge.deviceB()))) {
        localLabels.set(labels[index]);
      }
    }
    List<Contact> selectedContacts = new ArrayList<>();
    BitSet selectedGatherings = new BitSet();
    for (int index = 0; index < edges.size(); index++) {
      if (localLabels.get(labels[index])) {
        Contact edge = edges.get(index);
        if (edge.deviceB() < deviceCount) {
          selectedContacts.add(edge);
        } else {
          selectedGatherings.set(edge.deviceB() - deviceCount);
        }
      }
    }
    return new ContactGraph(
        deviceCount,
        selectedContacts,
        selectedGatherings.stream().mapToObj(gatherings::get).toList());
  }

  /**
   * Returns one label per edge; the edges of an encounter share a label.
   *
   * @param edges the result of {@link #buildEdges}, or a prefix of it
   */
  public int[] labelEncounters(List<Contact> edges) {
    int[] parents = IntStream.range(0, edges.size()).toArray();
    int[] lastEdgeIndex = new int[vertexCount()];
    long[] busyUntilMicros = new long[vertexCount()];
    Arrays.fill(busyUntilMicros, Long.MIN_VALUE);
    for (int index = 0; index < edges.size(); index++) {
      Contact edge = edges.get(index);
      for (int vertex : new int[] {edge.deviceA(), edge.deviceB()}) {
        if (edge.startMicros() <= busyUntilMicros[vertex]) {
          parents[findRoot(parents, index)] = findRoot(parents, lastEdgeIndex[vertex]);
        }
        lastEdgeIndex[vertex] = index;
        busyUntilMicros[vertex] = Math.max(busyUntilMicros[vertex], edge.endMicros());
      }
    }
    return IntStream.range(0, parents.length).map(index -> findRoot(parents, index)).toArray();
  }

  private static int findRoot(int[] parents, int index) {
    int root = index;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
