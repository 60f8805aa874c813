package org.vikela.replay.simulation;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.ParallelLoop;

/**
 * Shares a loop among the executor's threads. Large loops come from gatherings, which are a run's
 * critical path, so busy threads help between two steps of their own, and the caller keeps its
 * thread instead of queueing for another.
 */
final class CooperativeLoop implements ParallelLoop {
  /** An idle thread is woken for each this much estimated work. */
  private static final int WORK_PER_THREAD_MICROS = 100;

  /** A thread claims iterations worth about this much at a time. */
  private static final int WORK_PER_CLAIM_MICROS = 10;

  /** How long a caller spins for its helpers, and a helper for the next loop, before it sleeps. */
  private static final long SPIN_NANOS = 1_000_000;

  private final Executor executor;
  private final int threadCount;
  private final int maxSpinningCount;
  private final AtomicReference<@Nullable Loop> sharedLoop = new AtomicReference<>();
  private final AtomicInteger helperCount = new AtomicInteger();

  CooperativeLoop(Executor executor, int threadCount) {
    this.executor = executor;
    this.threadCount = threadCount;
    // With few threads there is nearly always other work, which spinning would delay.
    maxSpinningCount = threadCount / 2 - 2;
  }

  @Override
  public void runIterations(int count, int workMicros, IntConsumer body) {
    int usefulHelperCount = Math.min(threadCount, workMicros / WORK_PER_THREAD_MICROS) - 1;
    if (usefulHelperCount <= 0) {
      SEQUENTIAL.runIterations(count, workMicros, body);
      return;
    }
    Loop loop = new Loop(count, Math.max(1, WORK_PER_CLAIM_MICROS * count / workMicros), body);
    sharedLoop.set(loop);
    for (int helper = helperCount.get(); helper < usefulHelperCount; helper++) {
      helperCount.incrementAndGet();
      executor.execute(this::runHelper);
    }
    loop.runUnclaimedIterations();
    loop.awaitCompletion();
  }

  /** Works on the latest loop, and returns whether there was one. */
  boolean helpSharedLoop() {
    Loop loop = sharedLoop.get();
    if (loop != null) {
      loop.runUnclaimedIterations();
      sharedLoop.compareAndSet(loop, null);
    }
    return loop != null;
  }

  private void runHelper() {
    long deadlineNanos = System.nanoTime() + SPIN_NANOS;
    do {
      if (helpSharedLoop()) {
        deadlineNanos = System.nanoTime() + SPIN_NANOS;
      }
      Thread.onSpinWait();
    } while (helperCount.get() <= maxSpinningCount && System.nanoTime() - deadlineNanos < 0);
    helperCount.decrementAndGet();
  }

  private static final class Loop {
    private final int count;
    private final int claimSize;
    private final IntConsumer body;
    private final AtomicInteger claimedCount = new AtomicInteger();

    /** Has one permit for each iteration that has ended. */
    private final Semaphore finished = new Semaphore(0);

    private volatile @Nullable Throwable failure;

    Loop(int count, int claimSize, IntConsumer body) {
      this.count = count;
      this.claimSize = claimSize;
      this.body = body;
    }

    void runUnclaimedIterations() {
      int runCount = 0;
      for (int start = claimedCount.getAndAdd(claimSize);
          start < count;
          start = claimedCount.getAndAdd(claimSize)) {
        for (int index = start; index < Math.min(count, start + claimSize); index++) {
          runIteration(index);
          runCount++;
        }
      }
      finished.release(runCount);
    }

    void awaitCompletion() {
      long deadlineNanos = System.nanoTime() + SPIN_NANOS;
      while (finished.availablePermits() < count && System.nanoTime() - deadlineNanos < 0) {
        Thread.onSpinWait();
      }
      finished.acquireUninterruptibly(count);
      Throwable thrown = failure;
      if (thrown instanceof Error error) {
        throw error;
      } else if (thrown != null) {
        throw (RuntimeException) thrown;
      }
    }

    private void runIteration(int index) {
      try {
        body.accept(index);
      } catch (RuntimeException | Error e) {
        failure = e;
      }
    }
  }
}
