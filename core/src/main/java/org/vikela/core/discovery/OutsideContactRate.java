package org.vikela.core.discovery;

import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Estimates how often a village meets other villages. Each member counts its own meetings, times
 * the size of the village, and two members that meet both take the mean of their counts. That
 * conserves the sum, so every count converges on the village's total.
 */
final class OutsideContactRate {
  private static final long MEMORY_MICROS = 7 * Micros.DAY;

  /** A new device assumes this many meetings, so that it needs a few days to conclude isolation. */
  private static final double PRIOR_COUNT = 10;

  private static final double PRIOR_DAYS = 0.1;

  /** A device's meetings within this time are one opportunity to send notes out. */
  private static final long MIN_GAP_MICROS = 10 * Micros.MINUTE;

  private double count = PRIOR_COUNT;
  private double exposureDays = PRIOR_DAYS;
  private long microsSinceMeeting = MIN_GAP_MICROS;

  double getContactsPerDay() {
    return count / Math.max(PRIOR_DAYS, exposureDays);
  }

  void advanceTime(long elapsedMicros) {
    double decay = Estimates.computeDecay(elapsedMicros, MEMORY_MICROS);
    count *= decay;
    exposureDays = Estimates.interpolate((double) MEMORY_MICROS / Micros.DAY, exposureDays, decay);
    microsSinceMeeting += elapsedMicros;
  }

  /** Counts a meeting with an outsider, which {@code witnessCount} devices in range share. */
  void recordMeeting(int villageSize, int witnessCount) {
    if (microsSinceMeeting >= MIN_GAP_MICROS) {
      microsSinceMeeting = 0;
      count += (double) villageSize / witnessCount;
    }
  }

  byte[] encodeState() {
    return Estimates.writeMagnitude(Estimates.writeMagnitude(new ByteWriter(), count), exposureDays)
        .toByteArray();
  }

  /** Moves {@code weight} of the way to a state that {@link #encodeState} wrote. */
  void mergeState(ByteReader state, double weight) {
    double otherCount = Estimates.readMagnitude(state);
    exposureDays = Estimates.interpolate(exposureDays, Estimates.readMagnitude(state), weight);
    count = Estimates.interpolate(count, otherCount, weight);
  }
}
