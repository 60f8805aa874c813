package org.vikela.replay.simulation;

/**
 * The iterations of a loop, divided among workers. Worker {@code w} has the elements of {@code
 * indexes} from {@code bounds[w]} to before {@code bounds[w + 1]}.
 */
record Partition(int[] indexes, int[] bounds) {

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
