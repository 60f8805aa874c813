package org.vikela.core.platform;

/** How often the controller repeats an advert. It adds a random 0-10 ms to each interval. */
public enum AdvertInterval {
  OFF(0),
  MILLIS_1000(1_000_000),
  MILLIS_250(250_000),
  MILLIS_100(100_000);

  public static final long MAX_JITTER_MICROS = 10_000;

  private final long micros;

  AdvertInterval(long micros) {
    this.micros = micros;
  }

  /** Returns the mean time between two adverts, jitter included, or 0 for {@link #OFF}. */
  public long getMeanMicros() {
    return this == OFF ? 0 : micros + MAX_JITTER_MICROS / 2;
  }

  public double getAdvertsPerSecond() {
    return this == OFF ? 0 : 1e6 / getMeanMicros();
  }
}
