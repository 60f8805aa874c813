package org.vikela.replay.simulation;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.scheduler.RankedTask;
import org.vikela.replay.time.ParallelLoop;
import org.vikela.replay.time.SpinWait;

/**
 * Threads that run tasks by rank, and parallel loops before any task. Large loops come from
 * gatherings, which are a run's critical path and publish one every few hundred microseconds. While
 * they do, the first workers are reserved: they spin instead of sleeping, and take no task.
 */
public final class WorkerPool implements Executor, ParallelLoop, AutoCloseable {
  /** The least estimated work for which workers are woken. */
  private static final int MIN_WAKING_WORK_MICROS = 1_000;

  /** The least estimated work that is shared with workers that are already spinning. */
  private static final int MIN_SHARED_WORK_MICROS = 40;

  /** How long workers spin after a loop of a thread outside the pool. */
  private static final long SPIN_NANOS = 10_000_000;

  /** More spinning workers gain nothing; see journal/simulation-speed.md. */
  private static final int MAX_SPINNING_COUNT = 16;

  /** Fewer workers nearly always have a task, which reserving some for loops would delay. */
  private static final int MIN_UNRESERVED_COUNT = 8;

  /** With this many reserved workers, a publisher leaves all iterations to them. */
  private static final int MIN_DELEGATING_COUNT = 8;

  /** {@code publisherIndex} is the thread count if the publisher is not a worker. */
  private record Publication(
      SharedLoop loop, Thread publisher, int publisherIndex, long timeNanos) {
    /** Returns whether more loops are likely to follow. A collector pause must not end that. */
    boolean isActive() {
      return publisher instanceof Worker worker
          ? worker.publishing
          : System.nanoTime() - timeNanos < SPIN_NANOS;
    }
  }

  private final TaskQueue tasks = new TaskQueue();
  private final int threadCount;
  private final int reservedCount;

  private volatile @Nullable Publication latest;

  /** Starts {@code threadCount} daemon threads. */
  public WorkerPool(int threadCount) {
    this.threadCount = threadCount;
    reservedCount = Math.min(MAX_SPINNING_COUNT, threadCount - MIN_UNRESERVED_COUNT);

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
    if (shouldShare(count, workMicros)) {
      runSharedLoop(count, body);
    } else {
      SEQUENTIAL.runIterations(count, workMicros, body);
    }
  }

  /** Returns whether a loop of the calling thread would end sooner on other threads. */
  boolean shouldShare(int count, int workMicros) {
    return threadCount > 1
        && count > 1
        && (workMicros >= MIN_WAKING_WORK_MICROS
            || (workMicros >= MIN_SHARED_WORK_MICROS && isLatestPublisher()));
  }

  /** Runs a loop that {@link #shouldShare}. */
  void runSharedLoop(int count, IntConsumer body) {
    SharedLoop loop = new SharedLoop(count, Math.max(1, reservedCount), body);
    boolean continuing = isLatestPublisher();
    Thread publisher = Thread.currentThread();
    int publisherIndex =
        publisher instanceof Worker worker ? worker.beginPublishing() : threadCount;
    latest = new Publication(loop, publisher, publisherIndex, System.nanoTime());
    if (!continuing) {
      tasks.wakeWaiters();
    }
    if (!continuing || reservedCount < MIN_DELEGATING_COUNT) {
      loop.runUnclaimedIterations(0);
    }
    loop.awaitIterations();
  }

  /**
   * Runs {@code action} on the calling thread: when it is next idle if it is reserved, else now.
   */
  void deferAction(Runnable action) {
    if (Thread.currentThread() instanceof Worker worker && worker.reserved) {
      worker.deferredActions.add(action);
    } else {
      action.run();
    }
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

  private boolean isLatestPublisher() {
    Publication previous = latest;
    return previous != null
        && previous.publisher().equals(Thread.currentThread())
        && previous.isActive();
  }

  private final class Worker extends Thread {
    private final int index;
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private @Nullable Publication joined;
    private boolean reserved;

    /** Whether the current task has published a loop. */
    private volatile boolean publishing;

    Worker(int index) {
      super("simulate-" + index);
      this.index = index;
      setDaemon(true);
    }

    @Override
    public void run() {
      try {
        for (int poll = 0; !tasks.isClosed(); poll++) {
          joinLatestLoop();
          runActionOrWait(poll);
        }
      } catch (InterruptedException e) {
        interrupt();
      }
    }

    /** Returns this worker's index. */
    int beginPublishing() {
      // Every spinning worker reads the flag, so an unconditional write would be a cache miss.
      if (!publishing) {
        publishing = true;
      }
      return index;
    }

    void joinLatestLoop() {
      if (hasUnjoinedLoop()) {
        Publication current = Objects.requireNonNull(latest);
        joined = current;
        current.loop().joinLoop(getPart(current));
      }
    }

    /** Returns this worker's position among all but the publisher. */
    private int getPart(Publication publication) {
      return index > publication.publisherIndex() ? index - 1 : index;
    }

    private void runActionOrWait(int poll) throws InterruptedException {
      int part = joined != null && joined.isActive() ? getPart(joined) : Integer.MAX_VALUE;
      if (reserved != (part < reservedCount)) {
        reserved = !reserved;
      }
      Runnable action =
          reserved || !deferredActions.isEmpty() ? deferredActions.poll() : tasks.pollTask();
      if (action != null) {
        action.run();
        publishing = false;
      } else if (part < MAX_SPINNING_COUNT) {
        SpinWait.pause(poll);
      } else {
        tasks.awaitTask(this::hasUnjoinedLoop);
      }
    }

    @SuppressWarnings("ReferenceEquality") // Each publication is a new instance.
    private boolean hasUnjoinedLoop() {
      return latest != joined;
    }
  }
}
