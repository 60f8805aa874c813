package org.vikela.replay.engine;

import org.vikela.core.platform.Reading;
import org.vikela.replay.energy.EnergyLedger;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.time.HardwareClock;
import org.vikela.replay.time.MonotonicClock;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;

/** The clocks and battery gauge that a device reads. */
final class Sensors {
  /** The wall clock at the start of a run: Monday 2027-01-04, 00:00 UTC. */
  private static final long START_WALL_MICROS = 1_799_020_800L * Micros.PER_SECOND;

  private static final long MICROS_PER_MILLI = 1_000;

  private final long seed;
  private final int device;
  private final long wallOffsetMicros;
  private MonotonicClock clock;
  private long cachedMonotonicMicros = EventQueue.NEVER;
  private long cachedTrueMicros = EventQueue.NEVER;

  Sensors(RunContext run, int device, long clockOriginMicros) {
    this.device = device;
    seed = run.settings().seed();
    DeviceSpec spec = run.header().devices().get(device);
    wallOffsetMicros = START_WALL_MICROS + spec.clockOffsetMicros();
    clock =
        new MonotonicClock(
            new HardwareClock(seed, device, spec.clockDriftPpm(), run.settings().wanderPpm()),
            clockOriginMicros);
  }

  MonotonicClock getClock() {
    return clock;
  }

  /**
   * Restarts the monotonic clock at a seeded value, so devices that boot together are not in phase.
   */
  void restartClock(long timeMicros) {
    double uniform = RandomStream.BOOT_CLOCK.drawUniform(seed, device, timeMicros, 0);
    clock = clock.restartAt(timeMicros, Micros.PER_SECOND + (long) (uniform * Micros.PER_HOUR));
    cachedMonotonicMicros = EventQueue.NEVER;
    cachedTrueMicros = EventQueue.NEVER;
  }

  /** Converts a timer to true time. Most steps repeat the previous timer, so that is cached. */
  long toTrueMicros(long monotonicMicros) {
    if (monotonicMicros != cachedMonotonicMicros) {
      cachedMonotonicMicros = monotonicMicros;
      cachedTrueMicros = clock.toTrueMicros(monotonicMicros);
    }
    return cachedTrueMicros;
  }

  Reading takeReading(long timeMicros, long wallStepMicros, EnergyLedger ledger) {
    return takeReading(
        timeMicros, wallStepMicros, ledger.getRemainingJoules(), ledger.getNextChargeMicros());
  }

  Reading takeReading(
      long timeMicros, long wallStepMicros, double remainingJoules, long nextChargeMicros) {
    long wallMicros =
        clock.hardware().toHardwareMicros(timeMicros) + wallOffsetMicros + wallStepMicros;
    return new Reading(
        clock.toMonotonicMicros(timeMicros),
        Math.floorDiv(wallMicros, MICROS_PER_MILLI),
        remainingJoules,
        Math.max(1, nextChargeMicros - timeMicros));
  }
}
