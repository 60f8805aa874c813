package org.vikela.replay.simulation;

import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.scheduler.RankedTask;
import org.vikela.replay.time.ParallelLoop;

/**
 * Threads that run tasks by rank, and parallel loops before any task. Large loops come from
 * gatherings, which are a run's critical path and issue one every few hundred microseconds. While
 * they do, some workers spin instead of sleeping, and take no task.
 */
public final class WorkerPool implements Executor, ParallelLoop, AutoCloseable {
  /** The least estimated work for which workers are woken. */
  private static final int MIN_WAKING_WORK_MICROS = 1_000;

  /** The least estimated work that is shared with workers that are already spinning. */
  private static final int MIN_SHARED_WORK_MICROS = 40;

  /** The least estimated work for which the workers that do not spin are woken too. */
  private static final int MIN_BROAD_WORK_MICROS = 4_000;

  /** How long workers spin after a loop is published. */
  private static final long SPIN_NANOS = 10_000_000;

  /** More spinning workers slow the busy ones; see journal/simulation-speed.md. */
  private static final int MAX_SPINNING_COUNT = 16;

  /** Fewer workers nearly always have a task, which reserving some for loops would delay. */
  private static final int MIN_UNRESERVED_COUNT = 8;

  private static final int PAUSES_PER_SPIN = 16;

  /** A spinning thread yields this rarely, in case the machine has other runnable threads. */
  private static final int SPINS_PER_YIELD = 64;

  private record Publication(SharedLoop loop, Thread publisher, long timeNanos) {
    boolean isRecent() {
      return System.nanoTime() - timeNanos < SPIN_NANOS;
    }
  }

  private final TaskQueue tasks = new TaskQueue();
  private final int threadCount;
  private final int spinningCount;
  private final int reservedCount;
  private volatile @Nullable Publication latest;

  /** Starts {@code threadCount} daemon threads. */
  public WorkerPool(int threadCount) {
    this.threadCount = threadCount;
    spinningCount = Math.min(threadCount, MAX_SPINNING_COUNT);
    reservedCount = Math.min(spinningCount, threadCount - MIN_UNRESERVED_COUNT);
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
  public void runIterations(int count, int workMicros, IntConsumer body) {
    Thread caller = Thread.currentThread();
    Publication previous = latest;
    boolean continuing =
        previous != null && previous.publisher().equals(caller) && previous.isRecent();
    if (threadCount == 1
        || workMicros < (continuing ? MIN_SHARED_WORK_MICROS : MIN_WAKING_WORK_MICROS)) {
      SEQUENTIAL.runIterations(count, workMicros, body);
      return;
    }
    SharedLoop loop = new SharedLoop(count, body);
    latest = new Publication(loop, caller, System.nanoTime());
    if (!continuing || workMicros >= MIN_BROAD_WORK_MICROS) {
      tasks.wakeWaiters();
    }
    loop.runUnclaimedIterations();
    for (int spinCount = 1; !loop.isFinished(); spinCount++) {
      spinOnce(spinCount);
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

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  private static void spinOnce(int spinCount) {
    for (int pause = 0; pause < PAUSES_PER_SPIN; pause++) {
      Thread.onSpinWait();
    }
    if (spinCount % SPINS_PER_YIELD == 0) {
      Thread.yield();
    }
  }

  private final class Worker extends Thread {
    private final int index;
    private @Nullable Publication joined;
    private int spinCount;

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
        current.loop().runUnclaimedIterations();
      }
    }

    private void runTaskOrWait() throws InterruptedException {
      boolean spinning = index < spinningCount && joined != null && joined.isRecent();
      Runnable task = spinning && index < reservedCount ? null : tasks.pollTask();
      if (task != null) {
        task.run();
      } else if (spinning) {
        spinOnce(++spinCount);
      } else {
        tasks.awaitTask();
      }
    }
  }
}
