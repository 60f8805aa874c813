package org.vikela.core.discovery.schedule;

import org.vikela.core.platform.WakeCycle;

/**
 * A slot clock as a linear function of the monotonic clock.
 *
 * @param slotMicros the slot time at {@code monotonicMicros}
 * @param rate how much faster slot time runs; 1e-6 is one part per million
 */
public record SlotPhase(long monotonicMicros, long slotMicros, double rate) {
  /** Returns the same clock as of {@code nowMicros} on the monotonic clock. */
  public SlotPhase advanceTo(long nowMicros) {
    long elapsedMicros = nowMicros - monotonicMicros;
    return new SlotPhase(
        nowMicros, slotMicros + elapsedMicros + Math.round(elapsedMicros * rate), rate);
  }

  /** Returns a cycle that opens {@code offsetSeconds} after each multiple of the interval. */
  WakeCycle createCycle(
      double intervalSeconds,
      double offsetSeconds,
      double listenSeconds,
      WakeCycle.BeaconTrain beacons) {
    long intervalMicros = RadioCosts.toMicros(intervalSeconds);
    long elapsedMicros =
        Math.floorMod(slotMicros - RadioCosts.toMicros(offsetSeconds), intervalMicros);
    return new WakeCycle(
        monotonicMicros - elapsedMicros,
        Long.MAX_VALUE,
        intervalMicros / (1 + rate),
        RadioCosts.toMicros(listenSeconds),
        beacons);
  }
}
