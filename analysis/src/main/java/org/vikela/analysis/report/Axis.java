package org.vikela.analysis.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Maps values from 0 to the last tick onto the interval from 0 to 1. */
record Axis(List<Double> ticks, boolean logarithmic) {
  private static final int MAX_INTERVAL_COUNT = 7;
  private static final List<Integer> STEP_FACTORS = List.of(1, 2, 5, 10);
  private static final int HALF_DAY_HOURS = 12;

  /** Returns an axis with ticks at multiples of 1, 2 or 5 times a power of ten. */
  static Axis createLinear(double maxValue) {
    double minStep = Math.max(1, maxValue / MAX_INTERVAL_COUNT);
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    return createWithStep(
        maxValue,
        STEP_FACTORS.stream()
            .mapToDouble(factor -> factor * power)
            .filter(step -> step >= minStep)
            .findFirst()
            .orElseThrow());
  }

  /** Returns an axis of hours with ticks at multiples of half a day. */
  static Axis createHourly(double maxValue) {
    return createWithStep(
        maxValue,
        HALF_DAY_HOURS * Math.max(1, Math.ceil(maxValue / HALF_DAY_HOURS / MAX_INTERVAL_COUNT)));
  }

  /** Returns an axis of log(1 + value), so that it includes 0. */
  static Axis createLogarithmic(double maxValue) {
    List<Double> ticks = new ArrayList<>(List.of(0.0, 1.0));
    while (ticks.get(ticks.size() - 1) < maxValue) {
      ticks.add(ticks.get(ticks.size() - 1) * 10);
    }
    return new Axis(ticks, true);
  }

  double toFraction(double value) {
    double maxValue = ticks.get(ticks.size() - 1);
    return logarithmic ? Math.log1p(value) / Math.log1p(maxValue) : value / maxValue;
  }

  private static Axis createWithStep(double maxValue, double step) {
    int intervalCount = Math.max(1, (int) Math.ceil(maxValue / step));
    return new Axis(
        IntStream.rangeClosed(0, intervalCount).mapToObj(index -> index * step).toList(), false);
  }
}
