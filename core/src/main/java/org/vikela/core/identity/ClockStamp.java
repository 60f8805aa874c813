package org.vikela.core.identity;

import java.util.OptionalLong;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Reading;

/** The clocks of one machine at one moment. The components are those of a {@link Reading}. */
public record ClockStamp(long wallMillis, long bootId, long monotonicMicros) {
  public static final ClockStamp UNKNOWN = new ClockStamp(0, Reading.UNKNOWN_BOOT_ID, 0);

  /**
   * Returns a lower bound of the time since {@code earlier}, if both stamps have one {@code
   * bootId}. It takes the slower clock, so that a jump of either cannot lengthen the result.
   */
  OptionalLong findMicrosSince(ClockStamp earlier) {
    if (bootId == Reading.UNKNOWN_BOOT_ID || bootId != earlier.bootId) {
      return OptionalLong.empty();
    }
    long wallMicros = (wallMillis - earlier.wallMillis) * Micros.MILLISECOND;
    return OptionalLong.of(
        Math.max(0, Math.min(wallMicros, monotonicMicros - earlier.monotonicMicros)));
  }
}
