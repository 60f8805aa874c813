package org.vikela.core.platform;

/**
 * A periodic wake-up that the radio runs without the device. Window {@code k >= 0} opens at {@code
 * startMicros + floor(k * intervalMicros)} on the device's monotonic clock, if that is before
 * {@code endMicros}.
 *
 * @param intervalMicros fractional, so that a cycle can follow another device's clock rate
 * @param listenMicros how long each window listens; 0 wakes for the beacons only, and {@code
 *     intervalMicros} or more listens without sleeping
 * @param beacons the beacons sent in each window
 */
public record WakeCycle(
    long startMicros,
    long endMicros,
    double intervalMicros,
    long listenMicros,
    BeaconTrain beacons) {
  /**
   * {@code count} beacons, the first {@code offsetMicros} after the window opens. The radio stays
   * awake from the window's opening until the last one is sent.
   */
  public record BeaconTrain(int count, long offsetMicros, long spacingMicros) {
    public static final BeaconTrain NONE = new BeaconTrain(0, 0, 0);
    public static final BeaconTrain SINGLE = new BeaconTrain(1, 0, 0);
  }
}
