package org.vikela.replay.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.WakeCycle;
import org.vikela.replay.testing.BruteForceSchedule;
import org.vikela.scenario.Micros;

class WakeScheduleTest {
  private static final int LIMIT_MICROS = 30_000;
  private static final int BEACON_MICROS = 5;
  private static final int SEED_COUNT = 3_000;
  private static final MonotonicClock EXACT_CLOCK =
      new MonotonicClock(new HardwareClock(1, 0, 0, 0), 0);

  private record Sample(
      int seed, BruteForceSchedule reference, WakeSchedule schedule, int start, int end) {}

  @Test
  void awakeTimeAndGapsEqualTheUnionOfAllWindows() {
    forEachSample(
        sample -> {
          BitSet awake = sample.reference().markAwake().get(sample.start(), sample.end());
          int length = sample.end() - sample.start();
          long wakeCount = awake.stream().filter(bit -> bit == 0 || !awake.get(bit - 1)).count();

          SleepGaps gaps = sample.schedule().measureSleep(sample.start(), sample.end());

          assertThat(
                  new long[] {
                    gaps.getAwakeMicros(),
                    gaps.getInnerCount(),
                    gaps.getLeadingMicros(),
                    gaps.getTrailingMicros()
                  })
              .as("seed %d", sample.seed())
              .containsExactly(
                  awake.cardinality(),
                  Math.max(0, wakeCount - 1),
                  awake.isEmpty() ? length : awake.nextSetBit(0),
                  awake.isEmpty() ? 0 : length - awake.length());
        });
  }

  @Test
  void beaconCountAndNextBeaconEqualTheEnumeration() {
    forEachSample(
        sample -> {
          List<Long> expected =
              sample.reference().listBeacons().stream()
                  .filter(time -> time >= sample.start() && time < sample.end())
                  .toList();

          assertThat(sample.schedule().countBeacons(sample.start(), sample.end()))
              .as("seed %d", sample.seed())
              .isEqualTo(expected.size());
          assertThat(Math.min(sample.end(), sample.schedule().findNextBeacon(sample.start())))
              .as("seed %d", sample.seed())
              .isEqualTo(expected.isEmpty() ? sample.end() : expected.get(0));
        });
  }

  @Test
  void listeningBoundsEqualTheEnumeration() {
    forEachSample(
        sample -> {
          BitSet listening = sample.reference().markListening();
          int nextStart = listening.nextSetBit(sample.start());

          assertThat(Math.min(sample.end(), sample.schedule().findListenStart(sample.start())))
              .as("seed %d", sample.seed())
              .isEqualTo(nextStart < 0 ? sample.end() : Math.min(sample.end(), nextStart));
          assertThat(sample.schedule().findListenEnd(sample.start(), sample.end()))
              .as("seed %d", sample.seed())
              .isEqualTo(Math.min(sample.end(), listening.nextClearBit(sample.start())));
        });
  }

  @Test
  void oneCycleIsSummedWithoutVisitingItsWindows() {
    WakeCycle cycle = new WakeCycle(0, Long.MAX_VALUE, 100, 10, WakeCycle.BeaconTrain.SINGLE);
    long endMicros = 10_000 * Micros.PER_DAY;

    SleepGaps gaps =
        new WakeSchedule(List.of(cycle), EXACT_CLOCK, BEACON_MICROS).measureSleep(0, endMicros);

    assertThat(gaps.getAwakeMicros()).isEqualTo(endMicros / 10);
    assertThat(gaps.getInnerCount()).isEqualTo(endMicros / 100 - 1);
  }

  private static void forEachSample(Consumer<Sample> check) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<WakeCycle> cycles = BruteForceSchedule.generateCycles(random, LIMIT_MICROS);
      int start = random.nextInt(LIMIT_MICROS - 1);
      check.accept(
          new Sample(
              seed,
              new BruteForceSchedule(cycles, BEACON_MICROS, LIMIT_MICROS),
              new WakeSchedule(cycles, EXACT_CLOCK, BEACON_MICROS),
              start,
              random.nextInt(start + 1, LIMIT_MICROS)));
    }
  }
}
