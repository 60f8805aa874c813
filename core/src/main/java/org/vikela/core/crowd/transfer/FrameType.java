package org.vikela.core.crowd.transfer;

import java.util.List;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The first byte of a broadcast frame. The order is part of the wire format. */
enum FrameType {
  RECEIPTS,
  MANIFEST,
  BLOCK,
  PARITY;

  private static final List<FrameType> VALUES = List.of(values());

  static FrameType read(ByteReader reader) {
    return VALUES.get(reader.readBounded(VALUES.size() - 1));
  }

  ByteWriter createFrame(Assignment assignment) {
    return assignment.write(new ByteWriter().writeByte(ordinal()));
  }
}
