package org.vikela.replay.cluster.config;

/**
 * How a run relates to wall time.
 *
 * @param speed virtual seconds per wall second, or infinity
 * @param failureTimeoutMillis how long a process may be silent before it is out of range
 */
public record Timing(double speed, int failureTimeoutMillis) {
  /** How long a new run waits for the other machines and processes to start. */
  public static final int START_TIMEOUT_MILLIS = 600_000;

  private static final int PACED_TIMEOUT_MILLIS = 3_000;
  private static final int UNPACED_TIMEOUT_MILLIS = 20_000;
  private static final double MICROS_PER_MILLI = 1_000;

  /** A paced run has clients waiting, so its default timeout is shorter. */
  public static Timing createDefault(double speed) {
    return new Timing(
        speed, Double.isFinite(speed) ? PACED_TIMEOUT_MILLIS : UNPACED_TIMEOUT_MILLIS);
  }

  public boolean isPaced() {
    return Double.isFinite(speed);
  }

  /** Returns the virtual time that a paced run covers in {@code wallMillis}. */
  public long toVirtualMicros(double wallMillis) {
    return isPaced() ? (long) (wallMillis * MICROS_PER_MILLI * speed) : 0;
  }
}
