package org.vikela.core.crowd;

import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

/** Measures how many times slower than an idle channel a sender's backlog drains. */
final class SlowdownMeter {
  private static final long SAMPLE_MICROS = 5 * Micros.SECOND;

  private final RadioProfile.Wifi wifi;
  private long sampleMicros;
  private long sampleBacklogBytes;
  private double slowdown = 1;

  SlowdownMeter(RadioProfile.Wifi wifi) {
    this.wifi = wifi;
  }

  /** Starts over for a group that is created now. */
  void restartMeter(long nowMicros) {
    sampleMicros = nowMicros + wifi.createMicros() + wifi.joinMicros();
    sampleBacklogBytes = 0;
    slowdown = 1;
  }

  /** Returns the bytes that an idle channel would carry until {@code backlogBytes} are sent. */
  long scaleBacklog(long backlogBytes, long nowMicros) {
    if (nowMicros - sampleMicros >= SAMPLE_MICROS) {
      if (backlogBytes < sampleBacklogBytes) {
        double idleBytes =
            (double) wifi.bytesPerSecond() * (nowMicros - sampleMicros) / Micros.SECOND;
        slowdown = idleBytes / (double) (sampleBacklogBytes - backlogBytes);
      }
      sampleMicros = nowMicros;
      sampleBacklogBytes = backlogBytes;
    }
    return (long) (slowdown * backlogBytes);
  }
}
