package org.vikela.core.kernel;

import org.vikela.core.platform.Reading;

/** The clocks and battery as of the current step. */
public final class DeviceClock {
  /** The age clock runs 1/2000 (500 ppm) slower than the hardware clock, to cover its drift. */
  private static final long DRIFT_MARGIN_DIVISOR = 2_000;

  /** A longer downtime is more probably a wall clock that was reset. */
  private static final long MAX_DOWNTIME_MILLIS = 30 * Micros.DAY / Micros.MILLISECOND;

  /** The clocks at a commit, from which they resume after a reboot. */
  record Checkpoint(long ageMicros, long habitMicros, long wallMillis) {}

  private final long bootMonotonicMicros;
  private final long bootHabitMicros;
  private final long bootAgeMicros;
  private Reading reading;

  DeviceClock(Reading reading, Checkpoint committed) {
    this.reading = reading;
    this.bootMonotonicMicros = reading.monotonicMicros();
    this.bootAgeMicros = committed.ageMicros();
    long downtimeMillis = reading.wallMillis() - committed.wallMillis();
    boolean plausible = downtimeMillis >= 0 && downtimeMillis <= MAX_DOWNTIME_MILLIS;
    bootHabitMicros =
        committed.habitMicros() + (plausible ? downtimeMillis * Micros.MILLISECOND : 0);
  }

  /** Starts a step. */
  public void advance(Reading next) {
    if (next.monotonicMicros() < reading.monotonicMicros()) {
      throw new IllegalStateException(
          "monotonicMicros decreased from "
              + reading.monotonicMicros()
              + " to "
              + next.monotonicMicros());
    }
    reading = next;
  }

  public Reading getReading() {
    return reading;
  }

  /** Returns the raw hardware clock, which is meaningless after a reboot. */
  public long getMonotonicMicros() {
    return reading.monotonicMicros();
  }

  /** Returns the time since the device booted. Reloading its state does not restart it. */
  public long getUptimeMicros() {
    return reading.monotonicMicros() - bootMonotonicMicros;
  }

  /**
   * Returns the age clock, which may be stored. Its advance since any committed value is a lower
   * bound on the true time that passed: it runs slightly slow, and after a reboot it resumes from
   * the last commit.
   */
  public long getAgeMicros() {
    long uptimeMicros = getUptimeMicros();
    return bootAgeMicros + uptimeMicros - uptimeMicros / DRIFT_MARGIN_DIVISOR;
  }

  /**
   * Returns the best estimate of the time since the first boot, for learning daily habits; never
   * for a promise. It ignores wall clock steps while the device runs, and uses the wall clock only
   * to bridge a reboot. It never falls below a committed value.
   */
  public long getHabitMicros() {
    return bootHabitMicros + getUptimeMicros();
  }

  Checkpoint createCheckpoint() {
    return new Checkpoint(getAgeMicros(), getHabitMicros(), reading.wallMillis());
  }

  /** Returns a monotonic time by which the age clock has reached {@code ageMicros}. */
  long toMonotonicMicros(long ageMicros) {
    long sinceBootMicros = ageMicros - bootAgeMicros;
    return bootMonotonicMicros + sinceBootMicros + sinceBootMicros / (DRIFT_MARGIN_DIVISOR - 1) + 1;
  }
}
