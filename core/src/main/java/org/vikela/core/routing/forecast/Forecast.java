package org.vikela.core.routing.forecast;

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

  /** The age at which the destination is audible, or {@link Long#MAX_VALUE}. */
  private final long audibleMicros;

  private Forecast(double[] cumulative, long lifetimeMicros, long audibleMicros) {
    this.audibleMicros = audibleMicros;
    this.cumulative = cumulative;
    this.lifetimeMicros = lifetimeMicros;
  }

  static Forecast fromOutputs(float[] logOdds, long lifetimeMicros) {
    double[] cumulative = new double[INTERVAL_COUNT + 1];
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      cumulative[index + 1] =
          cumulative[index] + (1 - cumulative[index]) * toProbability(logOdds[index]);
    }
    return new Forecast(cumulative, lifetimeMicros, Long.MAX_VALUE);
  }

  /**
   * Returns this forecast given that the destination is audible, and can have the note by {@code
   * ageMicros}.
   */
  public Forecast expectArrivalBy(long ageMicros) {
    return new Forecast(cumulative, lifetimeMicros, ageMicros);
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
    double probability = cumulative[index];
    if (index < INTERVAL_COUNT) {
      double fraction = (double) (micros - getStartMicros(index)) / (double) getLengthMicros(index);
      probability += fraction * (cumulative[index + 1] - probability);
    }
    return micros >= audibleMicros ? Math.max(probability, IN_RANGE_PROBABILITY) : probability;
  }

  /** Returns the median age at arrival, unless it is beyond three days or the note's lifetime. */
  public OptionalLong findMedianMicros() {
    long micros = audibleMicros;
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      if (cumulative[index] < 0.5 && cumulative[index + 1] >= 0.5) {
        double fraction = (0.5 - cumulative[index]) / (cumulative[index + 1] - cumulative[index]);
        micros =
            Math.min(
                micros,
                getStartMicros(index) + Math.round(fraction * (double) getLengthMicros(index)));
      }
    }
    return micros <= lifetimeMicros ? OptionalLong.of(micros) : OptionalLong.empty();
  }

  private static long getStartMicros(int interval) {
    return interval == 0 ? 0 : INTERVAL_END_HOURS[interval - 1] * Micros.HOUR;
  }

  private static long getLengthMicros(int interval) {
    return getStartMicros(interval + 1) - getStartMicros(interval);
  }
}
