package org.vikela.replay.simulation;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.SpinWait;

/**
 * The iterations of one parallel loop, in consecutive parts. Each worker claims those of its part,
 * and then steals from the others. A cache line takes 0.2 microseconds to reach another core, so no
 * counter is common to all workers.
 */
final class SharedLoop {
  /** Keeps the counters of two parts in different cache lines. */
  private static final int COUNTER_STRIDE = 16;

  /** A worker that has not begun its part after about 20 microseconds is busy or not running. */
  private static final int POLLS_BEFORE_STEALING = 128;

  /** Longer than most steps. On a busy machine, a yield costs the publisher a whole time slice. */
  private static final int POLLS_BEFORE_YIELDING = 8_192;

  private final int count;
  private final int partCount;
  private final int partSize;
  private final IntConsumer body;
  private final AtomicIntegerArray claimedCounts;

  /** Is 1 at each index whose iteration has returned. */
  private final AtomicIntegerArray finishedFlags;

  private volatile @Nullable Throwable failure;

  SharedLoop(int count, int partCount, IntConsumer body) {
    this.count = count;
    this.partCount = partCount;
    this.body = body;
    partSize = (count + partCount - 1) / partCount;
    claimedCounts = new AtomicIntegerArray(getCounterIndex(partCount));
    finishedFlags = new AtomicIntegerArray(count);
  }

  /** Runs {@code part}, if it exists, and steals if parts have several iterations. */
  void joinLoop(int part) {
    if (partSize > 1) {
      runUnclaimedIterations(part);
    } else if (part < count) {
      runPart(part);
    }
  }

  void runUnclaimedIterations(int firstPart) {
    for (int offset = 0; offset < partCount; offset++) {
      runPart((firstPart + offset) % partCount);
    }
  }

  /**
   * Spins until every iteration has returned, and throws what one of them threw. Only the publisher
   * calls this.
   */
  void awaitIterations() {
    int[] pendingIndexes = new int[count];
    Arrays.setAll(pendingIndexes, index -> index);
    int pendingCount = count;
    for (int poll = 0; pendingCount > 0; poll++) {
      if (poll == POLLS_BEFORE_STEALING) {
        runUnstartedParts();
      }
      SpinWait.pause(Math.max(0, poll - POLLS_BEFORE_YIELDING));
      pendingCount = removeFinished(pendingIndexes, pendingCount);
    }
    Throwable thrown = failure;
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw (RuntimeException) thrown;
    }
  }

  /** Compacts the first {@code length} of {@code indexes}, and returns how many remain. */
  private int removeFinished(int[] indexes, int length) {
    int remainingCount = 0;
    for (int offset = 0; offset < length; offset++) {
      if (finishedFlags.get(indexes[offset]) == 0) {
        indexes[remainingCount++] = indexes[offset];
      }
    }
    return remainingCount;
  }

  private void runUnstartedParts() {
    for (int part = 0; part < Math.min(count, partCount); part++) {
      if (claimedCounts.get(getCounterIndex(part)) == 0) {
        runPart(part);
      }
    }
  }

  private void runPart(int part) {
    int startIndex = part * partSize;
    int endIndex = Math.min(count, startIndex + partSize);
    while (startIndex + claimedCounts.get(getCounterIndex(part)) < endIndex) {
      int index = startIndex + claimedCounts.getAndIncrement(getCounterIndex(part));
      if (index < endIndex) {
        runIteration(index);
      }
    }
  }

  private void runIteration(int index) {
    try {
      body.accept(index);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    finishedFlags.setRelease(index, 1);
  }

  private static int getCounterIndex(int part) {
    return (part + 1) * COUNTER_STRIDE;
  }
}
