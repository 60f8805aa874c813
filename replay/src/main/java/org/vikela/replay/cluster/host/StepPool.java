package org.vikela.replay.cluster.host;

import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.vikela.node.host.DaemonThreads;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.transport.Threads;

/**
 * Runs batches of steps, the earliest in virtual time first: other encounters wait for the one that
 * is behind. It takes no lock, since a contended lock would put polling workers to sleep.
 */
final class StepPool {
  /** With more queued batches, throughput matters, and further workers overlap their fsyncs. */
  private static final int BACKLOG_BATCH_COUNT = 8;

  private record Priority(long timeMicros, long sequence) implements Comparable<Priority> {
    @Override
    public int compareTo(Priority other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private record Batch(int stepCount, IntConsumer step, AtomicInteger claimedCount) {}

  private final ThreadPlan plan;
  private final int workerCount;
  private final NavigableMap<Priority, Batch> batches = new ConcurrentSkipListMap<>();
  private final AtomicLong lastSequence = new AtomicLong();
  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicInteger pollingCount = new AtomicInteger();
  private final AtomicInteger sleepingCount = new AtomicInteger();
  private final Deque<Semaphore> sleepers = new ConcurrentLinkedDeque<>();

  StepPool(ThreadPlan plan, int workerCount) {
    this.plan = plan;
    this.workerCount = workerCount;
    for (int index = 0; index < workerCount; index++) {
      DaemonThreads.startThread("step", this::runWorker);
    }
  }

  /** Calls {@code step} once for each index below {@code stepCount}, which is 1 or more. */
  void submitSteps(long timeMicros, int stepCount, IntConsumer step) {
    batches.put(
        new Priority(timeMicros, lastSequence.incrementAndGet()),
        new Batch(stepCount, step, new AtomicInteger()));
    batchCount.incrementAndGet();
    wakeWorkerIfNeeded();
  }

  private void runWorker() {
    Semaphore wakeSignal = new Semaphore(0);
    while (true) {
      Map.Entry<Priority, Batch> first = batches.firstEntry();
      if (first != null) {
        runNextStep(first.getKey(), first.getValue());
      } else if (!pollForBatch()) {
        sleepUntilWoken(wakeSignal);
      }
    }
  }

  private void runNextStep(Priority priority, Batch batch) {
    int index = batch.claimedCount().getAndIncrement();
    if (index >= batch.stepCount() - 1 && batches.remove(priority) != null) {
      batchCount.decrementAndGet();
    }
    if (index < batch.stepCount()) {
      wakeWorkerIfNeeded();
      batch.step().accept(index);
    }
  }

  private boolean pollForBatch() {
    if (pollingCount.incrementAndGet() <= plan.stepThreadCount()) {
      long startNanos = System.nanoTime();
      for (int poll = 0;
          batchCount.get() <= 0 && System.nanoTime() - startNanos < plan.spinNanos();
          poll++) {
        Threads.pausePolling(poll);
      }
    }
    pollingCount.decrementAndGet();
    return batchCount.get() > 0;
  }

  private void sleepUntilWoken(Semaphore wakeSignal) {
    sleepers.push(wakeSignal);
    sleepingCount.incrementAndGet();
    // A batch that was submitted just now has counted this worker as awake.
    wakeWorkerIfNeeded();
    wakeSignal.acquireUninterruptibly();
  }

  private void wakeWorkerIfNeeded() {
    int queuedCount = batchCount.get();
    int awakeLimit = queuedCount > BACKLOG_BATCH_COUNT ? workerCount : plan.stepThreadCount();
    if (queuedCount > 0
        && pollingCount.get() == 0
        && workerCount - sleepingCount.get() < awakeLimit) {
      Semaphore sleeper = sleepers.poll();
      if (sleeper != null) {
        sleepingCount.decrementAndGet();
        sleeper.release();
      }
    }
  }
}
