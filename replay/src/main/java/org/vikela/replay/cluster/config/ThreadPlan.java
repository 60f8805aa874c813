package org.vikela.replay.cluster.config;

/**
 * How a replayer and its device hosts use a machine's cores. A market is thousands of dependent
 * round trips, and waking a thread can cost more than a step, so where two processes have many
 * cores to themselves their threads poll. journal/replay-speed.md has the measurements.
 *
 * @param spinNanos how long an idle reader or step worker polls before it blocks
 * @param stepThreadCount how many workers of a host compute steps at a time
 * @param maxWorkerCount how many workers a host has, with those that wait for fsync
 * @param loopThreadCount how many threads of a replayer share the radio model of one encounter
 * @param maxShardCount the limit on connections between a host and its replayer
 * @param limitsBatches whether the replayer bounds its batches in flight; not with several hosts or
 *     machines, where a paused one could hold all of them
 */
public record ThreadPlan(
    long spinNanos,
    int stepThreadCount,
    int maxWorkerCount,
    int loopThreadCount,
    int maxShardCount,
    boolean limitsBatches) {
  private static final int MIN_POLLING_CORE_COUNT = 16;
  private static final int MIN_POLLING_DEVICE_COUNT = 200;
  private static final long SPIN_NANOS = 3_000_000;
  private static final double STEP_THREADS_PER_CORE = 0.7;
  private static final int WORKERS_PER_CORE = 4;
  private static final int CORES_PER_LOOP_THREAD = 8;
  private static final int MAX_SHARD_COUNT = 3;

  /** Without polling, workers mostly wait for fsync, so their number does not follow the cores. */
  private static final int BLOCKING_WORKER_COUNT = 48;

  private static final int MAX_BLOCKING_STEP_THREADS = 16;
  private static final int MAX_BLOCKING_LOOP_THREADS = 4;

  /**
   * Returns the plan of a machine whose {@code hostCount} hosts run {@code deviceCount} devices.
   */
  public static ThreadPlan create(
      ClusterConfig config, int coreCount, int hostCount, int deviceCount) {
    if (config.timing().isPaced()
        || hostCount > 1
        || coreCount < MIN_POLLING_CORE_COUNT
        || deviceCount < MIN_POLLING_DEVICE_COUNT) {
      // In a paced run a step may also wait for a client's query.
      int stepThreadCount =
          config.timing().isPaced()
              ? MAX_BLOCKING_STEP_THREADS
              : Math.min(coreCount, MAX_BLOCKING_STEP_THREADS);
      return new ThreadPlan(
          0,
          stepThreadCount,
          BLOCKING_WORKER_COUNT,
          Math.min(coreCount, MAX_BLOCKING_LOOP_THREADS),
          Math.min(coreCount, MAX_SHARD_COUNT),
          false);
    }
    return new ThreadPlan(
        SPIN_NANOS,
        (int) (coreCount * STEP_THREADS_PER_CORE),
        coreCount * WORKERS_PER_CORE,
        coreCount / CORES_PER_LOOP_THREAD,
        MAX_SHARD_COUNT,
        config.topology().isLoopbackOnly());
  }

  public boolean isPolling() {
    return spinNanos > 0;
  }
}
