package org.vikela.benchmarks.capacity;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Note;

/**
 * One sweep backwards in time, which keeps each vertex's Pareto front of routes to one destination.
 * A front is immutable, and sorted by increasing arrival and decreasing price.
 */
final class RouteSearch {
  private final Network network;
  private final double[] prices;
  private final Route[][] fronts;
  private final IntArrayList[] openEdges;
  private final IntArrayFIFOQueue changedVertices = new IntArrayFIFOQueue();
  private Route[] buffer = new Route[16];
  private long horizonMicros;

  /** Creates a search that does not use edges with an infinite price. */
  RouteSearch(Network network, double[] prices, List<Integer> recipients) {
    this.network = network;
    this.prices = prices;
    fronts = new Route[network.vertexCount][0];
    recipients.forEach(device -> fronts[device] = new Route[] {Route.EMPTY});
    openEdges = new IntArrayList[network.vertexCount];
    Arrays.setAll(openEdges, vertex -> new IntArrayList());
  }

  /**
   * Stores at each note's row index its sender's front at its time.
   *
   * @param notes sorted by time
   * @param deadlinesByRow each note's latest useful arrival; a note with a negative one is skipped
   */
  void findRoutes(List<Note> notes, long[] deadlinesByRow, Route[][] frontsByRow) {
    long[] horizons = notes.stream().mapToLong(note -> deadlinesByRow[note.rowIndex()]).toArray();
    Arrays.parallelPrefix(horizons, Math::max);
    List<Contact> edges = network.edges;
    int[] byEnd = network.byEndDescending;
    int startIndex = 0;
    int endIndex = 0;
    for (int noteIndex = notes.size() - 1; noteIndex >= 0; noteIndex--) {
      Note note = notes.get(noteIndex);
      if (deadlinesByRow[note.rowIndex()] < 0) {
        continue;
      }
      horizonMicros = horizons[noteIndex];
      for (; endIndex < byEnd.length; endIndex++) {
        long endMicros = edges.get(byEnd[endIndex]).endMicros();
        if (endMicros <= note.timeMicros()) {
          break;
        }
        startIndex = closeEdges(startIndex, endMicros);
        openEdge(byEnd[endIndex]);
      }
      frontsByRow[note.rowIndex()] = fronts[note.sender()];
    }
  }

  /** Closes the edges that start at or after {@code timeMicros}, and returns the next index. */
  private int closeEdges(int firstIndex, long timeMicros) {
    int[] byStart = network.byStartDescending;
    int index = firstIndex;
    for (; index < byStart.length; index++) {
      Contact edge = network.edges.get(byStart[index]);
      if (edge.startMicros() < timeMicros) {
        break;
      }
      openEdges[edge.deviceA()].rem(byStart[index]);
      openEdges[edge.deviceB()].rem(byStart[index]);
    }
    return index;
  }

  private void openEdge(int edgeIndex) {
    Contact edge = network.edges.get(edgeIndex);
    if (edge.startMicros() > horizonMicros || prices[edgeIndex] == Double.POSITIVE_INFINITY) {
      return;
    }
    openEdges[edge.deviceA()].add(edgeIndex);
    openEdges[edge.deviceB()].add(edgeIndex);
    relaxEdge(edgeIndex, edge.deviceA());
    relaxEdge(edgeIndex, edge.deviceB());
    while (!changedVertices.isEmpty()) {
      int vertex = changedVertices.dequeueInt();
      IntArrayList open = openEdges[vertex];
      for (int index = 0; index < open.size(); index++) {
        relaxEdge(open.getInt(index), vertex);
      }
    }
  }

  /** Merges the routes that lead over an edge to {@code receiver} into its other end's front. */
  private void relaxEdge(int edgeIndex, int receiver) {
    Contact edge = network.edges.get(edgeIndex);
    int giver = edge.getPeer(receiver);
    Route[] known = fronts[giver];
    Route[] onward = fronts[receiver];
    if (buffer.length < known.length + onward.length) {
      buffer = new Route[2 * (known.length + onward.length)];
    }
    int onwardIndex = 0;
    while (onwardIndex + 1 < onward.length
        && onward[onwardIndex + 1].arrivalMicros() <= edge.startMicros()) {
      onwardIndex++;
    }
    int knownIndex = 0;
    int count = 0;
    boolean changed = false;
    double lowestPrice = Double.POSITIVE_INFINITY;
    for (; onwardIndex < onward.length; onwardIndex++) {
      long arrivalMicros = Math.max(onward[onwardIndex].arrivalMicros(), edge.startMicros());
      if (arrivalMicros > horizonMicros) {
        break;
      }
      for (; knownIndex < known.length; knownIndex++) {
        if (known[knownIndex].arrivalMicros() > arrivalMicros) {
          break;
        } else if (known[knownIndex].price() < lowestPrice) {
          lowestPrice = known[knownIndex].price();
          buffer[count++] = known[knownIndex];
        }
      }
      double price = onward[onwardIndex].price() + prices[edgeIndex];
      if (price < lowestPrice) {
        if (count > 0 && buffer[count - 1].arrivalMicros() == arrivalMicros) {
          count--;
        }
        lowestPrice = price;
        buffer[count++] = new Route(arrivalMicros, price, edgeIndex, onward[onwardIndex]);
        changed = true;
      }
    }
    if (changed) {
      for (; knownIndex < known.length; knownIndex++) {
        if (known[knownIndex].price() < lowestPrice
            && known[knownIndex].arrivalMicros() <= horizonMicros) {
          buffer[count++] = known[knownIndex];
        }
      }
      fronts[giver] = Arrays.copyOf(buffer, count);
      changedVertices.enqueue(giver);
    }
  }
}
