package org.vikela.core.kernel;

import org.vikela.core.platform.Reading;

/** The clocks and battery as of the current step. */
public final class DeviceClock {
  /** The age clock runs 1/2000 (500 ppm) slower than the hardware clock, to cover its drift. */
  private static final long DRIFT_MARGIN_DIVISOR = 2_000;

  private final long bootMonotonicMicros;
  private final long bootAgeMicros;
  private Reading reading;

  DeviceClock(Reading reading, long committedAgeMicros) {
    this.reading = reading;
    this.bootMonotonicMicros = reading.monotonicMicros();
    this.bootAgeMicros = committedAgeMicros;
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

  /**
   * Returns the age clock, which may be stored. Its advance since any committed value is a lower
   * bound on the true time that passed: it runs slightly slow, and after a reboot it resumes from
   * the last commit.
   */
  public long getAgeMicros() {
    long uptimeMicros = reading.monotonicMicros() - bootMonotonicMicros;
    return bootAgeMicros + uptimeMicros - uptimeMicros / DRIFT_MARGIN_DIVISOR;
  }

  /** Returns a monotonic time by which the age clock has reached {@code ageMicros}. */
  long toMonotonicMicros(long ageMicros) {
    long sinceBootMicros = ageMicros - bootAgeMicros;
    return bootMonotonicMicros + sinceBootMicros + sinceBootMicros / (DRIFT_MARGIN_DIVISOR - 1) + 1;
  }
}
