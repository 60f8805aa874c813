package org.vikela.analysis.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;

/** Maps values from the first tick to the last onto the interval from 0 to 1. */
public record Axis(List<Double> ticks, boolean logarithmic, DoubleFunction<String> formatter) {
  private static final int MAX_INTERVAL_COUNT = 7;
  private static final List<Integer> STEP_FACTORS = List.of(1, 2, 5, 10);
  private static final int HALF_DAY_HOURS = 12;

  static Axis createLinear(double maxValue) {
    return createRange(0, maxValue);
  }

  /** Returns an axis with ticks at multiples of 1, 2 or 5 times a power of ten. */
  public static Axis createRange(double minValue, double maxValue) {
    double minStep = Math.max(1, (maxValue - minValue) / MAX_INTERVAL_COUNT);
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    return createWithStep(
        minValue,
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
        0,
        maxValue,
        HALF_DAY_HOURS * Math.max(1, Math.ceil(maxValue / HALF_DAY_HOURS / MAX_INTERVAL_COUNT)));
  }

  /** Returns an axis of log(1 + value), so that it includes 0. */
  static Axis createLogarithmic(double maxValue) {
    List<Double> ticks = new ArrayList<>(List.of(0.0, 1.0));
    while (ticks.get(ticks.size() - 1) < maxValue) {
      ticks.add(ticks.get(ticks.size() - 1) * 10);
    }
    return new Axis(ticks, true, Axis::formatNumber);
  }

  /** Returns an axis with each label at its index, and an empty tick at either end. */
  public static Axis createCategorical(List<String> labels) {
    return new Axis(
        createWithStep(-1, labels.size(), 1).ticks(),
        false,
        tick -> tick < 0 || tick >= labels.size() ? "" : labels.get((int) tick));
  }

  String formatTick(double tick) {
    return formatter.apply(tick);
  }

  double toFraction(double value) {
    double maxValue = ticks.get(ticks.size() - 1);
    return logarithmic
        ? Math.log1p(value) / Math.log1p(maxValue)
        : (value - ticks.get(0)) / (maxValue - ticks.get(0));
  }

  private static Axis createWithStep(double minValue, double maxValue, double step) {
    int firstIndex = (int) Math.floor(minValue / step);
    int lastIndex = Math.max(firstIndex + 1, (int) Math.ceil(maxValue / step));
    return new Axis(
        IntStream.rangeClosed(firstIndex, lastIndex).mapToObj(index -> index * step).toList(),
        false,
        Axis::formatNumber);
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%,.0f", value);
  }
}
