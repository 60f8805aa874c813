package org.vikela.core.discovery;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Event counts and exposure in the equal bins of a cycle, such as the hours of a day. A bin forgets
 * as it gains new exposure, so the estimate follows changed habits.
 */
final class CyclicRate {
  private final long binMicros;
  private final long memoryMicros;
  private final double[] counts;
  private final double[] exposures;

  /** Creates bins whose content decays by a factor of e in {@code memoryCycles} cycles. */
  CyclicRate(int binCount, long binMicros, int memoryCycles) {
    this.binMicros = binMicros;
    memoryMicros = memoryCycles * binMicros;
    counts = new double[binCount];
    exposures = new double[binCount];
  }

  void addCount(long timeMicros, double count) {
    counts[getBinIndex(timeMicros)] += count;
  }

  /** Adds {@code exposure} for an interval that lies in one bin. */
  void addExposure(long startMicros, long durationMicros, double exposure) {
    int index = getBinIndex(startMicros);
    double decay = Estimates.computeDecay(durationMicros, memoryMicros);
    counts[index] *= decay;
    exposures[index] = exposures[index] * decay + exposure;
  }

  /**
   * Returns a bin's count per exposure, after adding {@code priorExposure} at {@code priorRate}.
   */
  double estimateRate(long timeMicros, double priorRate, double priorExposure) {
    int index = getBinIndex(timeMicros);
    return (counts[index] + priorRate * priorExposure) / (exposures[index] + priorExposure);
  }

  /** Returns the same estimate for all bins together. */
  double estimateMeanRate(double priorRate, double priorExposure) {
    double count = priorRate * priorExposure;
    double exposure = priorExposure;
    for (int index = 0; index < counts.length; index++) {
      count += counts[index];
      exposure += exposures[index];
    }
    return count / exposure;
  }

  void saveState(ByteWriter writer) {
    for (int index = 0; index < counts.length; index++) {
      Estimates.writeMagnitude(Estimates.writeMagnitude(writer, counts[index]), exposures[index]);
    }
  }

  void restoreState(ByteReader reader) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] = Estimates.readMagnitude(reader);
      exposures[index] = Estimates.readMagnitude(reader);
    }
  }

  /**
   * Takes the mean of each bin and a peer's, which {@link #saveState} wrote.
   *
   * @param offsetMicros this device's clock minus the peer's
   */
  void mergeState(ByteReader reader, long offsetMicros) {
    for (int peerIndex = 0; peerIndex < counts.length; peerIndex++) {
      int index = getBinIndex(peerIndex * binMicros + binMicros / 2 + offsetMicros);
      counts[index] = (counts[index] + Estimates.readMagnitude(reader)) / 2;
      exposures[index] = (exposures[index] + Estimates.readMagnitude(reader)) / 2;
    }
  }

  private int getBinIndex(long timeMicros) {
    return (int) (Math.floorMod(timeMicros, binMicros * counts.length) / binMicros);
  }
}
