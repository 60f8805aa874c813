package org.vikela.core.kernel;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The time since an event, summed over the devices that have kept track of it.
 *
 * @param minimumMicros a lower bound; only this may expire or release anything
 * @param estimateMicros also counts outages, by the wall clock; it exceeds {@code minimumMicros}
 *     exactly if there was one
 * @param unmeasured whether the wall clock may have been set in an outage, so that the estimate may
 *     be wrong by any amount
 */
public record Age(long minimumMicros, long estimateMicros, boolean unmeasured) {
  public static final Age ZERO = ofExact(0);

  /** A wall clock that shows a longer outage has more probably been reset. */
  public static final long MAX_OUTAGE_MILLIS = 365 * Micros.DAY / Micros.MILLISECOND;

  /** The limit on each encoded part, a little over a year. */
  private static final int MAX_ENCODED_SECONDS = 1 << 25;

  private static final long CERTAINTY_TOLERANCE_MICROS = Micros.HOUR;

  public static Age ofExact(long micros) {
    return new Age(micros, micros, false);
  }

  public static Age read(ByteReader reader) {
    int minimumCode = reader.readBounded(2 * MAX_ENCODED_SECONDS + 1);
    int excessCode = (minimumCode & 1) == 0 ? 0 : reader.readBounded(2 * MAX_ENCODED_SECONDS + 1);
    return fromExcessCode((minimumCode >> 1) * Micros.SECOND, excessCode);
  }

  /** The inverse of {@link #getExcessCode}. */
  public static Age fromExcessCode(long minimumMicros, int excessCode) {
    return new Age(
        minimumMicros, minimumMicros + (excessCode >> 1) * Micros.SECOND, (excessCode & 1) != 0);
  }

  /** Writes whole seconds: the minimum rounded down, and its excess only after an outage. */
  public ByteWriter write(ByteWriter writer) {
    long seconds = Math.max(0, Math.min(MAX_ENCODED_SECONDS, minimumMicros / Micros.SECOND));
    int excessCode = getExcessCode();
    return excessCode == 0
        ? writer.writeVarint(2 * seconds)
        : writer.writeVarint(2 * seconds + 1).writeVarint(excessCode);
  }

  /** Packs everything but the minimum into a number, which is 0 for an exact age. */
  public int getExcessCode() {
    long seconds =
        Math.min(MAX_ENCODED_SECONDS, Micros.roundUpToSeconds(estimateMicros - minimumMicros));
    return (int) (2 * seconds) + (unmeasured ? 1 : 0);
  }

  /** Returns whether the estimate may be wrong by more than an hour. */
  public boolean isUncertain() {
    return unmeasured || estimateMicros - minimumMicros > CERTAINTY_TOLERANCE_MICROS;
  }

  /**
   * Raises the estimate to the difference of two devices' wall clocks, if that is plausible. An
   * exact age stays as it is, because those clocks need not agree.
   */
  public Age raiseEstimate(long startWallMillis, long endWallMillis) {
    long excessMillis = endWallMillis - startWallMillis - estimateMicros / Micros.MILLISECOND;
    return getExcessCode() != 0 && excessMillis > 0 && excessMillis <= MAX_OUTAGE_MILLIS
        ? new Age(minimumMicros, estimateMicros + excessMillis * Micros.MILLISECOND, unmeasured)
        : this;
  }

  public Age add(Age other) {
    return new Age(
        minimumMicros + other.minimumMicros,
        estimateMicros + other.estimateMicros,
        unmeasured || other.unmeasured);
  }
}
