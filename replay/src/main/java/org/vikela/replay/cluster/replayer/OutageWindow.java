package org.vikela.replay.cluster.replayer;

import org.vikela.replay.cluster.config.Timing;
import org.vikela.scenario.Micros;

/**
 * The interval of virtual time that a run may cover without an unreachable process. In an unpaced
 * run it begins with the earliest operation that needs the process, and doubles each failure
 * timeout: a short outage costs seconds, and a permanent one delays the end by a time logarithmic
 * in the scenario's duration. A paced run is bounded by its clock instead. Not thread-safe.
 */
final class OutageWindow {
  /** The length after one failure timeout. */
  private static final long BASE_LENGTH_MICROS = 10 * Micros.PER_SECOND;

  private final Timing timing;
  private long firstMicros = Long.MAX_VALUE;
  private long elapsedMillis;
  private boolean unlimited;

  OutageWindow(Timing timing) {
    this.timing = timing;
  }

  /** Makes the window cover the rest of the run. */
  void removeLimit() {
    unlimited = true;
  }

  void addElapsedMillis(int wallMillis) {
    elapsedMillis += wallMillis;
  }

  /**
   * Registers an operation that needs the process from {@code startMicros}, and returns how much of
   * the window is left after that time. The result is negative for a time beyond the window.
   */
  long computeRemainingMicros(long startMicros) {
    if (unlimited || timing.isPaced()) {
      return Long.MAX_VALUE;
    }
    firstMicros = Math.min(firstMicros, startMicros);
    double doublingCount = (double) elapsedMillis / timing.failureTimeoutMillis();
    long lengthMicros = (long) (BASE_LENGTH_MICROS * (Math.pow(2, doublingCount) - 1));
    return lengthMicros - (startMicros - firstMicros);
  }
}
