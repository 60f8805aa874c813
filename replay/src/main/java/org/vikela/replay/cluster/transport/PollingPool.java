package org.vikela.replay.cluster.transport;

import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.vikela.replay.time.SpinWait;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Runs the steps of each batch in parallel, and batches in order of arrival. It takes no lock,
 * since a contended lock would put polling workers to sleep.
 */
public final class PollingPool implements Executor {

  private record Batch(int stepCount, IntConsumer step, AtomicInteger claimedCount) {}

  private final long spinNanos;
  private final int coreWorkerCount;
  private final int workerCount;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicInteger pollingCount = new AtomicInteger();
  private final AtomicInteger blockedCount = new AtomicInteger();
  private final AtomicInteger sleepingCount = new AtomicInteger();
  private final Deque<Semaphore> sleepers = new ConcurrentLinkedDeque<>();

  /**
   * Starts {@code workerCount} daemon threads.
   *
   * @param coreWorkerCount how many of them compute or poll at a time
   * @param spinNanos how long an idle worker polls before it sleeps
   */
  public PollingPool(int workerCount, int coreWorkerCount, long spinNanos) {
    this.spinNanos = spinNanos;
    this.coreWorkerCount = coreWorkerCount;
    this.workerCount = workerCount;
    for (int index = 0; index < workerCount; index++) {
      DaemonThreads.startThread("step", this::runWorker);
    }
  }

  /** Calls {@code step} once for each index below {@code stepCount}, which is 1 or more. */
  public void submitSteps(int stepCount, IntConsumer step) {
    batches.add(new Batch(stepCount, step, new AtomicInteger()));
    batchCount.incrementAndGet();
    wakeWorkerIfNeeded();
  }

  @Override
  public void execute(Runnable task) {
    submitSteps(1, index -> task.run());
  }

  /**
   * Runs {@code action}, which waits for the disk, here; another worker may take the queued steps.
   */
  public void runBlocking(Runnable action) {
    blockedCount.incrementAndGet();
    try {
      wakeWorkerIfNeeded();
      action.run();
    } finally {
      blockedCount.decrementAndGet();
    }
  }

  private void runWorker() {
    Semaphore wakeSignal = new Semaphore(0);
    while (true) {
      Batch first = batches.peek();
      if (first != null) {
        runNextStep(first);
      } else if (!pollForBatch()) {
        sleepUntilWoken(wakeSignal);
      }
    }
  }

  private void runNextStep(Batch batch) {
    int index = batch.claimedCount().getAndIncrement();
    if (index >= batch.stepCount() - 1 && batches.remove(batch)) {
      batchCount.decrementAndGet();
    }
    if (index < batch.stepCount()) {
      wakeWorkerIfNeeded();
      batch.step().accept(index);
    }
  }

  /** Returns whether a batch appeared, even if another worker has taken it: more will follow. */
  private boolean pollForBatch() {
    // A worker that waits for the disk keeps its core, so that it resumes at once.
    if (workerCount - sleepingCount.get() > coreWorkerCount) {
      return false;
    }
    pollingCount.incrementAndGet();
    long startNanos = System.nanoTime();
    boolean appeared = false;
    for (int poll = 0; !appeared && System.nanoTime() - startNanos < spinNanos; poll++) {
      SpinWait.pause(poll);
      appeared = batchCount.get() > 0;
    }
    pollingCount.decrementAndGet();
    return appeared;
  }

  private void sleepUntilWoken(Semaphore wakeSignal) {
    sleepers.push(wakeSignal);
    sleepingCount.incrementAndGet();
    // A batch that was submitted just now has counted this worker as awake.
    wakeWorkerIfNeeded();
    wakeSignal.acquireUninterruptibly();
  }

  private void wakeWorkerIfNeeded() {
    if (batchCount.get() > 0
        && pollingCount.get() == 0
        && workerCount - sleepingCount.get() - blockedCount.get() < coreWorkerCount) {
      Semaphore sleeper = sleepers.poll();
      if (sleeper != null) {
        sleepingCount.decrementAndGet();
        sleeper.release();
      }
    }
  }
}
