package org.vikela.scenario.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.vikela.scenario.Contact;

/**
 * Floods many queries in one sweep over the edges, with one bit per query.
 *
 * <p>Invariant: vertices connected by open edges reference the same immutable bit set. A new edge
 * therefore costs one union, plus one reference assignment per vertex of the joined component.
 */
final class BatchFlood {
  private static final long[] EMPTY = {};

  private final EdgeIndex edgeIndex;
  private final List<Query> queries;
  private final Vertex[] vertices;
  private final long[] arrivalMicros;
  private final IntArrayList stack = new IntArrayList();
  private int startedCount;
  private int arrivedCount;

  /** Creates a flood of {@code queries}, which must be non-empty and sorted by start time. */
  BatchFlood(EdgeIndex edgeIndex, List<Query> queries) {
    this.edgeIndex = edgeIndex;
    this.queries = queries;
    vertices = new Vertex[edgeIndex.getVertexCount()];
    Arrays.setAll(vertices, vertex -> new Vertex());
    arrivalMicros = new long[queries.size()];
    Arrays.fill(arrivalMicros, Oracle.NEVER);
  }

  long[] computeArrivals() {
    long deadlineMicros = queries.stream().mapToLong(Query::deadlineMicros).max().orElseThrow();
    for (Contact edge : edgeIndex.getEdgesFrom(queries.get(0).startMicros())) {
      if (edge.startMicros() > deadlineMicros || arrivedCount == queries.size()) {
        break;
      }
      startQueriesBefore(edge.startMicros());
      openEdge(edge);
    }
    startQueriesBefore(Oracle.NEVER);
    return arrivalMicros;
  }

  private void startQueriesBefore(long timeMicros) {
    while (startedCount < queries.size() && queries.get(startedCount).startMicros() < timeMicros) {
      int queryIndex = startedCount++;
      Query query = queries.get(queryIndex);
      vertices[query.target()].pendingQueries.add(queryIndex);
      long[] bits = Arrays.copyOf(vertices[query.source()].bits, queryIndex / Long.SIZE + 1);
      bits[queryIndex / Long.SIZE] |= 1L << queryIndex;
      assignComponent(query.source(), bits, query.startMicros());
    }
  }

  private void openEdge(Contact edge) {
    Vertex first = vertices[edge.deviceA()];
    Vertex second = vertices[edge.deviceB()];
    // A gathering stores nothing: its data leaves with the last device.
    if (edgeIndex.isGathering(edge.deviceB())
        && second.openEdges.stream().allMatch(open -> open.endMicros() <= edge.startMicros())) {
      second.bits = EMPTY;
    }
    long[] union = computeUnion(first.bits, second.bits);
    assignComponent(edge.deviceA(), union, edge.startMicros());
    assignComponent(edge.deviceB(), union, edge.startMicros());
    first.openEdges.add(edge);
    second.openEdges.add(edge);
  }

  /**
   * Returns the union, which is an operand if that contains the other. A hub's component, which can
   * have thousands of vertices, is therefore traversed only when it gains a query.
   */
  private static long[] computeUnion(long[] first, long[] second) {
    if (containsAll(second, first)) {
      return second;
    } else if (containsAll(first, second)) {
      return first;
    }
    long[] longer = first.length >= second.length ? first : second;
    long[] shorter = first.length >= second.length ? second : first;
    long[] union = longer.clone();
    for (int index = 0; index < shorter.length; index++) {
      union[index] |= shorter[index];
    }
    return union;
  }

  /** The last word of a bit set is never 0, so a longer one is no subset. */
  private static boolean containsAll(long[] superset, long[] subset) {
    if (isSameArray(superset, subset)) {
      return true;
    } else if (subset.length > superset.length) {
      return false;
    }
    for (int index = subset.length - 1; index >= 0; index--) {
      if ((subset[index] & ~superset[index]) != 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSameArray(long[] first, long[] second) {
    return first == second;
  }

  private void assignComponent(int root, long[] bits, long timeMicros) {
    visitVertex(root, bits, timeMicros);
    while (!stack.isEmpty()) {
      int vertex = stack.popInt();
      List<Contact> edges = vertices[vertex].openEdges;
      for (int index = edges.size() - 1; index >= 0; index--) {
        Contact edge = edges.get(index);
        if (edge.endMicros() <= timeMicros) {
          edges.remove(index);
        } else {
          visitVertex(edge.getPeer(vertex), bits, timeMicros);
        }
      }
    }
  }

  private void visitVertex(int vertex, long[] bits, long timeMicros) {
    if (isSameArray(vertices[vertex].bits, bits)) {
      return;
    }
    vertices[vertex].bits = bits;
    stack.push(vertex);
    IntList pendingQueries = vertices[vertex].pendingQueries;
    for (int index = pendingQueries.size() - 1; index >= 0; index--) {
      int queryIndex = pendingQueries.getInt(index);
      int wordIndex = queryIndex / Long.SIZE;
      if (wordIndex < bits.length && (bits[wordIndex] & (1L << queryIndex)) != 0) {
        pendingQueries.removeInt(index);
        arrivedCount++;
        if (timeMicros <= queries.get(queryIndex).deadlineMicros()) {
          arrivalMicros[queryIndex] = timeMicros;
        }
      }
    }
  }

  private static final class Vertex {
    /** Includes closed edges until the next traversal removes them. */
    final List<Contact> openEdges = new ArrayList<>();

    /** Started queries that target this vertex and have not reached it. */
    final IntList pendingQueries = new IntArrayList();

    long[] bits = EMPTY;
  }
}
