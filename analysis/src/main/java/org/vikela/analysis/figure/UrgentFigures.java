package org.vikela.analysis.figure;

import org.vikela.scenario.DeviceSpec;

/** Adds scored urgent notes by their forecast, and by the kind of their destination. */
public final class UrgentFigures {
  /** Forecasts are compared with outcomes in this many bins of equal width. */
  public static final int BIN_COUNT = 10;

  public static final int PERMILLE = 1_000;

  private UrgentFigures() {}

  public static String toBinGroup(int bin) {
    return "forecast:" + bin;
  }

  /**
   * Returns the group of the notes to devices with {@code role}, in the sender's village or not.
   */
  public static String toDestinationGroup(String role, boolean sameVillage) {
    return (sameVillage ? "to_own_village:" : "to_other_village:") + role;
  }

  static void addForecast(Tally tally, int forecastPermille, boolean shownInTime) {
    String group = toBinGroup(Math.min(BIN_COUNT - 1, forecastPermille * BIN_COUNT / PERMILLE));
    long error = (long) forecastPermille - (shownInTime ? PERMILLE : 0);
    tally.addCount(Metric.NOTES, group, 1);
    tally.countIf(Metric.SHOWN_24H, group, shownInTime);
    tally.addCount(Metric.FORECAST_PERMILLE, group, forecastPermille);
    tally.addCount(Metric.FORECAST_SQUARED_ERROR, Tally.ALL, error * error);
  }

  static void addDestination(
      Tally tally,
      DeviceSpec sender,
      DeviceSpec destination,
      boolean shownInTime,
      boolean oracleInTime) {
    String group =
        toDestinationGroup(destination.role(), sender.village().equals(destination.village()));
    tally.addCount(Metric.NOTES, group, 1);
    tally.countIf(Metric.SHOWN_24H, group, shownInTime);
    tally.countIf(Metric.SHOWN_24H, NoteFigures.toOracleGroup(group), oracleInTime);
  }
}
