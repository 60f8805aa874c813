package org.vikela.scenario;

import java.math.BigDecimal;

/** Conversions between the seconds of scenario files and the microseconds of the model. */
public final class Micros {
  public static final long PER_SECOND = 1_000_000;
  public static final long PER_HOUR = 3_600 * PER_SECOND;
  public static final long PER_DAY = 24 * PER_HOUR;
  private static final int FRACTION_DIGITS = 6;

  private Micros() {}

  /** Rounds {@code seconds} to the nearest microsecond. */
  public static long fromSeconds(double seconds) {
    return Math.round(seconds * PER_SECOND);
  }

  public static double toSeconds(long micros) {
    return (double) micros / PER_SECOND;
  }

  /** Formats {@code micros} as exact decimal seconds without trailing zeros. */
  public static String formatSeconds(long micros) {
    return BigDecimal.valueOf(micros, FRACTION_DIGITS).stripTrailingZeros().toPlainString();
  }
}
