package org.vikela.analysis.figure;

import org.vikela.scenario.DeviceSpec;

/** Adds scored urgent notes by the kind of their destination. */
public final class UrgentFigures {
  private UrgentFigures() {}

  /**
   * Returns the group of the notes to devices with {@code role}, in the sender's village or not.
   */
  public static String toDestinationGroup(String role, boolean sameVillage) {
    return (sameVillage ? "to_own_village:" : "to_other_village:") + role;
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
