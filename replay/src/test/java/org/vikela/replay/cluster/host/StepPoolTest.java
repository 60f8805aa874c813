package org.vikela.replay.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.replay.cluster.config.ThreadPlan;

@Timeout(120)
class StepPoolTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 6", "20000, 1", "20000, 6"})
  void everyStepRunsOnceWhileWorkersGoToSleep(long spinNanos, int workerCount)
      throws InterruptedException {
    StepPool pool = new StepPool(new ThreadPlan(spinNanos, 3, workerCount, 1), workerCount);
    for (int round = 0; round < 2_000; round++) {
      AtomicIntegerArray runCounts = new AtomicIntegerArray(1 + round % 7);
      Semaphore finished = new Semaphore(0);
      pool.submitSteps(
          round,
          runCounts.length(),
          index -> {
            runCounts.incrementAndGet(index);
            finished.release();
          });
      finished.acquire(runCounts.length());
      assertThat(IntStream.range(0, runCounts.length()).map(runCounts::get)).containsOnly(1);
    }
  }

  @Test
  void earliestBatchRunsFirst() throws InterruptedException {
    StepPool pool = new StepPool(new ThreadPlan(0, 1, 1, 1), 1);
    Semaphore submitted = new Semaphore(0);
    BlockingQueue<Long> times = new LinkedBlockingQueue<>();
    pool.submitSteps(0, 1, index -> submitted.acquireUninterruptibly());
    for (long timeMicros : new long[] {30, 10, 20, 10}) {
      pool.submitSteps(timeMicros, 1, index -> times.add(timeMicros));
    }
    submitted.release();

    for (long expected : new long[] {10, 10, 20, 30}) {
      assertThat(times.take()).isEqualTo(expected);
    }
  }

  @Test
  void blockedStepsOfOneBatchOverlap() throws InterruptedException {
    StepPool pool = new StepPool(new ThreadPlan(20_000, 4, 4, 1), 4);
    Phaser barrier = new Phaser(4);
    pool.submitSteps(0, 4, index -> barrier.arriveAndAwaitAdvance());

    assertThat(barrier.awaitAdvanceInterruptibly(0)).isEqualTo(1);
  }
}
