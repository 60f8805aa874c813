package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * How well slot clocks agree around a device. One device has too few meetings to tell, so peers
 * average their estimates at each session.
 *
 * @param errorMicros the mean difference between two clocks of one timescale whose filters predict
 *     the nominal deviation; it corrects the filters for the actual oscillators
 * @param unalignedShare the share of meetings whose windows were far apart
 */
record ClockAgreement(double errorMicros, double unalignedShare) {
  static final ClockAgreement INITIAL = new ClockAgreement(80_000, 1);

  private static final double ERROR_GAIN = 0.22;
  private static final double UNALIGNED_GAIN = 0.35;
  private static final double PEER_WEIGHT = 0.5;

  /** A busy group agrees within milliseconds, which says nothing about the next visitor. */
  private static final double MIN_ERROR_MICROS = 3_000;

  private static final double NOMINAL_DEVIATION_MICROS = 100_000;

  /** A meeting of clocks with this phase variance, or more, is a full sample of the error. */
  private static final double FULL_SAMPLE_VARIANCE = 20_000.0 * 20_000;

  static ClockAgreement read(ByteReader reader) {
    return new ClockAgreement(
        Math.min((double) SlotClock.MAX_AVERAGED_MICROS, Estimates.readMagnitude(reader)),
        Math.min(1, Estimates.readMagnitude(reader)));
  }

  void write(ByteWriter writer) {
    Estimates.writeMagnitude(Estimates.writeMagnitude(writer, errorMicros), unalignedShare);
  }

  /** Returns the mean difference from a peer for a clock with {@code deviationMicros}. */
  double predictErrorMicros(double deviationMicros) {
    return (errorMicros + MIN_ERROR_MICROS) * deviationMicros / NOMINAL_DEVIATION_MICROS;
  }

  ClockAgreement averageWith(ClockAgreement peer) {
    return new ClockAgreement(
        Estimates.interpolate(errorMicros, peer.errorMicros, PEER_WEIGHT),
        Estimates.interpolate(unalignedShare, peer.unalignedShare, PEER_WEIGHT));
  }

  ClockAgreement addAlignedMeeting(
      long differenceMicros, double meanVariance, double independence) {
    double sample =
        Math.abs(differenceMicros)
            * NOMINAL_DEVIATION_MICROS
            / SlotClock.computeDeviationMicros(meanVariance);
    double weight = independence * Math.min(1, meanVariance / FULL_SAMPLE_VARIANCE);
    return new ClockAgreement(
        Estimates.interpolate(errorMicros, sample, weight * ERROR_GAIN),
        Estimates.interpolate(unalignedShare, 0, weight * UNALIGNED_GAIN));
  }

  ClockAgreement addUnalignedMeeting() {
    return new ClockAgreement(
        errorMicros, Estimates.interpolate(unalignedShare, 1, UNALIGNED_GAIN));
  }
}
