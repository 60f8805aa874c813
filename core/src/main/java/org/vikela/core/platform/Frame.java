package org.vikela.core.platform;

/**
 * One application frame. Nobody modifies {@code bytes} after construction.
 *
 * @param paddingBytes file bytes that a scaled run charges for but does not move; 0 on a real radio
 * @param payloadBytes how many of the air bytes are note and chunk bodies; the rest is control
 */
public record Frame(byte[] bytes, int paddingBytes, int payloadBytes) {
  public static final int MAX_UNICAST_BYTES = 2 << 20;

  /** The manufacturer data that fits in a connectable legacy BLE advert. */
  public static final int MAX_ADVERT_BYTES = 24;

  /** Returns the size that airtime and energy are charged for. */
  public int getAirBytes() {
    return bytes.length + paddingBytes;
  }
}
