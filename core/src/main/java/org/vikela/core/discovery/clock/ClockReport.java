package org.vikela.core.discovery.clock;

import java.util.OptionalInt;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a device tells a peer about its clocks. Monotonic times are modulo 2^32 microseconds.
 *
 * @param bootId changes when the sender's monotonic clock may have restarted
 * @param monotonicMicros the sender's monotonic clock at the instant of {@code state}
 * @param inHamlet whether the sender's village is rarely visited
 * @param offsetMicros the receiver's monotonic clock minus the sender's, if it heard a beacon
 */
record ClockReport(
    int bootId,
    int monotonicMicros,
    ClockState state,
    RootOffset rootOffset,
    ClockAgreement agreement,
    boolean inHamlet,
    OptionalInt offsetMicros) {
  static final int BOOT_ID_BYTES = 2;

  static ClockReport read(ByteReader reader) {
    return new ClockReport(
        (int) reader.readFixed(BOOT_ID_BYTES),
        reader.readInt(),
        ClockState.read(reader),
        RootOffset.read(reader),
        ClockAgreement.read(reader),
        reader.readBoolean(),
        reader.readBoolean() ? OptionalInt.of(reader.readInt()) : OptionalInt.empty());
  }

  void write(ByteWriter writer) {
    state.write(writer.writeFixed(bootId, BOOT_ID_BYTES).writeInt(monotonicMicros));
    rootOffset.write(writer);
    agreement.write(writer);
    writer.writeBoolean(inHamlet).writeBoolean(offsetMicros.isPresent());
    offsetMicros.ifPresent(writer::writeInt);
  }
}
