package org.vikela.core.discovery.schedule;

import java.util.List;
import org.vikela.core.platform.WakeCycle;

/**
 * A shared window, centred on each multiple of {@code periodSeconds} of slot time, and probes that
 * find devices whose windows are elsewhere.
 *
 * @param probesPerPeriod fractional, so that the probes visit every phase
 * @param probeListenSeconds 0 for a probe that only beacons
 * @param formerWindow whether the window is repeated on a replaced slot clock
 */
record WindowPattern(
    double periodSeconds,
    double windowSeconds,
    double probesPerPeriod,
    double probeListenSeconds,
    boolean formerWindow)
    implements WakePattern {
  /** Bounds the airtime of beacons on a radio whose wakes are almost free. */
  static final double MIN_INTERVAL_SECONDS = 0.2;

  @Override
  public double getToleranceSeconds() {
    return windowSeconds;
  }

  @Override
  public List<WakeCycle> createCycles(
      RadioCosts costs, SlotPhase phase, SlotPhase formerPhase, double stagger) {
    double probeSeconds = periodSeconds / probesPerPeriod;
    WakeCycle probes =
        phase.createCycle(
            probeSeconds, stagger * probeSeconds, probeListenSeconds, costs.createTrain());
    return formerWindow
        ? List.of(createWindowCycle(costs, phase), probes, createWindowCycle(costs, formerPhase))
        : List.of(createWindowCycle(costs, phase), probes);
  }

  WindowPattern addFormerWindow() {
    return new WindowPattern(
        periodSeconds, windowSeconds, probesPerPeriod, probeListenSeconds, true);
  }

  double computeWatts(RadioCosts costs) {
    int trainLength = costs.createTrain().count();
    return ((formerWindow ? 2 : 1) * costs.computeWakeJoules(windowSeconds, trainLength + 1)
            + probesPerPeriod * costs.computeWakeJoules(probeListenSeconds, trainLength))
        / periodSeconds;
  }

  /**
   * Returns the shared window. Its beacons are spread from edge to edge, so any overlap of two
   * windows holds a beacon of each device.
   */
  private WakeCycle createWindowCycle(RadioCosts costs, SlotPhase phase) {
    WakeCycle.BeaconTrain train = costs.createTrain();
    long spacingMicros =
        (RadioCosts.toMicros(windowSeconds) - train.spacingMicros()) / train.count();
    return phase.createCycle(
        periodSeconds,
        -windowSeconds / 2,
        windowSeconds,
        new WakeCycle.BeaconTrain(
            train.count() + 1, 0, Math.max(train.spacingMicros(), spacingMicros)));
  }
}
