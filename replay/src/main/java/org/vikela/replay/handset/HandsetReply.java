package org.vikela.replay.handset;

import org.vikela.core.platform.DeviceOutput;

/** The answer to a {@link HandsetRequest}. */
public sealed interface HandsetReply {
  /** The step ran; {@code stateBytes} is {@link HandsetStorage#getStateBytes} before it. */
  record Stepped(DeviceOutput output, long stateBytes) implements HandsetReply {}

  /**
   * The outcome is unknown. The device is out of range until the true time {@code retryMicros}, and
   * is then rebooted and given the same operations again.
   */
  record Unavailable(long retryMicros) implements HandsetReply {}
}
