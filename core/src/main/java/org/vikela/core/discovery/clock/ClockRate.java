package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * How much faster slot time runs than the hardware clock. The steady part is averaged with repeat
 * peers through their raw skew, which phase corrections cannot disturb. The transient part follows
 * wander: it integrates phase corrections and decays.
 */
final class ClockRate {
  /** Two hardware clocks are within 800 ppm of each other. */
  static final double MAX_RATE = 800e-6;

  private static final double INITIAL_VARIANCE = 15e-6 * 15e-6;
  private static final double MIN_VARIANCE = 1 * 1e-12;

  /** Peers' estimates are correlated, so averaging two gains far less than a factor of two. */
  private static final double VARIANCE_GAIN = 0.89;

  /** The rate change for a phase correction, as a share of that correction per day. */
  private static final double STEADY_GAIN = 0.4;

  private static final double TRANSIENT_GAIN = 0.8;
  private static final long TRANSIENT_DECAY_MICROS = 40 * Micros.HOUR;

  /** More of a correction than this is a step that a peer took, not drift. */
  private static final double MAX_CORRECTION_MICROS = 200_000;

  /** A correction sooner than this after the last, as in a market, is not caused by drift. */
  private static final double MIN_DRIFT_INTERVAL_MICROS = 30.0 * Micros.MINUTE;

  private static final double PHASE_NOISE_MICROS = 600_000;

  /** A rate variance of this size causes as much error as wander does. */
  private static final double WANDER_VARIANCE = 16 * 1e-12;

  /** Added to a reference sample's age, because phase noise dominates a short interval. */
  private static final double REFERENCE_DAMPING_MICROS = 12.0 * Micros.HOUR;

  private static final double REFERENCE_GAIN = 0.75;

  /** A larger apparent rate error is a phase step of the reference, not drift. */
  private static final double MAX_REFERENCE_RATE_ERROR = 30e-6;

  private static final double WIRE_UNIT = 1e-9;
  private static final int WIRE_BYTES = 3;

  /** The steady rate and its variance. */
  record Estimate(double rate, double variance) {
    static Estimate read(ByteReader reader) {
      double rate = Math.min(MAX_RATE, reader.readFixed(WIRE_BYTES) * WIRE_UNIT - MAX_RATE);
      return new Estimate(rate, Math.max(MIN_VARIANCE, Estimates.readMagnitude(reader)));
    }

    void write(ByteWriter writer) {
      writer.writeFixed(Math.round((rate + MAX_RATE) / WIRE_UNIT), WIRE_BYTES);
      Estimates.writeMagnitude(writer, variance);
    }
  }

  private double steadyRate;
  private double variance = INITIAL_VARIANCE;
  private double transientRate;

  double getRate() {
    return steadyRate + transientRate;
  }

  /** Returns how many times faster than a calibrated clock this one accumulates error. */
  double getStalenessFactor() {
    return Math.sqrt(1 + variance / WANDER_VARIANCE);
  }

  /** Returns the standard deviation that further calibration would remove. */
  double getExcessDeviation() {
    return Math.sqrt(variance) - Math.sqrt(MIN_VARIANCE);
  }

  Estimate getEstimate() {
    return new Estimate(steadyRate, variance);
  }

  void restoreEstimate(Estimate saved) {
    steadyRate = saved.rate();
    variance = saved.variance();
  }

  void advanceTime(long elapsedMicros) {
    transientRate *= Estimates.computeDecay(elapsedMicros, TRANSIENT_DECAY_MICROS);
  }

  /** Moves towards the rate at which slot time would run as fast here as at the peer. */
  void applySkew(Estimate peer, SkewEstimator.Skew skew, double independence) {
    double peerVariance = peer.variance() + skew.variance();
    double weight = variance / (variance + peerVariance);
    setSteadyRate(Estimates.interpolate(steadyRate, peer.rate() + skew.rate(), weight));
    double lower = Math.min(variance, peerVariance);
    double similarity = lower / Math.max(variance, peerVariance);
    variance =
        Math.max(
            MIN_VARIANCE,
            lower
                * Estimates.interpolate(1, VARIANCE_GAIN, independence * similarity * similarity));
  }

  /** Learns from a phase correction that became necessary over {@code intervalMicros}. */
  void applyCorrection(long correctionMicros, long intervalMicros, Estimate peer) {
    // Where the peer is better calibrated, a Kalman gain attributes the correction to the rate.
    double excessVariance = Math.max(0, variance - peer.variance());
    double gainPerMicro =
        excessVariance
            * intervalMicros
            / (variance * intervalMicros * intervalMicros
                + PHASE_NOISE_MICROS * PHASE_NOISE_MICROS);
    double residualMicros = correctionMicros * (1 - gainPerMicro * intervalMicros);
    variance -= excessVariance * gainPerMicro * intervalMicros;
    double rateError =
        Estimates.clamp(residualMicros, -MAX_CORRECTION_MICROS, MAX_CORRECTION_MICROS)
            * Math.min(1, intervalMicros / MIN_DRIFT_INTERVAL_MICROS)
            / (Micros.DAY + intervalMicros / 2.0);
    setSteadyRate(steadyRate + gainPerMicro * correctionMicros + STEADY_GAIN * rateError);
    transientRate =
        Estimates.clamp(transientRate + TRANSIENT_GAIN * rateError, -MAX_RATE, MAX_RATE);
  }

  /** Learns from the drift from a reference clock that was last sampled {@code ageMicros} ago. */
  void applyReferenceCorrection(long correctionMicros, long ageMicros) {
    double rateError = correctionMicros / (ageMicros + REFERENCE_DAMPING_MICROS);
    if (Math.abs(rateError) <= MAX_REFERENCE_RATE_ERROR) {
      setSteadyRate(steadyRate + REFERENCE_GAIN * rateError);
    }
  }

  private void setSteadyRate(double rate) {
    steadyRate = Estimates.clamp(rate, -MAX_RATE, MAX_RATE);
  }
}
