package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Reading;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.scheduler.RankedTask;

class EngineExecutorTest {
  private static final HandsetRequest REQUEST =
      new HandsetRequest(0, 0, new Reading(0, 0, 1, 1), false, false, List.of(), List.of());
  private static final long GATHERING_RANK = 1_000;

  private long nanos;
  private final EngineExecutor executor = new EngineExecutor(Runnable::run, () -> nanos);
  private final Map<Long, CompletableFuture<List<HandsetReply>>> batchesByRank =
      new LinkedHashMap<>();

  @Test
  void highestWaitingRankTakesTheNextFreeSlot() {
    LongStream.range(0, EngineExecutor.MAX_BATCHES_IN_FLIGHT).forEach(rank -> submitBatch(rank, 1));
    LongStream.of(500, 700, 600).forEach(rank -> submitBatch(rank, 1));
    assertThat(batchesByRank).hasSize(EngineExecutor.MAX_BATCHES_IN_FLIGHT);

    completeBatch(0);
    assertThat(batchesByRank).containsKey(700L).doesNotContainKeys(500L, 600L);
  }

  @Test
  void gatheringHoldsBackOnlyLowerRanksAndOnlyUntilItEnds() {
    submitBatch(GATHERING_RANK, EngineExecutor.MIN_GATHERING_BATCH_SIZE);
    LongStream.range(0, 50).forEach(rank -> submitBatch(rank, 1));
    submitBatch(GATHERING_RANK + 1, 1);
    assertThat(batchesByRank)
        .containsKey(GATHERING_RANK + 1)
        .hasSize(EngineExecutor.MAX_BATCHES_BESIDE_GATHERING + 2);

    nanos += EngineExecutor.GATHERING_TIMEOUT_NANOS;
    completeBatch(0);
    assertThat(batchesByRank).hasSize(52);
  }

  private void submitBatch(long rank, int size) {
    HandsetDriver driver =
        executor.limitDriver(
            requests -> batchesByRank.computeIfAbsent(rank, key -> new CompletableFuture<>()));
    executor.execute(
        new RankedTask(
            rank,
            () -> assertThat(driver.stepHandsets(Collections.nCopies(size, REQUEST))).isNotDone()));
  }

  private void completeBatch(long rank) {
    Objects.requireNonNull(batchesByRank.get(rank)).complete(List.of());
    executor.execute(new RankedTask(rank, () -> {}));
  }
}
