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
  private final List<Contact> edges;
  private final List<List<Contact>> edgesByVertex;

  /** Element i is the latest end among edges 0 to i. */
  private final long[] maxEndMicros;

  EdgeIndex(ContactGraph graph, long durationMicros) {
    deviceCount = graph.deviceCount();
    edges =
        graph.buildEdges().stream().filter(edge -> edge.startMicros() <= durationMicros).toList();
    edgesByVertex =
        Stream.<List<Contact>>generate(ArrayList::new).limit(graph.vertexCount()).toList();
    maxEndMicros = new long[edges.size()];
    long latestMicros = Long.MIN_VALUE;
    for (int index = 0; index < edges.size(); index++) {
      Contact edge = edges.get(index);
      latestMicros = Math.max(latestMicros, edge.endMicros());
      maxEndMicros[index] = latestMicros;
      edgesByVertex.get(edge.deviceA()).add(edge);
      edgesByVertex.get(edge.deviceB()).add(edge);
    }
  }

  int getVertexCount() {
    return edgesByVertex.size();
  }

  boolean isGathering(int vertex) {
    return vertex >= deviceCount;
  }

  /** Returns the edges of {@code vertex}, sorted by start time. */
  List<Contact> getIncidentEdges(int vertex) {
    return edgesByVertex.get(vertex);
  }

  /** Returns a suffix of the sorted edges that includes all that end after {@code timeMicros}. */
  List<Contact> getEdgesFrom(long timeMicros) {
    int index = Arrays.binarySearch(maxEndMicros, timeMicros);
    return edges.subList(index < 0 ? -index - 1 : index, edges.size());
  }
}
