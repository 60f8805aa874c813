package org.vikela.scenario.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.vikela.scenario.Contact;

/** Dijkstra's algorithm on arrival times. Visits only devices reached before the target. */
final class PathSearch {
  private final EdgeIndex edgeIndex;
  private final Query query;
  private final Map<Integer, Hop> earliestHops = new HashMap<>();
  private final PriorityQueue<Arrival> queue =
      new PriorityQueue<>(
          Comparator.<Arrival>comparingLong(arrival -> arrival.hop.timeMicros())
              .thenComparingInt(Arrival::hopCount));

  private record Arrival(Hop hop, int hopCount) {}

  PathSearch(EdgeIndex edgeIndex, Query query) {
    this.edgeIndex = edgeIndex;
    this.query = query;
  }

  List<Hop> findPath() {
    relaxEdges(query.source(), query.startMicros(), 1);
    while (!queue.isEmpty()) {
      Arrival arrival = queue.remove();
      Hop hop = arrival.hop;
      if (hop.to() == query.target()) {
        return buildPath(hop);
      }
      if (hop.equals(earliestHops.get(hop.to()))) {
        relaxEdges(hop.to(), hop.timeMicros(), arrival.hopCount + 1);
      }
    }
    return List.of();
  }

  /** An edge to a gathering leads to each device whose attendance overlaps it. */
  private void relaxEdges(int device, long fromMicros, int hopCount) {
    for (Contact first : edgeIndex.getIncidentEdges(device)) {
      if (first.endMicros() <= fromMicros || first.startMicros() > query.deadlineMicros()) {
        continue;
      }
      int peer = first.getPeer(device);
      boolean inGathering = edgeIndex.isGathering(peer);
      for (Contact last : inGathering ? edgeIndex.getIncidentEdges(peer) : List.of(first)) {
        long startMicros = Math.max(first.startMicros(), last.startMicros());
        long endMicros = Math.min(first.endMicros(), last.endMicros());
        long timeMicros = Math.max(fromMicros, startMicros);
        int receiver = inGathering ? last.getPeer(peer) : peer;
        if (timeMicros < endMicros && timeMicros <= query.deadlineMicros()) {
          offerHop(
              new Hop(device, receiver, timeMicros, startMicros, endMicros, inGathering), hopCount);
        }
      }
    }
  }

  private void offerHop(Hop hop, int hopCount) {
    Hop known = earliestHops.get(hop.to());
    if (hop.to() != query.source() && (known == null || hop.timeMicros() < known.timeMicros())) {
      earliestHops.put(hop.to(), hop);
      queue.add(new Arrival(hop, hopCount));
    }
  }

  private List<Hop> buildPath(Hop lastHop) {
    List<Hop> path = new ArrayList<>();
    for (Hop hop = lastHop; hop != null; hop = earliestHops.get(hop.from())) {
      path.add(hop);
    }
    Collections.reverse(path);
    return path;
  }
}
