package org.vikela.core.discovery.schedule;

import java.util.List;
import org.vikela.core.platform.WakeCycle;

/** Wake cycles that need no slot clock, and their mean power without sleep. */
public record FixedSchedule(List<WakeCycle> cycles, double watts) {
  private static final double CONTINUOUS_BEACON_SECONDS = 1;
  private static final double MIN_WATTS = 1e-5;

  /** Beacons take half of the design power, so below this share too little is left to listen. */
  private static final double MIN_SHARE_OF_DESIGN = 0.6;

  /** Returns a schedule that listens without sleeping. */
  public static FixedSchedule createContinuous(RadioCosts costs, long startMicros) {
    return createContinuous(costs, startMicros, Long.MAX_VALUE);
  }

  /** Returns a schedule that listens without sleeping until {@code endMicros}. */
  public static FixedSchedule createContinuous(RadioCosts costs, long startMicros, long endMicros) {
    long intervalMicros = RadioCosts.toMicros(CONTINUOUS_BEACON_SECONDS);
    WakeCycle cycle =
        new WakeCycle(
            startMicros,
            endMicros,
            (double) intervalMicros,
            intervalMicros,
            WakeCycle.BeaconTrain.SINGLE);
    double joules =
        costs.computeWakeJoules(CONTINUOUS_BEACON_SECONDS, 1) - costs.computeWakeJoules(0, 0);
    return new FixedSchedule(List.of(cycle), joules / CONTINUOUS_BEACON_SECONDS);
  }

  /**
   * Returns the asynchronous schedule with the lowest worst-case latency for {@code designWatts}.
   * It beacons at a fixed interval, and listens after every few beacons for half an interval: of
   * two devices with the same interval, one always beacons in the first half of the other's.
   *
   * @param limitWatts a limit that is met by listening less often and, only if that is not enough,
   *     by an interval that differs from that of the peers
   */
  public static FixedSchedule createPeriodic(
      RadioCosts costs, long startMicros, double designWatts, double limitWatts) {
    WakeCycle.BeaconTrain train = costs.createTrain();
    double wakeJoules = costs.computeWakeJoules(0, train.count());
    double listenWatts = costs.radio().power().listenWatts();
    double intervalWatts =
        limitWatts > MIN_SHARE_OF_DESIGN * designWatts ? designWatts : limitWatts;
    double intervalSeconds = computeIntervalSeconds(costs, Math.max(MIN_WATTS, intervalWatts));
    double beaconWatts = wakeJoules / intervalSeconds;
    // The tolerance keeps rounding error from adding a wake when the limit is the design power.
    double wakesPerWindow =
        Math.max(
            1, Math.ceil(listenWatts / 2 / Math.max(MIN_WATTS, limitWatts - beaconWatts) - 1e-6));
    long intervalMicros = RadioCosts.toMicros(intervalSeconds);
    long listenMicros = intervalMicros / 2 + train.count() * train.spacingMicros();
    double windowIntervalMicros = intervalMicros * wakesPerWindow;
    return new FixedSchedule(
        List.of(
            new WakeCycle(startMicros, Long.MAX_VALUE, (double) intervalMicros, 0, train),
            new WakeCycle(
                startMicros,
                Long.MAX_VALUE,
                windowIntervalMicros,
                listenMicros,
                WakeCycle.BeaconTrain.NONE)),
        beaconWatts + listenWatts * listenMicros / windowIntervalMicros);
  }

  /** Divides {@code watts} as evenly between beacons and listening as whole wakes allow. */
  private static double computeIntervalSeconds(RadioCosts costs, double watts) {
    WakeCycle.BeaconTrain train = costs.createTrain();
    double listenWatts = costs.radio().power().listenWatts();
    double wakesPerWindow = Math.max(1, Math.rint(listenWatts / watts));
    double seconds =
        costs.computeWakeJoules(0, train.count()) / (watts - listenWatts / 2 / wakesPerWindow);
    return Math.max(
        WindowPattern.MIN_INTERVAL_SECONDS, Math.min(RadioCosts.MAX_SLEEP_SECONDS, seconds));
  }
}
