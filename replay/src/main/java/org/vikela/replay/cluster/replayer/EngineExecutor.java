package org.vikela.replay.cluster.replayer;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.scheduler.RankedTask;

/**
 * Runs the engine's tasks, which never block, on the threads that submit them. Tasks wait, by rank,
 * while too many batches of a {@link #limitDriver limited driver} are in flight. The limit is low
 * during a gathering, whose every round trip would otherwise queue behind the others' commits.
 * Thread-safe.
 */
final class EngineExecutor implements Executor {
  static final int MAX_BATCHES_IN_FLIGHT = 256;
  static final int MAX_BATCHES_BESIDE_GATHERING = 1;
  static final int MIN_GATHERING_BATCH_SIZE = 32;

  /** A gathering issues a large batch about every 10 ms, and has ended after this long without. */
  static final long GATHERING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The running task, then those that it submitted; the stack stays shallow. */
  private static final ThreadLocal<Deque<RankedTask>> THREAD_TASKS =
      ThreadLocal.withInitial(ArrayDeque::new);

  private record Gathering(long rank, long lastBatchNanos) {}

  private final Executor gatheringThread;
  private final LongSupplier nanoClock;
  private final Queue<RankedTask> waitingTasks =
      new PriorityQueue<>(Comparator.comparingLong(RankedTask::rank).reversed());
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private volatile @Nullable Gathering latestGathering;

  /** A gathering runs on {@code gatheringThread}, so that its state stays in one core's cache. */
  EngineExecutor(Executor gatheringThread, LongSupplier nanoClock) {
    this.gatheringThread = gatheringThread;
    this.nanoClock = nanoClock;
  }

  /** Returns {@code driver} with its batches counted. The end of each must submit a task. */
  HandsetDriver limitDriver(HandsetDriver driver) {
    return requests -> {
      RankedTask caller = THREAD_TASKS.get().peek();
      if (caller != null && requests.size() >= MIN_GATHERING_BATCH_SIZE) {
        latestGathering = new Gathering(caller.rank(), nanoClock.getAsLong());
      }
      inFlightCount.incrementAndGet();
      return driver
          .stepHandsets(requests)
          .whenComplete((replies, failure) -> inFlightCount.decrementAndGet());
    };
  }

  @Override
  public void execute(Runnable action) {
    RankedTask task = action instanceof RankedTask ranked ? ranked : new RankedTask(0, action);
    Gathering gathering = findActiveGathering();
    if (gathering == null || task.rank() < gathering.rank()) {
      synchronized (this) {
        waitingTasks.add(task);
      }
      runTasks(List.of());
    } else if (task.rank() == gathering.rank()) {
      gatheringThread.execute(() -> runTasks(List.of(task)));
    } else {
      // The gathering may be waiting for a device of this encounter.
      runTasks(List.of(task));
    }
  }

  /** Runs {@code admittedTasks}, then waiting tasks up to the limit, after the current task. */
  private void runTasks(List<RankedTask> admittedTasks) {
    Deque<RankedTask> threadTasks = THREAD_TASKS.get();
    boolean nested = !threadTasks.isEmpty();
    threadTasks.addAll(admittedTasks);
    while (!nested && (!threadTasks.isEmpty() || admitTask(threadTasks))) {
      threadTasks.element().run();
      threadTasks.remove();
    }
  }

  private boolean admitTask(Deque<RankedTask> threadTasks) {
    int limit =
        findActiveGathering() == null ? MAX_BATCHES_IN_FLIGHT : MAX_BATCHES_BESIDE_GATHERING + 1;
    if (inFlightCount.get() >= limit) {
      return false;
    }
    synchronized (this) {
      return !waitingTasks.isEmpty() && threadTasks.add(waitingTasks.remove());
    }
  }

  private @Nullable Gathering findActiveGathering() {
    Gathering latest = latestGathering;
    return latest != null
            && nanoClock.getAsLong() - latest.lastBatchNanos() < GATHERING_TIMEOUT_NANOS
        ? latest
        : null;
  }
}
