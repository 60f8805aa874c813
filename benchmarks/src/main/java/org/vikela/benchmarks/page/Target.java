package org.vikela.benchmarks.page;

import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A measured figure, its required value and its goal. Either threshold may be {@link #NONE}. */
record Target(String label, Sample sample, Rule rule, double required, double goal) {
  static final double NONE = Double.NaN;

  /** Which statistic must lie on which side of a threshold. */
  enum Rule {
    MEAN_AT_LEAST,
    MEAN_AT_MOST,
    EACH_AT_LEAST,
    EACH_AT_MOST
  }

  static String renderTable(List<Target> targets) {
    MarkdownTable table = new MarkdownTable(List.of("Figure", "Mean", "Worst", "Required", "Goal"));
    targets.forEach(target -> table.addRow(target.formatCells()));
    return table.toString();
  }

  /** Returns "M of N": of the N targets that have {@code threshold}, M meet it. */
  static String formatMetCount(List<Target> targets, ToDoubleFunction<Target> threshold) {
    List<Boolean> verdicts =
        targets.stream()
            .filter(target -> !Double.isNaN(threshold.applyAsDouble(target)))
            .map(target -> target.meetsThreshold(threshold.applyAsDouble(target)))
            .toList();
    return Collections.frequency(verdicts, true) + " of " + verdicts.size();
  }

  List<String> formatCells() {
    boolean single = sample.values().size() == 1;
    return List.of(
        label + (appliesToEach() && !single ? "†" : ""),
        formatMeasurement(sample.getMean()),
        single ? "" : formatMeasurement(getWorst()),
        formatVerdict(required),
        formatVerdict(goal));
  }

  /** Shows more digits if {@code value} would be rounded to a threshold. */
  private String formatMeasurement(double value) {
    String text = Sample.formatValue(value);
    return Stream.of(required, goal).map(Sample::formatValue).anyMatch(text::equals)
        ? Sample.formatDigits(value, 5)
        : text;
  }

  private String formatVerdict(double threshold) {
    if (Double.isNaN(threshold)) {
      return "";
    }
    return (isLowerBound() ? "≥" : "≤")
        + Sample.formatValue(threshold)
        + (meetsThreshold(threshold) ? " met" : " **MISSED**");
  }

  private boolean meetsThreshold(double threshold) {
    double value = appliesToEach() ? getWorst() : sample.getMean();
    return isLowerBound() ? value >= threshold : value <= threshold;
  }

  private double getWorst() {
    return isLowerBound() ? sample.getMin() : sample.getMax();
  }

  private boolean isLowerBound() {
    return rule == Rule.MEAN_AT_LEAST || rule == Rule.EACH_AT_LEAST;
  }

  private boolean appliesToEach() {
    return rule == Rule.EACH_AT_LEAST || rule == Rule.EACH_AT_MOST;
  }
}
