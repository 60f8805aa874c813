package org.vikela.replay.simulation;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The iterations of one parallel loop, which any number of threads claim in turn. */
final class SharedLoop {
  /** A thread claims this fraction of the iterations at a time, and at least one. */
  private static final int CLAIMS_PER_LOOP = 100;

  private final int count;
  private final int claimSize;
  private final IntConsumer body;
  private final AtomicInteger claimedCount = new AtomicInteger();
  private final AtomicInteger unfinishedCount;
  private volatile @Nullable Throwable failure;

  SharedLoop(int count, IntConsumer body) {
    this.count = count;
    this.body = body;
    claimSize = Math.max(1, count / CLAIMS_PER_LOOP);
    unfinishedCount = new AtomicInteger(count);
  }

  void runUnclaimedIterations() {
    int runCount = 0;
    while (claimedCount.get() < count) {
      int start = claimedCount.getAndAdd(claimSize);
      for (int index = start; index < Math.min(count, start + claimSize); index++) {
        runIteration(index);
        runCount++;
      }
    }
    if (runCount > 0) {
      unfinishedCount.addAndGet(-runCount);
    }
  }

  boolean isFinished() {
    return unfinishedCount.get() == 0;
  }

  /** Throws what an iteration threw, if any did. */
  void rethrowFailure() {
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
