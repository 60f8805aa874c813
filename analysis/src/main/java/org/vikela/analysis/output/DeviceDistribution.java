package org.vikela.analysis.output;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;

/** The exact distribution of one value over the devices of a run. */
record DeviceDistribution(double[] sortedValues) {
  static final int MAX_PERCENTILE = 100;

  static DeviceDistribution of(MergedRun merged, ToDoubleFunction<DeviceResult> value) {
    return new DeviceDistribution(
        merged.devices().values().stream().mapToDouble(value).sorted().toArray());
  }

  /** Returns the nearest-rank percentile, or NaN if there are no devices. */
  double getPercentile(int percentile) {
    int rank = (int) Math.ceil((double) sortedValues.length * percentile / MAX_PERCENTILE);
    return sortedValues.length == 0 ? Double.NaN : sortedValues[Math.max(1, rank) - 1];
  }

  double computeMean() {
    return Arrays.stream(sortedValues).average().orElse(Double.NaN);
  }
}
