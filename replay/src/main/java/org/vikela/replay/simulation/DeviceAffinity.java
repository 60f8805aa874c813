package org.vikela.replay.simulation;

import org.vikela.replay.handset.StepBatch;

/**
 * Gives each step to the worker that ran the device's last one, whose cache may still hold its
 * state, unless that worker has its share of the batch. Batches of distinct devices may be assigned
 * in parallel.
 */
final class DeviceAffinity {
  private static final int UNASSIGNED = -1;

  private final int[] lastWorkerByDevice;
  private final int workerCount;

  DeviceAffinity(int deviceCount, int workerCount) {
    this.workerCount = workerCount;
    lastWorkerByDevice = new int[deviceCount];
  }

  /** Takes time linear in the steps and workers. */
  Partition assignSteps(StepBatch batch) {
    int[] workers = new int[batch.getStepCount()];
    int[] stepCounts = new int[workerCount];
    int maxStepCount = (workers.length + workerCount - 1) / workerCount;
    for (int index = 0; index < workers.length; index++) {
      int worker = lastWorkerByDevice[batch.getDevice(index)];
      workers[index] = stepCounts[worker]++ < maxStepCount ? worker : UNASSIGNED;
    }
    int spareWorker = batch.getDevice(0) % workerCount;
    for (int index = 0; index < workers.length; index++) {
      if (workers[index] == UNASSIGNED) {
        while (stepCounts[spareWorker]++ >= maxStepCount) {
          spareWorker = (spareWorker + 1) % workerCount;
        }
        workers[index] = spareWorker;
        lastWorkerByDevice[batch.getDevice(index)] = spareWorker;
      }
    }
    return Partition.groupByWorker(workers, workerCount);
  }
}
