package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.POWER;
import static org.vikela.benchmarks.page.Results.REMOTE_COUNT;
import static org.vikela.benchmarks.page.Results.SHARE_24H;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The tunings of one listening policy in one scenario, in order of discovery power. */
record PowerCurve(List<Point> points) {
  static final List<String> SCENARIOS = List.of("remote", "households", "workplace", "conference");

  /** The share of another policy's remote notes that counts as equal. */
  private static final double REMOTE_TOLERANCE = 0.99;

  private static final int INTERPOLATION_STEPS = 100;

  /** {@code remoteCount} is NaN in a scenario with no remote village. */
  record Point(double milliwatts, double share, double remoteCount) {
    static Point of(Results runs) {
      return new Point(runs.getMean(POWER), runs.getMean(SHARE_24H), runs.getMean(REMOTE_COUNT));
    }

    Point interpolateTo(Point end, double fraction) {
      return new Point(
          milliwatts + fraction * (end.milliwatts - milliwatts),
          share + fraction * (end.share - share),
          remoteCount + fraction * (end.remoteCount - remoteCount));
    }

    boolean deliversLessThan(Point other) {
      return share < other.share || remoteCount < REMOTE_TOLERANCE * other.remoteCount;
    }
  }

  static PowerCurve of(Results runs) {
    return new PowerCurve(
        runs.splitBy("variant").sorted(Results.compareMeans(POWER)).map(Point::of).toList());
  }

  /**
   * Returns the least power at which one of {@code curves} delivers as much as {@code target}. If
   * none does, returns the power of their point with the highest share.
   */
  static double findPowerToMatch(List<PowerCurve> curves, Point target) {
    List<Point> points =
        curves.stream().flatMap(curve -> curve.interpolatePoints().stream()).toList();
    return points.stream()
        .filter(point -> !point.deliversLessThan(target))
        .min(Comparator.comparingDouble(Point::milliwatts))
        .orElseGet(() -> Collections.max(points, Comparator.comparingDouble(Point::share)))
        .milliwatts();
  }

  private List<Point> interpolatePoints() {
    List<Point> interpolated = new ArrayList<>(points);
    for (int index = 1; index < points.size(); index++) {
      for (int step = 1; step < INTERPOLATION_STEPS; step++) {
        interpolated.add(
            points
                .get(index - 1)
                .interpolateTo(points.get(index), (double) step / INTERPOLATION_STEPS));
      }
    }
    return interpolated;
  }
}
