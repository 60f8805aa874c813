package org.vikela.replay.cluster.usage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.vikela.runtime.driver.DaemonThreads;

/** A fixed workload of arithmetic and cache misses, by which machines can be compared. */
public final class CoreSpeed {
  private static final int TABLE_LENGTH = 1 << 17;
  private static final int ROUND_LENGTH = 10_000;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The compiler runs in this share of the time, which is not measured. */
  private static final double WARMUP_SHARE = 0.25;

  private final long[] table = new long[TABLE_LENGTH];

  private CoreSpeed() {}

  /**
   * Returns the mean iterations of a thread in a microsecond of wall time, so that steal counts.
   */
  public static double measureSpeed(int threadCount, int durationMillis) {
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(durationMillis);
    long startNanos = System.nanoTime() + (long) (durationNanos * WARMUP_SHARE);
    long measuredNanos = (long) (durationNanos * (1 - WARMUP_SHARE));
    List<CompletableFuture<Double>> speeds =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> new CoreSpeed().measureThread(startNanos, measuredNanos),
                        task -> DaemonThreads.startThread("calibration", task)))
            .limit(threadCount)
            .toList();
    return speeds.stream().mapToDouble(CompletableFuture::join).sum() / threadCount;
  }

  private double measureThread(long startNanos, long measuredNanos) {
    runRoundsUntil(startNanos);
    long roundCount = runRoundsUntil(startNanos + measuredNanos);
    return 1e3 * roundCount * ROUND_LENGTH / (System.nanoTime() - startNanos);
  }

  private long runRoundsUntil(long endNanos) {
    long roundCount = 0;
    do {
      runRound(++roundCount);
    } while (System.nanoTime() - endNanos < 0);
    return roundCount;
  }

  private void runRound(long seed) {
    long state = seed;
    for (int iteration = 0; iteration < ROUND_LENGTH; iteration++) {
      state = (state ^ (state >>> 29)) * MULTIPLIER + 1;
      int index = (int) (state >>> 40) & (TABLE_LENGTH - 1);
      table[index] ^= state;
      state += table[index];
    }
  }
}
