package org.vikela.core.platform;

/** Android's scan modes: one receive window in each period, at a phase unknown to the device. */
public enum ScanMode {
  OFF(0, 10_240_000),
  LOW_POWER(512_000, 10_240_000),
  BALANCED(1_024_000, 4_096_000),
  CONTINUOUS(1_000_000, 1_000_000);

  private final long windowMicros;
  private final long periodMicros;

  ScanMode(long windowMicros, long periodMicros) {
    this.windowMicros = windowMicros;
    this.periodMicros = periodMicros;
  }

  public long getWindowMicros() {
    return windowMicros;
  }

  public long getPeriodMicros() {
    return periodMicros;
  }

  /** Returns the fraction of time in which the receiver is on. */
  public double getDutyCycle() {
    return (double) windowMicros / periodMicros;
  }
}
