package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CooperativeLoopTest {
  private final ForkJoinPool pool = new ForkJoinPool(8);
  private final CooperativeLoop loop = new CooperativeLoop(pool, 8);

  @AfterEach
  void stopPool() {
    pool.shutdown();
  }

  @Test
  void concurrentLoopsRunEachIterationOnceBeforeReturning() {
    IntStream.range(1, 300)
        .parallel()
        .forEach(
            count -> {
              int[] callCounts = new int[count];
              loop.runIterations(count, 3 * count, index -> callCounts[index]++);
              assertThat(callCounts).containsOnly(1);
            });
  }

  @Test
  void failureOfAnyIterationReachesTheCaller() {
    assertThatThrownBy(
            () -> loop.runIterations(100, 10_000, index -> Objects.checkIndex(index, 99)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
