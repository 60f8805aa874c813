package org.vikela.replay.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

@Timeout(120)
class PollingPoolTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 6", "20000, 1", "20000, 6"})
  void everyStepRunsOnceWhileWorkersGoToSleep(long spinNanos, int workerCount)
      throws InterruptedException {
    PollingPool pool = new PollingPool(workerCount, 3, spinNanos);
    for (int round = 0; round < 2_000; round++) {
      AtomicIntegerArray runCounts = new AtomicIntegerArray(1 + round % 7);
      Semaphore finished = new Semaphore(0);
      pool.submitSteps(
          round % 3,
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
  void batchesRunByPriorityAndThenByArrival() throws InterruptedException {
    PollingPool pool = new PollingPool(1, 1, 0);
    Semaphore queued = new Semaphore(0);
    BlockingQueue<String> order = new LinkedBlockingQueue<>();
    pool.execute(queued::acquireUninterruptibly);
    pool.submitSteps(2, 1, index -> order.add("late"));
    pool.submitSteps(1, 1, index -> order.add("first"));
    pool.submitSteps(1, 1, index -> order.add("second"));
    queued.release();

    assertThat(List.of(order.take(), order.take(), order.take()))
        .containsExactly("first", "second", "late");
  }

  @Test
  void blockedWorkersAreReplaced() throws InterruptedException {
    PollingPool pool = new PollingPool(4, 1, 20_000);
    Phaser barrier = new Phaser(4);
    pool.submitSteps(0, 4, index -> pool.runBlocking(barrier::arriveAndAwaitAdvance));

    assertThat(barrier.awaitAdvanceInterruptibly(0)).isEqualTo(1);
  }
}
