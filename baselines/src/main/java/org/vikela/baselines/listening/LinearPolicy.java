package org.vikela.baselines.listening;

import org.vikela.core.discovery.ListeningMode;
import org.vikela.core.discovery.ListeningPolicy;
import org.vikela.core.kernel.DeviceClock;

/**
 * The {@code linear} baseline: the periodic mode until twice the inter-contact time that a linear
 * predictor expects, and one level lower from then until the next contact.
 */
final class LinearPolicy implements ListeningPolicy {
  private final DeviceClock clock;
  private final int level;
  private final LinearGapPredictor predictor = new LinearGapPredictor();
  private long lastContactMicros;

  LinearPolicy(DeviceClock clock, int level) {
    this.clock = clock;
    this.level = level;
    lastContactMicros = clock.getMonotonicMicros();
  }

  @Override
  public void recordContact() {
    predictor.recordGap(clock.getMonotonicMicros() - lastContactMicros);
    lastContactMicros = clock.getMonotonicMicros();
  }

  @Override
  public ListeningMode selectMode(ListeningPolicy.Conditions conditions, double energyPrice) {
    long gapMicros = clock.getMonotonicMicros() + conditions.aheadMicros() - lastContactMicros;
    boolean contactExpected = gapMicros < 2 * predictor.predictGapMicros();
    return PeriodicPolicy.getMode(contactExpected ? level : level - 1, energyPrice);
  }
}
