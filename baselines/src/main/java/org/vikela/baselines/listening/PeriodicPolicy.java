package org.vikela.baselines.listening;

import java.util.List;
import org.vikela.core.discovery.ListeningMode;
import org.vikela.core.discovery.ListeningPolicy;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.ScanMode;

/** The {@code periodic} baseline: one fixed mode, which only the energy governor lowers. */
final class PeriodicPolicy implements ListeningPolicy {
  /** The fixed schedules, from the weakest. The first two cost the same among any neighbors. */
  static final List<ListeningMode> MODES =
      List.of(
          ListeningMode.createProbing(AdvertInterval.MILLIS_1000, 2 * Micros.MINUTE),
          ListeningMode.createProbing(AdvertInterval.MILLIS_1000, 40 * Micros.SECOND),
          ListeningMode.createScanning(AdvertInterval.MILLIS_1000, ScanMode.LOW_POWER),
          ListeningMode.createScanning(AdvertInterval.MILLIS_250, ScanMode.LOW_POWER),
          ListeningMode.createScanning(AdvertInterval.MILLIS_250, ScanMode.BALANCED));

  private final int level;

  PeriodicPolicy(int level) {
    this.level = level;
  }

  /**
   * Returns the mode of {@code level}, one level lower for each doubling of {@code energyPrice}.
   */
  static ListeningMode getMode(int level, double energyPrice) {
    return MODES.get(Math.max(0, level - Math.getExponent(energyPrice)));
  }

  @Override
  public ListeningMode selectMode(ListeningPolicy.Conditions conditions, double energyPrice) {
    return getMode(level, energyPrice);
  }
}
