package org.vikela.core.identity;

import java.util.OptionalLong;
import org.vikela.core.platform.Reading;

/** The clocks of one machine at one moment. The components are those of a {@link Reading}. */
public record ClockStamp(long wallMillis, long bootId, long monotonicMicros) {
  public static final ClockStamp UNKNOWN = new ClockStamp(0, Reading.UNKNOWN_BOOT_ID, 0);

  /**
   * Returns a lower bound of the time since {@code earlier}, if both stamps have one {@code
   * bootId}. It takes the monotonic clock, so that a step of the date cannot change the result.
   */
  OptionalLong findMicrosSince(ClockStamp earlier) {
    if (bootId == Reading.UNKNOWN_BOOT_ID || bootId != earlier.bootId) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(Math.max(0, monotonicMicros - earlier.monotonicMicros));
  }
}
