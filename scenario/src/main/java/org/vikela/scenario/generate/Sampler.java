package org.vikela.scenario.generate;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.vikela.scenario.Micros;

/**
 * A named random stream. Each table has its own, so changing one leaves the others unchanged. Uses
 * only {@link Random} and {@link StrictMath}, whose results the Java specification fixes.
 */
public final class Sampler {
  static final double HOUR_S = 3_600;
  static final double DAY_S = 24 * HOUR_S;
  static final double DAWN_S = 5.5 * HOUR_S;
  static final double DUSK_S = 21 * HOUR_S;

  /** Relative activity from Monday to Sunday. */
  private static final double[] WEEKDAY_ACTIVITY = {1, 1, 1, 1, 1, 0.7, 0.4};

  static final int DAYS_PER_WEEK = WEEKDAY_ACTIVITY.length;
  static final double MEAN_ACTIVITY = Arrays.stream(WEEKDAY_ACTIVITY).sum() / DAYS_PER_WEEK;

  private static final double[] PEAK_HOURS = {9, 12.5, 16.5};
  private static final double[] PEAK_DEVIATION_HOURS = {1.5, 2, 1.5};
  private static final double OFF_PEAK_PROBABILITY = 0.02;

  private final Random random;

  public Sampler(long seed, String streamName) {
    random =
        new Random(HashCommon.murmurHash3(seed ^ ((long) streamName.hashCode() << Integer.SIZE)));
  }

  static double getActivity(int day) {
    return WEEKDAY_ACTIVITY[day % DAYS_PER_WEEK];
  }

  /** Returns the running sums of {@code count} weights, for {@link #nextWeightedIndex}. */
  public static double[] accumulateWeights(int count, IntToDoubleFunction weights) {
    double[] sums = new double[count];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += weights.applyAsDouble(index);
      sums[index] = sum;
    }
    return sums;
  }

  public boolean nextBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, both inclusive. */
  public int nextInt(int minimum, int maximum) {
    return minimum + random.nextInt(maximum - minimum + 1);
  }

  int nextSign() {
    return random.nextBoolean() ? 1 : -1;
  }

  public double nextUniform(double minimum, double maximum) {
    return minimum + (maximum - minimum) * random.nextDouble();
  }

  public double nextLogUniform(double minimum, double maximum) {
    return StrictMath.exp(nextUniform(StrictMath.log(minimum), StrictMath.log(maximum)));
  }

  public double nextGaussian(double mean, double deviation) {
    return mean + deviation * random.nextGaussian();
  }

  public double nextLogNormal(double mu, double sigma) {
    return StrictMath.exp(nextGaussian(mu, sigma));
  }

  public double nextExponential(double mean) {
    return -mean * StrictMath.log(1 - random.nextDouble());
  }

  /** Returns a Pareto variate of at least 1. */
  double nextPareto(double shape) {
    return StrictMath.pow(1 - random.nextDouble(), -1 / shape);
  }

  public int nextWeightedIndex(double[] cumulativeWeights) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, nextUniform(0, cumulativeWeights[cumulativeWeights.length - 1]));
    return index < 0 ? -index - 1 : index;
  }

  public <T> T nextElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements, or all of them if there are fewer. */
  public <T> List<T> nextSubset(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    int size = Math.min(count, elements.size());
    for (int index = 0; index < size; index++) {
      Collections.swap(shuffled, index, nextInt(index, elements.size() - 1));
    }
    return shuffled.subList(0, size);
  }

  /** Returns seconds after midnight, concentrated in three daytime peaks. */
  public double nextDaytime() {
    if (nextBoolean(OFF_PEAK_PROBABILITY)) {
      return nextUniform(0, DAY_S);
    }
    int peak = random.nextInt(PEAK_HOURS.length);
    double seconds = nextGaussian(PEAK_HOURS[peak], PEAK_DEVIATION_HOURS[peak]) * HOUR_S;
    return Math.min(DUSK_S, Math.max(DAWN_S, seconds));
  }

  /** Returns the start in seconds of each day of {@code period} on which an activity happens. */
  double[] nextDays(Period period, double weekdayProbability) {
    DoubleList days = new DoubleArrayList();
    for (int day = period.firstDay(); day < period.endDay(); day++) {
      if (nextBoolean(weekdayProbability * getActivity(day))) {
        days.add(day * DAY_S);
      }
    }
    return days.toDoubleArray();
  }

  /** Converts {@code seconds} to microseconds at the generator's resolution of 0.1 s. */
  static long roundToMicros(double seconds) {
    return Math.round(seconds * 10) * (Micros.PER_SECOND / 10);
  }
}
