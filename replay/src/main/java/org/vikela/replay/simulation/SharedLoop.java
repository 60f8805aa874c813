package org.vikela.replay.simulation;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The iterations of one parallel loop, partitioned by device. A thread runs its own partition
 * first, whose state is probably in its processor's cache, and then steals from the others.
 */
final class SharedLoop {
  /** Puts each partition's cursor in its own cache line. */
  private static final int CURSOR_STRIDE = 16;

  private final IntConsumer body;
  private final int partitionCount;

  /** The loop indexes, sorted by partition. */
  private final int[] indexes;

  /** For each partition, the offset in {@code indexes} after its last iteration. */
  private final int[] endOffsets;

  private final AtomicIntegerArray cursors;
  private final AtomicInteger unfinishedCount;
  private volatile @Nullable Throwable failure;

  SharedLoop(int count, int partitionCount, IntUnaryOperator deviceOfIndex, IntConsumer body) {
    this.body = body;
    this.partitionCount = partitionCount;
    indexes = new int[count];
    endOffsets = new int[partitionCount];
    cursors = new AtomicIntegerArray(partitionCount * CURSOR_STRIDE);
    unfinishedCount = new AtomicInteger(count);
    int[] sizes = new int[partitionCount];
    for (int index = 0; index < count; index++) {
      sizes[deviceOfIndex.applyAsInt(index) % partitionCount]++;
    }
    for (int partition = 1; partition < partitionCount; partition++) {
      endOffsets[partition] = endOffsets[partition - 1] + sizes[partition - 1];
      cursors.setPlain(partition * CURSOR_STRIDE, endOffsets[partition]);
    }
    for (int index = 0; index < count; index++) {
      indexes[endOffsets[deviceOfIndex.applyAsInt(index) % partitionCount]++] = index;
    }
  }

  /** Runs the unclaimed iterations of {@code partition}, and returns whether there were any. */
  boolean runPartition(int partition) {
    int cursor = partition * CURSOR_STRIDE;
    int runCount = 0;
    for (int offset = cursors.get(cursor);
        offset < endOffsets[partition];
        offset = cursors.get(cursor)) {
      if (cursors.compareAndSet(cursor, offset, offset + 1)) {
        runIteration(indexes[offset]);
        runCount++;
      }
    }
    if (runCount > 0) {
      unfinishedCount.addAndGet(-runCount);
    }
    return runCount > 0;
  }

  /** Runs every unclaimed iteration, starting at {@code firstPartition}. */
  void runAllPartitions(int firstPartition) {
    for (int distance = 0; distance < partitionCount; distance++) {
      runPartition((firstPartition + distance) % partitionCount);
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
