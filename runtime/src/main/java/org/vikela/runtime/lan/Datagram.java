package org.vikela.runtime.lan;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;

/**
 * A UDP message from the radio with {@code address}. Its source port is also its TCP port.
 *
 * <p>It is {@code VKB2}, the big-endian 32-bit address, the kind in one byte, and the advert.
 */
record Datagram(int address, int kind, byte[] payload) {
  static final int BROADCAST_ADVERT = 0;

  /** An advert that asks for the receiver's in return. Its payload is empty while it is off. */
  static final int UNICAST_ADVERT = 1;

  /** The sender could not open a TCP connection, and asks the receiver to open it. */
  static final int CALLBACK_REQUEST = 2;

  private static final int MAGIC = 0x564b4232;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 1;
  static final int MAX_BYTES = HEADER_BYTES + Frame.MAX_ADVERT_BYTES;

  /** Returns null if {@code bytes} belong to another protocol. */
  static @Nullable Datagram decode(ByteBuffer bytes) {
    if (bytes.remaining() < HEADER_BYTES
        || bytes.remaining() > MAX_BYTES
        || bytes.getInt() != MAGIC) {
      return null;
    }
    Datagram datagram = new Datagram(bytes.getInt(), bytes.get(), new byte[bytes.remaining()]);
    bytes.get(datagram.payload());
    return datagram;
  }

  byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(MAGIC)
        .putInt(address)
        .put((byte) kind)
        .put(payload)
        .array();
  }
}
