package org.vikela.runtime.lan;

import java.util.concurrent.TimeUnit;

/** Microseconds since this clock was created. It may stop during a suspend, which is safe. */
final class MonotonicClock {
  private final long originNanos = System.nanoTime();

  long getMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }
}
