package org.vikela.core.witness;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A value of a device's age clock, in milliseconds and rounded down, and its epoch. */
record ClockReading(long epoch, long ageMillis) {
  static ClockReading take(Kernel kernel) {
    return new ClockReading(
        kernel.getEpoch(), kernel.getClock().getAgeMicros() / Micros.MILLISECOND);
  }

  static ClockReading decode(ByteReader reader) {
    return new ClockReading(reader.readFixed(Epochs.BYTES), reader.readVarint());
  }

  byte[] encode() {
    return new ByteWriter().writeFixed(epoch, Epochs.BYTES).writeVarint(ageMillis).toByteArray();
  }

  /**
   * Returns a lower bound on the time since the device of {@code kernel} took this reading; 0 if a
   * crash or a restore has removed the reading from its history.
   */
  long computeElapsedSeconds(Kernel kernel) {
    DeviceClock clock = kernel.getClock();
    if (ageMillis > clock.getAgeMicros() / Micros.MILLISECOND
        || !kernel.getEpochs().containsAge(epoch, ageMillis * Micros.MILLISECOND)) {
      return 0;
    }
    long elapsedMicros = clock.getAgeSince((ageMillis + 1) * Micros.MILLISECOND).minimumMicros();
    return elapsedMicros / Micros.SECOND;
  }
}
