package org.vikela.core.message.exchange;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Converts between times on this device's age clock and ages on the wire, in whole seconds. */
record AgeCodec(DeviceClock clock) {
  /** A little over the longest time to live. */
  private static final int MAX_AGE_SECONDS = 1 << 25;

  /** Writes the time since {@code startMicros}, rounded down so that it stays a lower bound. */
  void writeAge(ByteWriter writer, long startMicros) {
    writer.writeVarint(
        Math.min(MAX_AGE_SECONDS, (clock.getAgeMicros() - startMicros) / Micros.SECOND));
  }

  long readStartMicros(ByteReader reader) {
    return clock.getAgeMicros() - reader.readBounded(MAX_AGE_SECONDS) * Micros.SECOND;
  }
}
