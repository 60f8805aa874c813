package org.vikela.scenario.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.vikela.scenario.Contact;

/** Dijkstra's algorithm on arrival times. Visits only vertices reached before the target. */
final class PathSearch {
  private final EdgeIndex edgeIndex;
  private final Query query;
  private final Map<Integer, Arrival> earliestArrivals = new HashMap<>();
  private final PriorityQueue<Arrival> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Arrival::timeMicros).thenComparingInt(Arrival::edgeCount));

  private record Arrival(int vertex, long timeMicros, int edgeCount, Contact edge) {}

  PathSearch(EdgeIndex edgeIndex, Query query) {
    this.edgeIndex = edgeIndex;
    this.query = query;
  }

  List<Hop> findPath() {
    relaxEdges(query.source(), query.startMicros(), 0);
    while (!queue.isEmpty()) {
      Arrival arrival = queue.remove();
      if (arrival.vertex() == query.target()) {
        return buildPath();
      }
      if (arrival.equals(getArrival(arrival.vertex()))) {
        relaxEdges(arrival.vertex(), arrival.timeMicros(), arrival.edgeCount());
      }
    }
    return List.of();
  }

  private void relaxEdges(int vertex, long fromMicros, int edgeCount) {
    for (Contact edge : edgeIndex.getIncidentEdges(vertex)) {
      long timeMicros = Math.max(fromMicros, edge.startMicros());
      if (timeMicros > query.deadlineMicros()) {
        return;
      }
      int peer = edge.getPeer(vertex);
      if (timeMicros >= edge.endMicros() || peer == query.source()) {
        continue;
      }
      Arrival known = earliestArrivals.get(peer);
      if (known == null || timeMicros < known.timeMicros()) {
        Arrival arrival = new Arrival(peer, timeMicros, edgeCount + 1, edge);
        earliestArrivals.put(peer, arrival);
        queue.add(arrival);
      }
    }
  }

  /** Follows edges back from the target. The two edges through a gathering become one hop. */
  private List<Hop> buildPath() {
    List<Hop> path = new ArrayList<>();
    int receiver = query.target();
    while (receiver != query.source()) {
      Arrival arrival = getArrival(receiver);
      Contact last = arrival.edge();
      int previous = last.getPeer(receiver);
      boolean inGathering = edgeIndex.isGathering(previous);
      Contact first = inGathering ? getArrival(previous).edge() : last;
      int sender = inGathering ? first.getPeer(previous) : previous;
      path.add(
          new Hop(
              sender,
              receiver,
              arrival.timeMicros(),
              Math.max(first.startMicros(), last.startMicros()),
              Math.min(first.endMicros(), last.endMicros()),
              inGathering));
      receiver = sender;
    }
    Collections.reverse(path);
    return path;
  }

  private Arrival getArrival(int vertex) {
    return Objects.requireNonNull(earliestArrivals.get(vertex));
  }
}
