package org.vikela.replay.simulation;

import java.util.function.IntUnaryOperator;

/**
 * Gives each iteration to the worker that last ran its device, whose cache may still hold that
 * device's state, unless that worker has its share of the loop. Thread-safe: a race changes only
 * the choice of a worker.
 */
final class DeviceAffinity {
  private static final int UNASSIGNED = -1;

  /** Devices whose indexes differ by a multiple of this share an entry. */
  private static final int TABLE_SIZE = 1 << 15;

  private final byte[] lastWorkerByDevice = new byte[TABLE_SIZE];
  private final int workerCount;

  DeviceAffinity(int workerCount) {
    this.workerCount = workerCount;
  }

  /** Takes time linear in {@code count} and the number of workers. */
  Partition assignIterations(int count, IntUnaryOperator deviceByIndex) {
    int[] workers = new int[count];
    int[] stepCounts = new int[workerCount];
    int maxStepCount = (workers.length + workerCount - 1) / workerCount;
    for (int index = 0; index < workers.length; index++) {
      int worker = lastWorkerByDevice[deviceByIndex.applyAsInt(index) % TABLE_SIZE];
      workers[index] = stepCounts[worker]++ < maxStepCount ? worker : UNASSIGNED;
    }
    int spareWorker = deviceByIndex.applyAsInt(0) % workerCount;
    for (int index = 0; index < workers.length; index++) {
      if (workers[index] == UNASSIGNED) {
        while (stepCounts[spareWorker]++ >= maxStepCount) {
          spareWorker = (spareWorker + 1) % workerCount;
        }
        workers[index] = spareWorker;
        lastWorkerByDevice[deviceByIndex.applyAsInt(index) % TABLE_SIZE] = (byte) spareWorker;
      }
    }
    return Partition.groupByWorker(workers, workerCount);
  }
}
