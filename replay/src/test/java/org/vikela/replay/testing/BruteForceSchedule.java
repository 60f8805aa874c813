package org.vikela.replay.testing;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.vikela.core.platform.WakeCycle;

/** Enumerates every window and beacon of some cycles, as a reference for the closed forms. */
public record BruteForceSchedule(List<WakeCycle> cycles, int beaconMicros, int limitMicros) {
  /** Returns one to four cycles that overlap, touch, nest, start early and end early at random. */
  public static List<WakeCycle> generateCycles(SplittableRandom random, int limitMicros) {
    List<WakeCycle> cycles = new ArrayList<>();
    double baseMicros = random.nextBoolean() ? random.nextInt(20, 900) : random.nextDouble(20, 900);
    for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
      double intervalMicros =
          random.nextBoolean() ? baseMicros * random.nextInt(1, 5) : random.nextDouble(20, 5_000);
      long[] listenChoices = {
        0,
        random.nextLong((long) intervalMicros),
        random.nextLong(20),
        (long) intervalMicros + random.nextInt(-2, 3)
      };
      cycles.add(
          new WakeCycle(
              random.nextBoolean() ? 0 : random.nextInt(-limitMicros, limitMicros / 2),
              random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(limitMicros),
              intervalMicros,
              listenChoices[random.nextInt(listenChoices.length)],
              new WakeCycle.BeaconTrain(
                  random.nextInt(4), random.nextInt(30), random.nextInt(1, 60))));
    }
    return cycles;
  }

  /** Returns the sorted start times of the beacons; two cycles may share one. */
  public List<Long> listBeacons() {
    List<Long> beacons = new ArrayList<>();
    forEachWindow(
        (cycle, openingMicros) -> {
          for (int index = 0; index < cycle.beacons().count(); index++) {
            beacons.add(openingMicros + computeBeaconOffset(cycle, index));
          }
        });
    beacons.removeIf(timeMicros -> timeMicros < 0 || timeMicros >= limitMicros);
    Collections.sort(beacons);
    return beacons;
  }

  /** Returns one bit for each microsecond in which a window listens. */
  public BitSet markListening() {
    return markWindows(WakeCycle::listenMicros);
  }

  /** Returns one bit for each microsecond in which a window listens or a train is being sent. */
  public BitSet markAwake() {
    BitSet awake =
        markWindows(
            cycle ->
                cycle.beacons().count() == 0
                    ? 0
                    : computeBeaconOffset(cycle, cycle.beacons().count() - 1) + beaconMicros);
    awake.or(markListening());
    return awake;
  }

  private BitSet markWindows(Function<WakeCycle, Long> getLength) {
    BitSet bits = new BitSet();
    forEachWindow(
        (cycle, openingMicros) ->
            bits.set(
                (int) Math.max(0, openingMicros),
                (int) Math.max(0, openingMicros + getLength.apply(cycle))));
    return bits;
  }

  private void forEachWindow(BiConsumer<WakeCycle, Long> visitor) {
    for (WakeCycle cycle : cycles) {
      long openingMicros = cycle.startMicros();
      for (int index = 1; openingMicros < Math.min(limitMicros, cycle.endMicros()); index++) {
        visitor.accept(cycle, openingMicros);
        openingMicros = cycle.startMicros() + (long) Math.floor(index * cycle.intervalMicros());
      }
    }
  }

  private static long computeBeaconOffset(WakeCycle cycle, int index) {
    return cycle.beacons().offsetMicros() + index * cycle.beacons().spacingMicros();
  }
}
