package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HelperLoopTest {
  private static final int WORK_MICROS = 1_000;

  private final HelperLoop loop = new HelperLoop(3);

  @Test
  void concurrentCallersRunEachIterationOnce() {
    IntStream.range(1, 400)
        .parallel()
        .forEach(
            count -> {
              int[] callCounts = new int[count];
              loop.runIterations(count, WORK_MICROS, index -> callCounts[index]++);
              assertThat(callCounts).containsOnly(1);
            });
  }

  @Test
  void everyHelperJoinsEachLoop() {
    Phaser barrier = new Phaser(4);
    for (int round = 0; round < 20; round++) {
      loop.runIterations(4, WORK_MICROS, index -> barrier.arriveAndAwaitAdvance());
    }

    assertThat(barrier.getPhase()).isEqualTo(20);
  }

  @Test
  void failureOnAHelperReachesTheCaller() {
    Phaser barrier = new Phaser(2);
    Thread caller = Thread.currentThread();

    assertThatThrownBy(
            () ->
                loop.runIterations(
                    2,
                    WORK_MICROS,
                    index -> {
                      barrier.arriveAndAwaitAdvance();
                      if (!Thread.currentThread().equals(caller)) {
                        throw new IllegalStateException("iteration failed");
                      }
                    }))
        .hasMessage("iteration failed");
  }
}
