package org.vikela.replay.simulation;

import java.util.Arrays;

/**
 * The iterations of a loop, divided among workers. Worker {@code w} has the elements of {@code
 * indexes} from {@code bounds[w]} to before {@code bounds[w + 1]}.
 */
record Partition(int[] indexes, int[] bounds) {
  /** Divides the indexes below {@code count} into consecutive ranges. */
  static Partition createEven(int count, int workerCount) {
    int[] indexes = new int[count];
    Arrays.setAll(indexes, index -> index);
    int[] bounds = new int[workerCount + 1];
    Arrays.setAll(bounds, worker -> (int) ((long) worker * count / workerCount));
    return new Partition(indexes, bounds);
  }

  static Partition groupByWorker(int[] workerByIndex, int workerCount) {
    int[] bounds = new int[workerCount + 1];
    for (int worker : workerByIndex) {
      bounds[worker]++;
    }
    for (int worker = 1; worker <= workerCount; worker++) {
      bounds[worker] += bounds[worker - 1];
    }
    int[] indexes = new int[workerByIndex.length];
    for (int index = indexes.length - 1; index >= 0; index--) {
      indexes[--bounds[workerByIndex[index]]] = index;
    }
    return new Partition(indexes, bounds);
  }
}
