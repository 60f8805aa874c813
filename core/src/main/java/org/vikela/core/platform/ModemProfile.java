package org.vikela.core.platform;

/**
 * The limits of a half-duplex modem on a shared narrowband channel. The modem only moves frames:
 * the device decides when to transmit, keeps the duty cycle and repeats what is lost.
 *
 * @param minFrameBytes the device pads a shorter frame to this size
 * @param maxFrameBytes at least {@link #MIN_CAPACITY_BYTES}
 * @param frameOverheadMicros each frame's airtime beyond its bits, such as keying and preamble.
 *     With {@code bitsPerSecond}, it must never underestimate a frame's airtime.
 * @param dutyCycle the share of any hour in which the modem may transmit
 */
public record ModemProfile(
    int minFrameBytes,
    int maxFrameBytes,
    double bitsPerSecond,
    long frameOverheadMicros,
    double dutyCycle) {
  /** The size of the longest frame that cannot be fragmented. */
  public static final int MIN_CAPACITY_BYTES = 96;

  private static final double HOUR_MICROS = 3.6e9;

  /** How many of the largest frames an hour's airtime must hold. */
  private static final int MIN_FRAMES_PER_HOUR = 4;

  public ModemProfile {
    if (minFrameBytes < 0 || maxFrameBytes < Math.max(minFrameBytes, MIN_CAPACITY_BYTES)) {
      throw new IllegalArgumentException(
          "maxFrameBytes is "
              + maxFrameBytes
              + " and minFrameBytes is "
              + minFrameBytes
              + "; the largest frame must have at least "
              + MIN_CAPACITY_BYTES
              + " bytes, and the smallest between 0 and that many");
    }
    if (!(bitsPerSecond > 0) || frameOverheadMicros < 0) {
      throw new IllegalArgumentException(
          "bitsPerSecond is "
              + bitsPerSecond
              + " and frameOverheadMicros is "
              + frameOverheadMicros
              + "; the first must be positive, and the second not negative");
    }
    double frameMicros = frameOverheadMicros + 8e6 * maxFrameBytes / bitsPerSecond;
    if (!(dutyCycle <= 1 && dutyCycle * HOUR_MICROS >= MIN_FRAMES_PER_HOUR * frameMicros)) {
      throw new IllegalArgumentException(
          "dutyCycle is "
              + dutyCycle
              + "; it must be at most 1, and allow "
              + MIN_FRAMES_PER_HOUR
              + " frames of "
              + Math.round(frameMicros / 1000)
              + " ms in an hour");
    }
  }

  /** Returns how long a frame of {@code frameBytes} occupies the channel, rounded up. */
  public long getAirtimeMicros(int frameBytes) {
    return frameOverheadMicros + (long) Math.ceil(8e6 * frameBytes / bitsPerSecond);
  }
}
