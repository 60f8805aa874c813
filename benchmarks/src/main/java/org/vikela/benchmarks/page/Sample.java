package org.vikela.benchmarks.page;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** One figure of several runs. An undefined value is NaN, which makes every statistic NaN. */
record Sample(List<String> seeds, List<Double> values) {
  /** Returns a sample whose values belong to no seed. */
  static Sample of(DoubleStream values) {
    List<Double> list = values.boxed().toList();
    return new Sample(Collections.nCopies(list.size(), ""), list);
  }

  double getMean() {
    return streamValues().average().orElseThrow();
  }

  double getMin() {
    return streamValues().min().orElseThrow();
  }

  double getMax() {
    return streamValues().max().orElseThrow();
  }

  Sample sumValues() {
    return of(DoubleStream.of(streamValues().sum()));
  }

  Sample mapValues(DoubleUnaryOperator operator) {
    return new Sample(seeds, streamValues().map(operator).boxed().toList());
  }

  Sample toPercent() {
    return mapValues(share -> 100 * share);
  }

  /** Divides seed by seed. Equal values have the quotient 1, even if both are 0. */
  Sample divideBy(Sample divisors) {
    return combineBySeed(divisors, (value, divisor) -> value == divisor ? 1 : value / divisor);
  }

  Sample subtractSample(Sample other) {
    return combineBySeed(other, (value, otherValue) -> value - otherValue);
  }

  static String formatValue(double value) {
    return formatDigits(value, 3);
  }

  static String formatDigits(double value, int significantDigitCount) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value)
            .round(new MathContext(significantDigitCount))
            .stripTrailingZeros()
            .toPlainString()
        : "undefined";
  }

  private Sample combineBySeed(Sample other, DoubleBinaryOperator operator) {
    if (!seeds.equals(other.seeds)) {
      throw new IllegalArgumentException("cannot compare seeds " + seeds + " with " + other.seeds);
    }
    return new Sample(
        seeds,
        IntStream.range(0, values.size())
            .mapToObj(index -> operator.applyAsDouble(values.get(index), other.values.get(index)))
            .toList());
  }

  private DoubleStream streamValues() {
    return values.stream().mapToDouble(Double::doubleValue);
  }
}
