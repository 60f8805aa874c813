package org.vikela.benchmarks.capacity;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.ContactGraph;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;

/**
 * A scenario's temporal graph, whose edges use resources of limited bytes. A resource is a contact
 * in both directions, or one device's radio during overlapping contacts. Gatherings, mobile data
 * and narrowband links use none, and need no setup. An edge is absent while a fault stops its
 * radios.
 */
final class Network {
  final int vertexCount;
  final List<Contact> edges = new ArrayList<>();
  final List<IntList> resourcesByEdge = new ArrayList<>();

  /** Each resource's bytes for notes. */
  final DoubleList capacities = new DoubleArrayList();

  /** Each resource's device, or two devices. */
  final List<List<Integer>> devicesByResource = new ArrayList<>();

  final int[] byStartDescending;
  final int[] byEndDescending;

  Network(Scenario scenario, LinkCosts costs) {
    ContactGraph unlimited =
        new ContactGraph(scenario.devices().size(), List.of(), scenario.gatherings())
            .addUplinks(scenario.coverage(), scenario.header())
            .addLinks(scenario.links());
    vertexCount = unlimited.vertexCount();
    Map<Integer, List<Fault>> outages =
        scenario.faults().stream()
            .filter(
                fault ->
                    fault.kind() != FaultKind.DISK_FULL && fault.kind() != FaultKind.CLOCK_STEP)
            .collect(Collectors.groupingBy(Fault::device));
    unlimited.buildEdges().forEach(edge -> removeOutages(edge, outages).forEach(this::addEdge));
    long totalBytes =
        scenario.notes().stream()
            .mapToLong(note -> note.sizeBytes() + costs.noteOverheadBytes())
            .sum();
    for (Contact contact : scenario.contacts()) {
      long rate =
          contact.bytesPerSecond() == Contact.DEFAULT_RATE
              ? costs.maxBytesPerSecond()
              : Math.min(costs.maxBytesPerSecond(), contact.bytesPerSecond());
      long startMicros = contact.startMicros() + costs.setupMicros();
      Contact link =
          new Contact(startMicros, contact.endMicros(), contact.deviceA(), contact.deviceB(), rate);
      for (Contact part : removeOutages(link, outages)) {
        // A link can outlast an outage, so only its first part pays for control bytes.
        double bytes =
            Micros.toSeconds(part.endMicros() - part.startMicros()) * rate
                - (part.startMicros() == startMicros ? costs.controlBytes() : 0);
        if (bytes > 0) {
          addEdge(part);
          if (bytes < totalBytes) {
            addResource(bytes, List.of(edges.size() - 1), List.of(part.deviceA(), part.deviceB()));
          }
        }
      }
    }
    byStartDescending = sortIndexes(Comparator.comparingLong(Contact::startMicros).reversed());
    byEndDescending = sortIndexes(Comparator.comparingLong(Contact::endMicros).reversed());
    if (!costs.parallelLinks()) {
      addRadios(costs.controlBytes());
    }
  }

  /** Passes each resource of {@code route}, once for each edge that uses it. */
  void forEachResource(Route route, IntConsumer consumer) {
    route.forEachEdge(edge -> resourcesByEdge.get(edge).forEach(consumer));
  }

  private void addEdge(Contact edge) {
    edges.add(edge);
    resourcesByEdge.add(new IntArrayList());
  }

  private void addResource(double bytes, List<Integer> edgeIndexes, List<Integer> devices) {
    edgeIndexes.forEach(edge -> resourcesByEdge.get(edge).add(capacities.size()));
    capacities.add(bytes);
    devicesByResource.add(devices);
  }

  /** Adds a resource for each chain of a device's limited edges that overlap and have one rate. */
  private void addRadios(long controlBytes) {
    record Radio(int device, long rate) {}
    Map<Radio, Chain> latestChains = new HashMap<>();
    List<Chain> chains = new ArrayList<>();
    for (int index = edges.size() - 1; index >= 0; index--) {
      int edgeIndex = byStartDescending[index];
      Contact edge = edges.get(edgeIndex);
      if (resourcesByEdge.get(edgeIndex).isEmpty()) {
        continue;
      }
      for (int device : List.of(edge.deviceA(), edge.deviceB())) {
        Radio radio = new Radio(device, edge.bytesPerSecond());
        Chain chain = latestChains.get(radio);
        if (chain == null || chain.endMicros <= edge.startMicros()) {
          chain = new Chain(device);
          latestChains.put(radio, chain);
          chains.add(chain);
        }
        chain.edgeIndexes.add(edgeIndex);
        chain.endMicros = Math.max(chain.endMicros, edge.endMicros());
      }
    }
    for (Chain chain : chains) {
      Contact first = edges.get(chain.edgeIndexes.get(0));
      double bytes =
          Micros.toSeconds(chain.endMicros - first.startMicros()) * first.bytesPerSecond();
      if (chain.edgeIndexes.size() > 1 && bytes > controlBytes) {
        addResource(bytes - controlBytes, chain.edgeIndexes, List.of(chain.device));
      }
    }
  }

  /** Returns the parts of {@code edge} in which both of its devices' radios are on. */
  private static List<Contact> removeOutages(Contact edge, Map<Integer, List<Fault>> outages) {
    List<Fault> faults = new ArrayList<>(outages.getOrDefault(edge.deviceA(), List.of()));
    faults.addAll(outages.getOrDefault(edge.deviceB(), List.of()));
    faults.sort(Comparator.comparingLong(Fault::timeMicros));
    List<Contact> parts = new ArrayList<>();
    long startMicros = edge.startMicros();
    for (Fault fault : faults) {
      parts.add(withInterval(edge, startMicros, Math.min(edge.endMicros(), fault.timeMicros())));
      startMicros = Math.max(startMicros, fault.timeMicros() + fault.durationMicros());
    }
    parts.add(withInterval(edge, startMicros, edge.endMicros()));
    parts.removeIf(part -> part.startMicros() >= part.endMicros());
    return parts;
  }

  private static Contact withInterval(Contact edge, long startMicros, long endMicros) {
    return new Contact(
        startMicros, endMicros, edge.deviceA(), edge.deviceB(), edge.bytesPerSecond());
  }

  private int[] sortIndexes(Comparator<Contact> order) {
    return IntStream.range(0, edges.size())
        .boxed()
        .sorted(Comparator.comparing(edges::get, order))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static final class Chain {
    final int device;
    final List<Integer> edgeIndexes = new ArrayList<>();
    long endMicros;

    Chain(int device) {
      this.device = device;
    }
  }
}
