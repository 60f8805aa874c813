package org.vikela.replay.cluster.transport;

import java.util.Comparator;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.vikela.replay.time.SpinWait;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Runs the steps of each batch in parallel, and batches by ascending priority value, then by
 * arrival. While more steps are queued, the frames that workers send share writes. It takes no
 * lock, since a contended lock would put polling workers to sleep.
 */
public final class PollingPool implements Executor {

  /** The first priority. The frames of steps with any negative one are sent at once. */
  public static final long URGENT = Long.MIN_VALUE;

  private record Batch(
      long priority, long sequence, int stepCount, IntConsumer step, AtomicInteger claimedCount) {}

  private static final Batch LEAST_BATCH =
      new Batch(URGENT, 0, 0, index -> {}, new AtomicInteger());

  private final DeferredWrites deferredWrites = new DeferredWrites();
  private final long spinNanos;
  private final int coreWorkerCount;
  private final int workerCount;
  private final NavigableSet<Batch> batches =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Batch::priority).thenComparingLong(Batch::sequence));
  private final AtomicLong lastSequence = new AtomicLong();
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
  public void submitSteps(long priority, int stepCount, IntConsumer step) {
    batches.add(
        new Batch(priority, lastSequence.incrementAndGet(), stepCount, step, new AtomicInteger()));
    batchCount.incrementAndGet();
    wakeWorkerIfNeeded();
  }

  @Override
  public void execute(Runnable task) {
    submitSteps(URGENT, 1, index -> task.run());
  }

  /**
   * Runs {@code action}, which waits for the disk, here; another worker may take the queued steps.
   */
  public void runBlocking(Runnable action) {
    if (blockedCount.incrementAndGet() == workerCount) {
      deferredWrites.flushWriters();
    }
    try {
      wakeWorkerIfNeeded();
      action.run();
    } finally {
      blockedCount.decrementAndGet();
    }
  }

  private void runWorker() {
    Semaphore wakeSignal = new Semaphore(0);
    WriteCoalescer coalescer = WriteCoalescer.getForCurrentThread();
    while (true) {

      Batch first = batches.ceiling(LEAST_BATCH);
      if (first == null) {
        deferredWrites.flushWriters();
        if (!pollForBatch()) {
          sleepUntilWoken(wakeSignal);
        }
      } else {
        if (first.priority() < 0) {
          coalescer.releaseFrames();
        } else {
          coalescer.holdFrames();
        }
        runNextStep(first);
        coalescer.deferFrames(deferredWrites);
      }
    }
  }

  private void runNextStep(Batch batch) {
    int index = batch.claimedCount().getAndIncrement();
    if (index >= batch.stepCount() - 1 && batches.remove(batch)) {
      batchCount.decrementAndGet();
    }
    if (index < batch.stepCount()) {
      if (batchCount.get() == 0 || deferredWrites.isOverdue()) {
        deferredWrites.flushWriters();
      }
      wakeWorkerIfNeeded();
      batch.step().accept(index);
    }
  }

  /** Returns whether a batch appeared, even if another worker has taken it: more will follow. */
  private boolean pollForBatch() {
    // A worker that waits for the disk keeps its core, so that it resumes at once.
    if (spinNanos == 0 || workerCount - sleepingCount.get() > coreWorkerCount) {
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
