package org.vikela.core.discovery.schedule;

import org.vikela.core.platform.WakeCycle;

/**
 * One way to run the radio: a shared window, centred on each multiple of {@code periodSeconds} of
 * slot time, and probes that find devices whose windows are elsewhere.
 *
 * @param probesPerPeriod fractional, so that the probes visit every phase
 * @param probeListenSeconds 0 for a probe that only beacons
 */
public record WakePattern(
    double periodSeconds, double windowSeconds, double probesPerPeriod, double probeListenSeconds) {
  /** Bounds the airtime of beacons on a radio whose wakes are almost free. */
  static final double MIN_INTERVAL_SECONDS = 0.2;

  /** Returns the mean power of the shared window alone. */
  double computeWindowWatts(RadioCosts costs) {
    return costs.computeWakeJoules(windowSeconds, costs.createTrain().count() + 1) / periodSeconds;
  }

  double computeProbeWatts(RadioCosts costs) {
    return costs.computeWakeJoules(probeListenSeconds, costs.createTrain().count())
        * probesPerPeriod
        / periodSeconds;
  }

  /**
   * Returns the shared window. Its beacons are spread from edge to edge, so any overlap of two
   * windows holds a beacon of each device.
   */
  public WakeCycle createWindowCycle(RadioCosts costs, SlotPhase phase) {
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

  /**
   * Returns the probes.
   *
   * @param stagger from 0 to 1 and fixed for a device, so that neighbors do not probe at once
   */
  public WakeCycle createProbeCycle(RadioCosts costs, SlotPhase phase, double stagger) {
    WakeCycle.BeaconTrain train = costs.createTrain();
    double intervalSeconds = periodSeconds / probesPerPeriod;
    return phase.createCycle(intervalSeconds, stagger * intervalSeconds, probeListenSeconds, train);
  }
}
