package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.burn.RecoveryRun.PendingItem;
import org.vikela.core.kernel.Micros;

/**
 * After kills, pauses, cuts, full disks, wipes and restores, every note, attachment and status with
 * a surviving copy gets its outcome while the paths of before the faults are still live. {@code
 * -Dburn.recovery_seeds=FIRST-LAST} selects the seeds.
 */
class RecoveryLivenessTest {
  private static final int EPISODE_COUNT = 5;
  private static final long TIMEOUT_MICROS = 2 * Micros.MINUTE;

  /** A device on a battery repeats an offer toward a hub only at its polls and hourly sessions. */
  private static final long BATTERY_TIMEOUT_MICROS = 4 * Micros.HOUR;

  private static final long CHECK_INTERVAL_MICROS = 5 * Micros.SECOND;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everySurvivingItemGetsItsOutcome(long seed) {
    RecoveryRun run = new RecoveryRun(seed);
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      run.runEpisode();
      waitUntilNonePending(
          run, item -> !item.originId().equals(FixedNetwork.BILLED_DEVICE), TIMEOUT_MICROS);
      waitUntilNonePending(run, item -> true, BATTERY_TIMEOUT_MICROS);
    }
  }

  static LongStream listSeeds() {
    long[] range =
        Arrays.stream(System.getProperty("burn.recovery_seeds", "1-6").split("-", 2))
            .mapToLong(Long::parseLong)
            .toArray();
    return LongStream.rangeClosed(range[0], range[range.length - 1]);
  }

  private static void waitUntilNonePending(
      RecoveryRun run, Predicate<PendingItem> filter, long timeoutMicros) {
    long deadlineMicros = run.network.getNowMicros() + timeoutMicros;
    List<PendingItem> pending;
    while (!(pending = run.listPendingItems().stream().filter(filter).toList()).isEmpty()
        && run.network.getNowMicros() < deadlineMicros) {
      run.network.runFor(CHECK_INTERVAL_MICROS);
    }
    assertThat(pending).as(() -> String.join("\n", run.history)).isEmpty();
  }
}
