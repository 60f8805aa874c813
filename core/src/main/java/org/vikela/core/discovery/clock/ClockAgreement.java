package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * How well slot clocks agree around a device. One device has too few meetings to tell, so peers
 * average their estimates at each session.
 *
 * @param errorMicros the mean difference between two clocks of one timescale with no staleness
 * @param unalignedShare the share of meetings whose windows were far apart
 */
record ClockAgreement(double errorMicros, double unalignedShare) {
  static final ClockAgreement INITIAL = new ClockAgreement(80_000, 1);

  private static final double ERROR_GAIN = 0.35;
  private static final double UNALIGNED_GAIN = 0.35;
  private static final double PEER_WEIGHT = 0.5;

  /** A busy group agrees within milliseconds, which says nothing about the next visitor. */
  private static final double MIN_ERROR_MICROS = 3_000;

  /** The staleness at which the expected error has doubled. */
  private static final double DOUBLING_MICROS = 24 * Micros.HOUR;

  /** A meeting of clocks this stale, or staler, is a full sample of the error. */
  private static final double FULL_SAMPLE_MICROS = 2 * Micros.HOUR;

  static ClockAgreement read(ByteReader reader) {
    return new ClockAgreement(
        Math.min((double) SlotClock.MAX_AVERAGED_MICROS, Estimates.readMagnitude(reader)),
        Math.min(1, Estimates.readMagnitude(reader)));
  }

  void write(ByteWriter writer) {
    Estimates.writeMagnitude(Estimates.writeMagnitude(writer, errorMicros), unalignedShare);
  }

  double predictErrorMicros(double stalenessMicros) {
    return (errorMicros + MIN_ERROR_MICROS) * computeGrowth(stalenessMicros);
  }

  ClockAgreement averageWith(ClockAgreement peer) {
    return new ClockAgreement(
        Estimates.interpolate(errorMicros, peer.errorMicros, PEER_WEIGHT),
        Estimates.interpolate(unalignedShare, peer.unalignedShare, PEER_WEIGHT));
  }

  ClockAgreement addAlignedMeeting(
      long differenceMicros, double meanStalenessMicros, double independence) {
    double sample = Math.abs(differenceMicros) / computeGrowth(meanStalenessMicros);
    double weight = independence * Math.min(1, meanStalenessMicros / FULL_SAMPLE_MICROS);
    return new ClockAgreement(
        Estimates.interpolate(errorMicros, sample, weight * ERROR_GAIN),
        Estimates.interpolate(unalignedShare, 0, weight * UNALIGNED_GAIN));
  }

  ClockAgreement addUnalignedMeeting() {
    return new ClockAgreement(
        errorMicros, Estimates.interpolate(unalignedShare, 1, UNALIGNED_GAIN));
  }

  private static double computeGrowth(double stalenessMicros) {
    return 1 + stalenessMicros / DOUBLING_MICROS;
  }
}
