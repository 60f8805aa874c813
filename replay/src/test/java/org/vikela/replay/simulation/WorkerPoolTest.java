package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.replay.scheduler.RankedTask;

class WorkerPoolTest {
  private final WorkerPool pool = new WorkerPool(8);

  @AfterEach
  void stopPool() {
    pool.close();
  }

  @Test
  void queuedTasksRunByDescendingRank() throws InterruptedException {
    BlockingQueue<Long> completedRanks = new LinkedBlockingQueue<>();
    try (WorkerPool singleThread = new WorkerPool(1)) {
      singleThread.execute(
          () ->
              LongStream.of(2, 9, 5)
                  .forEach(
                      rank ->
                          singleThread.execute(
                              new RankedTask(rank, () -> completedRanks.add(rank)))));

      assertThat(List.of(completedRanks.take(), completedRanks.take(), completedRanks.take()))
          .containsExactly(9L, 5L, 2L);
    }
  }

  @Test
  void concurrentLoopsRunEachIterationOnceBeforeReturning() {
    IntStream.range(1, 300)
        .parallel()
        .forEach(
            count -> {
              int[] callCounts = new int[count];
              pool.runIterations(count, 20 * count, index -> callCounts[index]++);
              assertThat(callCounts).containsOnly(1);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 16})
  void loopsOfConcurrentTasksRunEveryIterationAndDeferredAction(int threadCount)
      throws InterruptedException {
    int taskCount = 3;
    int maxCount = 40;
    CountDownLatch deferredActions = new CountDownLatch(taskCount * maxCount * (maxCount + 1) / 2);
    try (WorkerPool sizedPool = new WorkerPool(threadCount)) {
      IntStream.range(0, taskCount)
          .mapToObj(
              task ->
                  CompletableFuture.runAsync(
                      () -> runShrinkingLoops(sizedPool, maxCount, deferredActions::countDown),
                      sizedPool))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(deferredActions.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void failureOfAnyIterationReachesTheCaller() {
    assertThatThrownBy(
            () -> pool.runIterations(100, 10_000, index -> Objects.checkIndex(index, 99)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static void runShrinkingLoops(WorkerPool pool, int maxCount, Runnable deferredAction) {
    for (int count = maxCount; count > 0; count--) {
      int[] callCounts = new int[count];
      pool.runIterations(
          count,
          100 * count,
          index -> {
            callCounts[index]++;
            pool.deferAction(deferredAction);
          });
      assertThat(callCounts).containsOnly(1);
    }
  }
}
