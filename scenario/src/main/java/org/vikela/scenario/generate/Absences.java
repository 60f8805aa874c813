package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The intervals in which devices are outside their home villages. Times are seconds. */
final class Absences {
  private record Interval(double startSeconds, double endSeconds) {}

  private final List<List<Interval>> intervalsByDevice;

  Absences(int deviceCount) {
    intervalsByDevice = Stream.<List<Interval>>generate(ArrayList::new).limit(deviceCount).toList();
  }

  boolean isAbsent(int device, double startSeconds, double endSeconds) {
    for (Interval interval : intervalsByDevice.get(device)) {
      if (startSeconds < interval.endSeconds && interval.startSeconds < endSeconds) {
        return true;
      }
    }
    return false;
  }

  /** Records a trip and returns true, unless it overlaps another trip of {@code device}. */
  boolean reserveTrip(int device, double startSeconds, double endSeconds) {
    return !isAbsent(device, startSeconds, endSeconds)
        && intervalsByDevice.get(device).add(new Interval(startSeconds, endSeconds));
  }
}
