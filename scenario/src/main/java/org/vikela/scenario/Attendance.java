package org.vikela.scenario;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code gatherings.csv}: an interval that one device spends at a place.
 *
 * @param position null if the device is in range of every other attendee
 */
public record Attendance(
    long startMicros, long endMicros, int device, String place, @Nullable Position position) {
  /** Coordinates within the place, from any origin. */
  public record Position(double eastMeters, double northMeters) {}

  public Attendance(long startMicros, long endMicros, int device, String place) {
    this(startMicros, endMicros, device, place, null);
  }

  public Attendance withInterval(long nextStartMicros, long nextEndMicros) {
    return new Attendance(nextStartMicros, nextEndMicros, device, place, position);
  }

  /** Returns whether two devices at one place are at most {@code rangeMeters} apart. */
  public boolean isInRange(Attendance other, double rangeMeters) {
    if (position == null || other.position == null) {
      return true;
    }
    double eastMeters = position.eastMeters() - other.position.eastMeters();
    double northMeters = position.northMeters() - other.position.northMeters();
    return eastMeters * eastMeters + northMeters * northMeters <= rangeMeters * rangeMeters;
  }
}
