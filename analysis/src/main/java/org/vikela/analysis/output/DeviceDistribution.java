package org.vikela.analysis.output;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;

/** The exact distribution of one value over the battery-powered devices of a run. */
record DeviceDistribution(double[] sortedValues) {
  static final int MAX_PERCENTILE = 100;

  static DeviceDistribution of(MergedRun merged, ToDoubleFunction<DeviceResult> value) {
    return new DeviceDistribution(streamHandsets(merged).mapToDouble(value).sorted().toArray());
  }

  static Stream<DeviceResult> streamHandsets(MergedRun merged) {
    return merged.devices().values().stream().filter(device -> !device.utilities().mains());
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
