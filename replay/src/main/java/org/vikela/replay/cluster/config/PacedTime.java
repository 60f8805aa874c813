package org.vikela.replay.cluster.config;

import java.util.function.LongSupplier;

/**
 * The present of a paced run. Once it has left 0 it never stands still or goes back, because a call
 * stamped by a clock that later catches up would expire early. Thread-safe.
 */
public final class PacedTime {
  private static final double NANOS_PER_MILLI = 1e6;

  private final Timing timing;
  private final LongSupplier nanoClock;
  private long anchorMicros;
  private long anchorNanos;
  private boolean running;

  public PacedTime(Timing timing, LongSupplier nanoClock) {
    this.timing = timing;
    this.nanoClock = nanoClock;
  }

  /** Starts following the wall clock, unless it already does. */
  public synchronized void start() {
    if (!running) {
      running = true;
      anchorNanos = nanoClock.getAsLong();
    }
  }

  /** Returns 0 in a run that is not paced, where each device has its own present. */
  public synchronized long getPresentMicros() {
    double elapsedMillis = running ? (nanoClock.getAsLong() - anchorNanos) / NANOS_PER_MILLI : 0;
    return anchorMicros + timing.toVirtualMicros(elapsedMillis);
  }

  /** Runs on from {@code presentMicros}, if that is later than the present. */
  public synchronized void advanceTo(long presentMicros) {
    if (timing.isPaced() && presentMicros > getPresentMicros()) {
      running = true;
      anchorMicros = presentMicros;
      anchorNanos = nanoClock.getAsLong();
    }
  }
}
