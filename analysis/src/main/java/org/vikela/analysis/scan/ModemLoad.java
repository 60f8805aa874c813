package org.vikela.analysis.scan;

import java.util.List;

/**
 * The traffic of one narrowband modem during a run.
 *
 * @param maxHourAirMicros the most that it transmitted within any one hour
 * @param arrivals one for each sender whose frames reached it, by device index
 */
public record ModemLoad(
    String channel,
    double bitsPerSecond,
    long frameCount,
    long byteCount,
    long airMicros,
    long maxHourAirMicros,
    List<Arrivals> arrivals) {
  /** What became of the frames of the device with the id {@code sender}. */
  public record Arrivals(String sender, long heardCount, long lostCount, long collidedCount) {
    public long countFrames() {
      return heardCount + lostCount + collidedCount;
    }
  }
}
