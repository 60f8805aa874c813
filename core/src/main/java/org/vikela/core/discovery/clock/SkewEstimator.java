package org.vikela.core.discovery.clock;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/**
 * Measures the skew between this hardware clock and those of repeat peers, from the change of their
 * offset. It keeps at most {@link #MAX_PEERS} samples, on the heap only: a reboot voids them all.
 */
final class SkewEstimator {
  private static final int MAX_PEERS = 128;
  private static final long MIN_BASELINE_MICROS = Micros.MINUTE;

  /** A long baseline averages wander out; beyond this one the sample moves forward. */
  private static final long MAX_BASELINE_MICROS = 14 * Micros.DAY;

  private static final double INDEPENDENT_GAP_MICROS = 12.0 * Micros.HOUR;
  private static final double OFFSET_ERROR_MICROS = 1_000;

  /**
   * Two clocks' wander as an error of the steady skew; a baseline this long halves its variance.
   */
  private static final double WANDER_DEVIATION = 5e-6;

  private static final double WANDER_AVERAGING_MICROS = 40.0 * Micros.HOUR;

  /** How much faster the peer's hardware clock runs, and the variance of that measurement. */
  record Skew(double rate, double variance) {}

  private record Sample(int bootId, long monotonicMicros, int offsetMicros, long usedMicros) {}

  private final Map<Integer, Sample> firstSamples = new LinkedHashMap<>();

  /** Returns 1 for a peer that was not met for most of a day, and less for a sooner meeting. */
  double computeIndependence(int peerIndex, long monotonicMicros) {
    Sample sample = firstSamples.get(peerIndex);
    return sample == null
        ? 1
        : Math.min(1, (monotonicMicros - sample.usedMicros()) / INDEPENDENT_GAP_MICROS);
  }

  /**
   * Returns the skew since the first sample of the peer's current boot, or null if there is none.
   *
   * @param offsetMicros the peer's monotonic clock minus this device's, modulo 2^32
   */
  @Nullable Skew measureSkew(int peerIndex, int bootId, long monotonicMicros, int offsetMicros) {
    Sample first = firstSamples.remove(peerIndex);
    if (first == null || first.bootId() != bootId) {
      first = new Sample(bootId, monotonicMicros, offsetMicros, monotonicMicros);
    }
    long baselineMicros = monotonicMicros - first.monotonicMicros();
    int changeMicros = offsetMicros - first.offsetMicros();
    double advance = baselineMicros > MAX_BASELINE_MICROS ? 0.5 : 0;
    firstSamples.put(
        peerIndex,
        new Sample(
            bootId,
            first.monotonicMicros() + (long) (advance * baselineMicros),
            first.offsetMicros() + (int) (advance * changeMicros),
            monotonicMicros));
    if (firstSamples.size() > MAX_PEERS) {
      firstSamples.remove(firstSamples.keySet().iterator().next());
    }
    double rate = (double) changeMicros / baselineMicros;
    if (baselineMicros < MIN_BASELINE_MICROS || Math.abs(rate) > RateEstimate.MAX_RATE) {
      return null;
    }
    double deviation = OFFSET_ERROR_MICROS / baselineMicros;
    double averaging = baselineMicros / WANDER_AVERAGING_MICROS;
    return new Skew(
        rate,
        deviation * deviation + WANDER_DEVIATION * WANDER_DEVIATION / (1 + averaging * averaging));
  }
}
