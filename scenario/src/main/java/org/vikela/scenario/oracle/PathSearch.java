package org.vikela.scenario.oracle;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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
  private final Int2ObjectMap<Hop> earliestHops = new Int2ObjectOpenHashMap<>();

  /** For each gathering's vertex, the intervals in which its attendees were offered the data. */
  private final Map<Integer, List<Interval>> offeredIntervals = new HashMap<>();

  private final PriorityQueue<Arrival> queue =
      new PriorityQueue<>(
          Comparator.<Arrival>comparingLong(arrival -> arrival.hop.timeMicros())
              .thenComparingInt(Arrival::hopCount));

  private record Arrival(Hop hop, int hopCount) {}

  private record Interval(long startMicros, long endMicros) {}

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
    for (Contact first : edgeIndex.getIncidentEdgesFrom(device, fromMicros)) {
      if (first.startMicros() > query.deadlineMicros()) {
        return;
      }
      int peer = first.getPeer(device);
      boolean inGathering = edgeIndex.isGathering(peer);
      if (first.endMicros() <= fromMicros
          || (inGathering && !addOfferedInterval(first, fromMicros))) {
        continue;
      }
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

  /** Returns false if an interval that contains the rest of {@code attendance} was added before. */
  private boolean addOfferedInterval(Contact attendance, long fromMicros) {
    long startMicros = Math.max(fromMicros, attendance.startMicros());
    List<Interval> intervals =
        offeredIntervals.computeIfAbsent(attendance.deviceB(), vertex -> new ArrayList<>());
    for (Interval interval : intervals) {
      if (interval.startMicros() <= startMicros && attendance.endMicros() <= interval.endMicros()) {
        return false;
      }
    }
    return intervals.add(new Interval(startMicros, attendance.endMicros()));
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
