package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The root's slot time minus a device's.
 *
 * @param rank orders offsets that stem from one overdue heartbeat. It grows with the activity of
 *     each holder, so while no heartbeat arrives, villages follow the busiest device nearby and
 *     stay aligned.
 */
record RootOffset(double micros, double rank) {
  static final RootOffset ZERO = new RootOffset(0, 0);

  static RootOffset read(ByteReader reader) {
    long micros = (short) reader.readFixed(Short.BYTES) * Micros.MILLISECOND;
    return new RootOffset((double) micros, Estimates.readMagnitude(reader));
  }

  void write(ByteWriter writer) {
    double millis = Estimates.clamp(micros / Micros.MILLISECOND, Short.MIN_VALUE, Short.MAX_VALUE);
    Estimates.writeMagnitude(writer.writeFixed(Math.round(millis), Short.BYTES), rank);
  }

  RootOffset interpolate(RootOffset other, double weight) {
    return new RootOffset(
        Estimates.interpolate(micros, other.micros, weight),
        Estimates.interpolate(rank, other.rank, weight));
  }

  /** Returns the offset of a clock that is {@code stepMicros} ahead of this one's. */
  RootOffset subtractStep(double stepMicros) {
    return new RootOffset(micros - stepMicros, rank);
  }
}
