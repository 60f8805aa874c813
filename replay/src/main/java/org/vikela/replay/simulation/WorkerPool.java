package org.vikela.replay.simulation;

import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.scheduler.RankedTask;
import org.vikela.replay.time.ParallelLoop;

/**
 * Threads that run tasks by rank, and parallel loops before any task. Large loops come from
 * gatherings, which are a run's critical path and issue one every few hundred microseconds. While
 * they do, idle workers spin instead of sleeping, and nearly half of the workers take no task.
 */
public final class WorkerPool implements Executor, ParallelLoop, AutoCloseable {
  /** The least estimated work for which workers are woken. */
  private static final int MIN_WAKING_WORK_MICROS = 1_000;

  /** The least estimated work that is shared with workers that are already spinning. */
  private static final int MIN_SHARED_WORK_MICROS = 40;

  /** How long workers spin after a loop is published. */
  private static final long SPIN_NANOS = 3_000_000;

  /** After this long a spinning thread yields, in case the machine has other runnable threads. */
  private static final long YIELD_AFTER_NANOS = 50_000;

  /** How long a worker with an empty partition leaves the others to their own workers. */
  private static final long STEAL_DELAY_NANOS = 3_000;

  private record Publication(SharedLoop loop, Thread publisher, long timeNanos) {
    boolean isRecent() {
      return System.nanoTime() - timeNanos < SPIN_NANOS;
    }
  }

  private final TaskQueue tasks = new TaskQueue();
  private final int threadCount;
  private final int reservedCount;
  private volatile @Nullable Publication latest;

  /** Starts {@code threadCount} daemon threads. */
  public WorkerPool(int threadCount) {
    this.threadCount = threadCount;
    // With few threads there is nearly always other work, which a reservation would delay.
    reservedCount = threadCount / 2 - 3;
    for (int index = 0; index < threadCount; index++) {
      new Worker(index).start();
    }
  }

  /** Queues {@code task}, with rank 0 unless it is a {@link RankedTask}. It must not throw. */
  @Override
  public void execute(Runnable task) {
    tasks.addTask(task instanceof RankedTask ranked ? ranked : new RankedTask(0, task));
  }

  /** May be called from any thread; of concurrent loops, workers join the latest. */
  @Override
  public void runIterations(
      int count, int workMicros, IntUnaryOperator deviceOfIndex, IntConsumer body) {
    if (!isWorthSharing(workMicros)) {
      SEQUENTIAL.runIterations(count, workMicros, deviceOfIndex, body);
      return;
    }
    SharedLoop loop = new SharedLoop(count, threadCount, deviceOfIndex, body);
    Thread caller = Thread.currentThread();
    latest = new Publication(loop, caller, System.nanoTime());
    tasks.wakeWaiters();
    joinLoop(loop, caller instanceof Worker worker ? worker.index % threadCount : 0);
    for (long startNanos = System.nanoTime(); !loop.isFinished(); ) {
      spinOnce(startNanos);
    }
    loop.rethrowFailure();
  }

  /** Lets a task that is between two units of its own work help with the latest loop. */
  void helpLatestLoop() {
    if (Thread.currentThread() instanceof Worker worker) {
      worker.joinLatestLoop();
    }
  }

  /** Stops each worker after its current task, without waiting for it. */
  @Override
  public void close() {
    tasks.close();
  }

  private boolean isWorthSharing(int workMicros) {
    if (threadCount == 1 || workMicros < MIN_SHARED_WORK_MICROS) {
      return false;
    }
    Publication previous = latest;
    return workMicros >= MIN_WAKING_WORK_MICROS
        || (previous != null
            && previous.publisher().equals(Thread.currentThread())
            && previous.isRecent());
  }

  private static void joinLoop(SharedLoop loop, int partition) {
    if (!loop.runPartition(partition) && !loop.isFinished()) {
      for (long startNanos = System.nanoTime();
          System.nanoTime() - startNanos < STEAL_DELAY_NANOS; ) {
        Thread.onSpinWait();
      }
    }
    loop.runAllPartitions(partition);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  private static void spinOnce(long startNanos) {
    if (System.nanoTime() - startNanos < YIELD_AFTER_NANOS) {
      Thread.onSpinWait();
    } else {
      Thread.yield();
    }
  }

  private final class Worker extends Thread {
    private final int index;
    private @Nullable Publication joined;

    Worker(int index) {
      super("simulate-" + index);
      this.index = index;
      setDaemon(true);
    }

    @Override
    public void run() {
      try {
        while (!tasks.isClosed()) {
          joinLatestLoop();
          runTaskOrWait();
        }
      } catch (InterruptedException e) {
        interrupt();
      }
    }

    void joinLatestLoop() {
      Publication current = latest;
      if (current != null && (joined == null || current.loop() != joined.loop())) {
        joined = current;
        joinLoop(current.loop(), index);
      }
    }

    private void runTaskOrWait() throws InterruptedException {
      Publication recent = joined != null && joined.isRecent() ? joined : null;
      Runnable task = recent != null && index < reservedCount ? null : tasks.pollTask();
      if (task != null) {
        task.run();
      } else if (recent != null) {
        spinOnce(recent.timeNanos());
      } else {
        tasks.awaitTask();
      }
    }
  }
}
