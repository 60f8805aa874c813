package org.vikela.scenario.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.ContactGraph;

/** The edges of a contact graph, indexed by time and by vertex. */
final class EdgeIndex {
  private final int deviceCount;
  private final SortedEdges allEdges;
  private final List<SortedEdges> edgesByVertex;

  /** Edges by start time; {@code maxEndMicros[i]} is the latest end among edges 0 to i. */
  private record SortedEdges(List<Contact> edges, long[] maxEndMicros) {
    static SortedEdges of(List<Contact> edges) {
      long[] maxEndMicros = new long[edges.size()];
      long latestMicros = Long.MIN_VALUE;
      for (int index = 0; index < edges.size(); index++) {
        latestMicros = Math.max(latestMicros, edges.get(index).endMicros());
        maxEndMicros[index] = latestMicros;
      }
      return new SortedEdges(edges, maxEndMicros);
    }

    List<Contact> getSuffixFrom(long timeMicros) {
      int index = Arrays.binarySearch(maxEndMicros, timeMicros);
      return edges.subList(index < 0 ? -index - 1 : index, edges.size());
    }
  }

  EdgeIndex(ContactGraph graph, long durationMicros) {
    deviceCount = graph.deviceCount();
    allEdges =
        SortedEdges.of(
            graph.buildEdges().stream()
                .filter(edge -> edge.startMicros() <= durationMicros)
                .toList());
    List<List<Contact>> incidentEdges =
        Stream.<List<Contact>>generate(ArrayList::new).limit(graph.vertexCount()).toList();
    for (Contact edge : allEdges.edges()) {
      incidentEdges.get(edge.deviceA()).add(edge);
      incidentEdges.get(edge.deviceB()).add(edge);
    }
    edgesByVertex = incidentEdges.stream().map(SortedEdges::of).toList();
  }

  int getVertexCount() {
    return edgesByVertex.size();
  }

  boolean isGathering(int vertex) {
    return vertex >= deviceCount;
  }

  /** Returns the edges of {@code vertex}, sorted by start time. */
  List<Contact> getIncidentEdges(int vertex) {
    return edgesByVertex.get(vertex).edges();
  }

  /** As {@link #getEdgesFrom}, for the edges of {@code vertex}. */
  List<Contact> getIncidentEdgesFrom(int vertex, long timeMicros) {
    return edgesByVertex.get(vertex).getSuffixFrom(timeMicros);
  }

  /** Returns a suffix of the sorted edges that includes all that end after {@code timeMicros}. */
  List<Contact> getEdgesFrom(long timeMicros) {
    return allEdges.getSuffixFrom(timeMicros);
  }
}
