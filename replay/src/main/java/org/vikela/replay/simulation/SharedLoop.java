package org.vikela.replay.simulation;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.SpinWait;

/**
 * The iterations of one parallel loop. Each worker claims those of its part, and then steals from
 * the other parts. A cache line takes 0.2 microseconds to reach another core, so no counter is
 * common to all workers.
 */
final class SharedLoop {
  /** Keeps the counters of two parts in different cache lines. */
  private static final int COUNTER_STRIDE = 16;

  /** A worker that has not begun its part after about 20 microseconds is busy or not running. */
  private static final int POLLS_BEFORE_STEALING = 128;

  /** Longer than most steps. On a busy machine, a yield costs the publisher a whole time slice. */
  private static final int POLLS_BEFORE_YIELDING = 8_192;

  private final int[] indexes;
  private final int[] bounds;
  private final IntConsumer body;
  private final AtomicIntegerArray claimedCounts;

  /** Is 1 at each position of {@link #indexes} whose iteration has returned. */
  private final AtomicIntegerArray finishedFlags;

  private volatile @Nullable Throwable failure;

  SharedLoop(Partition partition, IntConsumer body) {
    this.body = body;
    indexes = partition.indexes();
    bounds = partition.bounds();
    claimedCounts = new AtomicIntegerArray((bounds.length + 1) * COUNTER_STRIDE);
    finishedFlags = new AtomicIntegerArray(indexes.length);
  }

  /**
   * Runs the part of {@code worker}, if it has one, and steals if any part has several iterations.
   */
  void joinLoop(int worker) {
    if (indexes.length >= bounds.length) {
      runUnclaimedIterations(worker);
    } else if (worker < bounds.length - 1) {
      runPart(worker);
    }
  }

  void runUnclaimedIterations(int firstPart) {
    int partCount = bounds.length - 1;
    for (int offset = 0; offset < partCount; offset++) {
      runPart((firstPart + offset) % partCount);
    }
  }

  /**
   * Spins until every iteration has returned, and throws what one of them threw. Only the publisher
   * calls this.
   *
   * @param onFinished is called with each index after its iteration
   */
  void awaitIterations(IntConsumer onFinished) {
    int[] pendingPositions = new int[indexes.length];
    Arrays.setAll(pendingPositions, position -> position);
    int pendingCount = indexes.length;
    for (int poll = 0; pendingCount > 0; poll++) {
      if (poll == POLLS_BEFORE_STEALING) {
        runUnstartedParts();
      }
      pendingCount = removeFinished(pendingPositions, pendingCount, onFinished);
      SpinWait.pause(Math.max(0, poll - POLLS_BEFORE_YIELDING));
    }
    Throwable thrown = failure;
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw (RuntimeException) thrown;
    }
  }

  /** Compacts the first {@code count} of {@code positions}, and returns how many remain. */
  private int removeFinished(int[] positions, int count, IntConsumer onFinished) {
    int remainingCount = 0;
    for (int offset = 0; offset < count; offset++) {
      if (finishedFlags.get(positions[offset]) == 0) {
        positions[remainingCount++] = positions[offset];
      } else {
        onFinished.accept(indexes[positions[offset]]);
      }
    }
    return remainingCount;
  }

  private void runUnstartedParts() {
    for (int part = 0; part < bounds.length - 1; part++) {
      if (claimedCounts.get(getCounterIndex(part)) == 0) {
        runPart(part);
      }
    }
  }

  private static int getCounterIndex(int part) {
    return (part + 1) * COUNTER_STRIDE;
  }

  private void runPart(int part) {
    int counter = getCounterIndex(part);
    while (bounds[part] + claimedCounts.get(counter) < bounds[part + 1]) {
      int position = bounds[part] + claimedCounts.getAndIncrement(counter);
      if (position < bounds[part + 1]) {
        runIteration(position);
      }
    }
  }

  private void runIteration(int position) {
    try {
      body.accept(indexes[position]);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    finishedFlags.setRelease(position, 1);
  }
}
