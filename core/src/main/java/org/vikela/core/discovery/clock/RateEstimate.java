package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** How much faster slot time runs than a hardware clock in the long run, and the variance. */
record RateEstimate(double rate, double variance) {
  /** Two hardware clocks are within 800 ppm of each other. */
  static final double MAX_RATE = 800e-6;

  /** The estimate for an oscillator that has not been compared with another. */
  static final RateEstimate INITIAL = new RateEstimate(0, 15e-6 * 15e-6);

  private static final double WIRE_UNIT = 1e-9;
  private static final int WIRE_BYTES = 3;

  RateEstimate {
    rate = Estimates.clamp(rate, -MAX_RATE, MAX_RATE);
    variance = Estimates.clamp(variance, WIRE_UNIT * WIRE_UNIT, MAX_RATE * MAX_RATE);
  }

  static RateEstimate read(ByteReader reader) {
    return new RateEstimate(
        reader.readFixed(WIRE_BYTES) * WIRE_UNIT - MAX_RATE, Estimates.readMagnitude(reader));
  }

  void write(ByteWriter writer) {
    writer.writeFixed(Math.round((rate + MAX_RATE) / WIRE_UNIT), WIRE_BYTES);
    Estimates.writeMagnitude(writer, variance);
  }
}
