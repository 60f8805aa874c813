package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.message.LoadedPath.Load;

/**
 * While a path has capacity, an urgent note's link time on each hop is bounded by its own bytes and
 * those of the predecessors that the next device lacks, whatever else is queued. {@code
 * -Dliveness.seeds=FIRST-LAST} selects the seeds.
 */
class UrgentLivenessTest {
  private static final int SEEDS_PER_LOAD = 4;

  @ParameterizedTest
  @EnumSource(Load.class)
  void waitIsBoundedUnderEachLoad(Load load) {
    for (long seed = 0; seed < SEEDS_PER_LOAD; seed++) {
      assertWaitIsBounded(seed, EnumSet.of(load));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void waitIsBoundedUnderMixedLoads(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    Set<Load> loads = EnumSet.allOf(Load.class);
    loads.removeIf(load -> random.nextInt(3) > 0);
    assertWaitIsBounded(seed, loads);
  }

  static LongStream listSeeds() {
    long[] range =
        Arrays.stream(System.getProperty("liveness.seeds", "1-12").split("-", 2))
            .mapToLong(Long::parseLong)
            .toArray();
    return LongStream.rangeClosed(range[0], range[range.length - 1]);
  }

  private static void assertWaitIsBounded(long seed, Set<Load> loads) {
    LoadedPath path = new LoadedPath(seed, loads);
    for (LoadedPath.Hop hop : path.listHops()) {
      long boundMicros = path.computeBoundMicros(hop);
      long waitMicros = path.measureWaitMicros(hop, boundMicros);
      assertThat(waitMicros).as("link time in us, %s, %s", path, hop).isLessThan(boundMicros);
    }
  }
}
