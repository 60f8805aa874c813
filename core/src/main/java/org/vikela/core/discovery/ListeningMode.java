package org.vikela.core.discovery;

import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.ScanMode;

/**
 * A way to find peers and to be found.
 *
 * @param probePeriodMicros if {@code scan} is {@code OFF}, the mean time between probes, and
 *     otherwise 0. A probe is a continuous scan that lasts one processor wake, so its cost does not
 *     depend on how many adverts it hears.
 */
public record ListeningMode(AdvertInterval advert, ScanMode scan, long probePeriodMicros) {
  static final long MAX_PROBE_PERIOD_MICROS = 30 * Micros.MINUTE;

  /** The cheapest mode in which a device can be found and dialed. */
  static final ListeningMode MINIMUM =
      createProbing(AdvertInterval.MILLIS_1000, MAX_PROBE_PERIOD_MICROS);

  /**
   * With no energy for a session, peers must not open any. The device dials once it has saved some.
   */
  static final ListeningMode UNCONNECTABLE = createProbing(AdvertInterval.OFF, 8 * Micros.MINUTE);

  public static ListeningMode createScanning(AdvertInterval advert, ScanMode scan) {
    return new ListeningMode(advert, scan, 0);
  }

  public static ListeningMode createProbing(AdvertInterval advert, long probePeriodMicros) {
    return new ListeningMode(advert, ScanMode.OFF, probePeriodMicros);
  }

  boolean isProbing() {
    return scan == ScanMode.OFF;
  }
}
