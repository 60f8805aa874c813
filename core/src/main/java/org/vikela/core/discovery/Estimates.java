package org.vikela.core.discovery;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Operations on estimates. They use {@link StrictMath}, so results are equal on every machine. */
final class Estimates {
  private static final double MAX_MAGNITUDE = 1e18;

  private Estimates() {}

  static double clamp(double value, double minimum, double maximum) {
    return Math.max(minimum, Math.min(maximum, value));
  }

  /** Returns the value that is {@code weight} of the way from {@code from} to {@code to}. */
  static double interpolate(double from, double to, double weight) {
    return from + weight * (to - from);
  }

  /** Returns the share of an exponentially decaying quantity that remains. */
  static double computeDecay(long elapsedMicros, long timeConstantMicros) {
    return StrictMath.exp(-(double) Math.max(0, elapsedMicros) / timeConstantMicros);
  }

  /** Writes a non-negative {@code value} as the upper 16 bits of a float, within 0.4%. */
  static ByteWriter writeMagnitude(ByteWriter writer, double value) {
    int bits = Float.floatToIntBits((float) clamp(value, 0, MAX_MAGNITUDE / 2));
    return writer.writeFixed((bits + (1 << (Short.SIZE - 1))) >>> Short.SIZE, Short.BYTES);
  }

  /** Reads what {@link #writeMagnitude} wrote; the result is finite and not negative. */
  static double readMagnitude(ByteReader reader) {
    float value = Float.intBitsToFloat((int) reader.readFixed(Short.BYTES) << Short.SIZE);
    if (!(value >= 0 && value <= MAX_MAGNITUDE)) {
      throw new MalformedDataException(
          "magnitude must be from 0 to " + MAX_MAGNITUDE + ", got " + value);
    }
    return value;
  }
}
