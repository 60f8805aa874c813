package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Laptops fork, restore and merge, while devices get their entries in any order. */
class RosterGraphPropertyTest {
  private static final long SEED_COUNT = Long.getLong("roster.seed_count", 60);

  @ParameterizedTest
  @EnumSource
  void invariantsHoldInEveryHistory(LaptopHistory.Mode mode) {
    Set<String> events = ConcurrentHashMap.newKeySet();
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new LaptopHistory(seed, mode, events).runHistory();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
              }
            });

    assertThat(events)
        .contains(
            "FACILITY_KEY",
            "EMPTY_FACILITY",
            "CONCURRENT_REPLACEMENT",
            "CONCURRENT_WITHDRAWAL",
            "AMBIGUOUS_ID",
            "member removed",
            "cut signed");
    assertThat(events.contains("SHARED_INDEX")).isEqualTo(mode == LaptopHistory.Mode.COLLIDING);
    assertThat(events.contains("entry void")).isEqualTo(mode == LaptopHistory.Mode.DELEGATED);
  }
}
