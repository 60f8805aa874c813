package org.vikela.runtime.lan;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;

/**
 * A beacon datagram. Its source port is also the sender's TCP port.
 *
 * @param unicast whether it was sent to one peer and not to a broadcast address
 */
record Beacon(int address, boolean unicast, long senderMicros, byte[] payload) {
  private static final int MAGIC = 0x564b4231;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 1 + Long.BYTES;
  static final int MAX_BYTES = HEADER_BYTES + Frame.MAX_BEACON_BYTES;

  /** Returns null if {@code datagram} is not a beacon. */
  static @Nullable Beacon decode(ByteBuffer datagram) {
    if (datagram.remaining() < HEADER_BYTES
        || datagram.remaining() > MAX_BYTES
        || datagram.getInt() != MAGIC) {
      return null;
    }
    Beacon beacon =
        new Beacon(
            datagram.getInt(),
            datagram.get() != 0,
            datagram.getLong(),
            new byte[datagram.remaining()]);
    datagram.get(beacon.payload());
    return beacon;
  }

  byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(MAGIC)
        .putInt(address)
        .put((byte) (unicast ? 1 : 0))
        .putLong(senderMicros)
        .put(payload)
        .array();
  }
}
