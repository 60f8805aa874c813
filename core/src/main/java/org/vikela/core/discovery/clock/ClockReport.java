package org.vikela.core.discovery.clock;

import java.util.OptionalInt;
import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a device tells a peer about its clocks. Monotonic times are modulo 2^32 microseconds.
 *
 * @param bootId changes when the sender's monotonic clock may have restarted
 * @param monotonicMicros the sender's monotonic clock at the instant of {@code state}
 * @param rootOffsetMicros the root's slot time minus the sender's
 * @param inHamlet whether the sender's village is rarely visited
 * @param offsetMicros the receiver's monotonic clock minus the sender's, if it heard a beacon
 */
record ClockReport(
    int bootId,
    int monotonicMicros,
    ClockState state,
    double rootOffsetMicros,
    ClockAgreement agreement,
    boolean inHamlet,
    OptionalInt offsetMicros) {
  static final int BOOT_ID_BYTES = 2;

  static ClockReport read(ByteReader reader) {
    return new ClockReport(
        (int) reader.readFixed(BOOT_ID_BYTES),
        reader.readInt(),
        ClockState.read(reader),
        (double) ((short) reader.readFixed(Short.BYTES) * Micros.MILLISECOND),
        ClockAgreement.read(reader),
        reader.readBoolean(),
        reader.readBoolean() ? OptionalInt.of(reader.readInt()) : OptionalInt.empty());
  }

  void write(ByteWriter writer) {
    state.write(writer.writeFixed(bootId, BOOT_ID_BYTES).writeInt(monotonicMicros));
    double offsetMillis =
        Estimates.clamp(rootOffsetMicros / Micros.MILLISECOND, Short.MIN_VALUE, Short.MAX_VALUE);
    agreement.write(writer.writeFixed(Math.round(offsetMillis), Short.BYTES));
    writer.writeBoolean(inHamlet).writeBoolean(offsetMicros.isPresent());
    offsetMicros.ifPresent(writer::writeInt);
  }
}
