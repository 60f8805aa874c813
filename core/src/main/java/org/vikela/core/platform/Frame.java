package org.vikela.core.platform;

/**
 * One application frame. Nobody modifies {@code bytes} after construction.
 *
 * @param paddingBytes file bytes that a scaled run charges for but does not move; 0 on a real radio
 * @param payloadBytes how many of the air bytes are note and chunk bodies; the rest is control
 */
public record Frame(byte[] bytes, int paddingBytes, int payloadBytes) {
  public static final int MAX_UNICAST_BYTES = 2 << 20;
  public static final int MAX_BROADCAST_BYTES = 64 << 10;

  /** The radio adds an 8-byte timestamp, which makes 200 bytes. */
  public static final int MAX_BEACON_BYTES = 192;

  /** Returns the size that airtime and energy are charged for. */
  public int getAirBytes() {
    return bytes.length + paddingBytes;
  }
}
