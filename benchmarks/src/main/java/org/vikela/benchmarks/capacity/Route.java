package org.vikela.benchmarks.capacity;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A path in time to a destination.
 *
 * @param arrivalMicros the latest start of its edges
 * @param price the sum of its edges' prices for one byte
 * @param rest the path after the edge {@code edgeIndex}; null at the destination
 */
record Route(long arrivalMicros, double price, int edgeIndex, @Nullable Route rest) {
  static final Route EMPTY = new Route(Long.MIN_VALUE, 0, -1, null);

  void forEachEdge(IntConsumer consumer) {
    for (Route route = this; route.rest != null; route = route.rest) {
      consumer.accept(route.edgeIndex);
    }
  }
}
