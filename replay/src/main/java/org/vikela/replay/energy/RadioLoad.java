package org.vikela.replay.energy;

/**
 * What a radio does continuously between two changes.
 *
 * @param powered false while a fault has stopped the device or its radio
 * @param linkWatts the power of open links and of a Wi-Fi group; Wi-Fi frames are charged
 *     separately
 * @param busy whether a link carries frames, which keeps the processor awake
 */
public record RadioLoad(
    boolean powered,
    double advertsPerSecond,
    double scanDutyCycle,
    double linkWatts,
    boolean busy) {
  public static final RadioLoad UNPOWERED = new RadioLoad(false, 0, 0, 0, false);
  public static final RadioLoad IDLE = new RadioLoad(true, 0, 0, 0, false);
}
