package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The burn test with a revoked publisher in every run, whose cut changes several times. */
class CutBurnTest {
  private static final long SEED_COUNT = Long.getLong("burn.cut_seed_count", 60);
  private static final int ROUND_COUNT = 10;

  private final Set<String> events = ConcurrentHashMap.newKeySet();

  @Test
  void cutsApplyAlikeAndLoseNoTitle() {
    LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(this::runSeed);

    assertThat(events)
        .contains(
            "title within a cut",
            "title beyond a cut",
            "restored with the counter",
            "file evicted",
            "note DELIVERED");
  }

  private void runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      CutWorkload cuts = new CutWorkload(run.getWorld(), run.getAuthority(), run.getFileChecker());
      run.runActions(BurnTest.ACTION_COUNT / 2, true);
      for (int round = 0; round < ROUND_COUNT; round++) {
        cuts.runRandomCall();
        run.runActions(BurnTest.ACTION_COUNT / ROUND_COUNT, true);
      }
      run.verifyProgress();
      cuts.verifyCuts();
      events.addAll(run.getWorld().eventCounts.keySet());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e, e);
    }
  }
}
