package org.vikela.core.routing.forecast;

import java.util.Arrays;
import java.util.OptionalLong;
import org.vikela.core.kernel.Micros;

/**
 * The distribution of the age at which a note is shown, as its sender can best tell. It includes
 * the chance that the note has been shown already, and that the receipt is still on its way.
 */
public final class Forecast {
  /** The network gives the log odds of arrival in each interval, given none before. */
  private static final int[] INTERVAL_END_HOURS = {3, 6, 12, 18, 24, 36, 48, 72};

  public static final int INTERVAL_COUNT = INTERVAL_END_HOURS.length;

  private static final double IN_RANGE_PROBABILITY = 0.98;

  /** By time, from age 0 to the end of each interval: the probability of arrival until then. */
  private final double[] cumulative;

  private final long lifetimeMicros;

  private Forecast(double[] cumulative, long lifetimeMicros) {
    this.cumulative = cumulative;
    this.lifetimeMicros = lifetimeMicros;
  }

  public static Forecast fromOutputs(float[] logOdds, long lifetimeMicros) {
    double[] cumulative = new double[INTERVAL_COUNT + 1];
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      cumulative[index + 1] =
          cumulative[index] + (1 - cumulative[index]) * toProbability(logOdds[index]);
    }
    return new Forecast(cumulative, lifetimeMicros);
  }

  /** Returns the forecast for a new note whose destination is audible. */
  public static Forecast createImmediate() {
    double[] cumulative = new double[INTERVAL_COUNT + 1];
    Arrays.fill(cumulative, IN_RANGE_PROBABILITY);
    return new Forecast(cumulative, Long.MAX_VALUE);
  }

  public static double toProbability(float logOdds) {
    return 1 / (1 + StrictMath.exp(-logOdds));
  }

  /** Returns the interval of {@code ageMicros}, or {@link #INTERVAL_COUNT} after the last. */
  public static int findInterval(long ageMicros) {
    int index = 0;
    while (index < INTERVAL_COUNT && ageMicros > getStartMicros(index + 1)) {
      index++;
    }
    return index;
  }

  /** Returns the probability that the note is shown by {@code ageMicros} after it was sent. */
  public double computeProbability(long ageMicros) {
    long micros = Math.max(0, Math.min(ageMicros, lifetimeMicros));
    int index = findInterval(micros);
    if (index == INTERVAL_COUNT) {
      return cumulative[index];
    }
    double fraction = (double) (micros - getStartMicros(index)) / getLengthMicros(index);
    return cumulative[index] + fraction * (cumulative[index + 1] - cumulative[index]);
  }

  /** Returns the median age at arrival, unless it is beyond three days or the note's lifetime. */
  public OptionalLong findMedianMicros() {
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      if (cumulative[index + 1] >= 0.5) {
        double missing = 0.5 - cumulative[index];
        double fraction = missing <= 0 ? 0 : missing / (cumulative[index + 1] - cumulative[index]);
        long micros = getStartMicros(index) + Math.round(fraction * getLengthMicros(index));
        return micros <= lifetimeMicros ? OptionalLong.of(micros) : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  private static long getStartMicros(int interval) {
    return interval == 0 ? 0 : INTERVAL_END_HOURS[interval - 1] * Micros.HOUR;
  }

  private static long getLengthMicros(int interval) {
    return getStartMicros(interval + 1) - getStartMicros(interval);
  }
}
