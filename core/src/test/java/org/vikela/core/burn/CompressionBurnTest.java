package org.vikela.core.burn;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs each kind of burn test with a {@link TextWorkload}. */
class CompressionBurnTest {
  private static final int SEED_COUNT = 30;

  @Test
  void compressedNotesKeepThePromises() {
    runSeeds(
        CompressionBurnTest::runPersonalSeed,
        "resealed without its compression",
        "note readdressed",
        "cancelled with a placeholder",
        "note held back",
        "note file IMPORTED",
        "disk swapped",
        "restored with the counter");
  }

  @Test
  void compressedNotesKeepThePromisesAtAFacility() {
    runSeeds(
        seed -> FacilityRun.runSeed(seed, true),
        "note copied",
        "key rotated",
        "attachment COMPLETE",
        "restored with the counter");
  }

  @Test
  void compressedNotesKeepThePromisesOverUplinks() {
    runSeeds(HubBurnTest::runSeed);
  }

  private static void runSeeds(Function<Long, Map<String, Long>> runner, String... expectedEvents) {
    BurnTest.runSeeds(
        "burn.text_seeds",
        SEED_COUNT,
        seed -> runner.apply(TextWorkload.FIRST_SEED + seed),
        Stream.concat(Stream.of("compressed note delivered"), Stream.of(expectedEvents))
            .toArray(String[]::new));
  }

  private static Map<String, Long> runPersonalSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      run.enableCancellations();
      run.runActions(BurnTest.ACTION_COUNT, true);
      run.verifyProgress();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      long offset = seed - TextWorkload.FIRST_SEED;
      throw new AssertionError("rerun with -Dburn.text_seeds=" + offset + ": " + e, e);
    }
  }
}
