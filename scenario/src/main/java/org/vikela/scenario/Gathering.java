package org.vikela.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A maximal interval in which a place is occupied. Devices present at one instant are all in range.
 *
 * @param attendances sorted by start time, then device; those of one device are disjoint
 */
public record Gathering(
    String place, long startMicros, long endMicros, List<Attendance> attendances) {
  public Gathering {
    attendances = List.copyOf(attendances);
  }

  /** Groups {@code rows} into gatherings, sorted by start time, then place. */
  static List<Gathering> groupAttendances(List<Attendance> rows) {
    List<Attendance> sorted =
        rows.stream()
            .filter(row -> row.startMicros() < row.endMicros())
            .sorted(
                Comparator.comparing(Attendance::place)
                    .thenComparingLong(Attendance::startMicros)
                    .thenComparingInt(Attendance::device))
            .toList();
    List<Gathering> gatherings = new ArrayList<>();
    int index = 0;
    while (index < sorted.size()) {
      int firstIndex = index;
      Attendance first = sorted.get(index);
      long endMicros = first.endMicros();
      while (index < sorted.size()
          && sorted.get(index).place().equals(first.place())
          && sorted.get(index).startMicros() <= endMicros) {
        endMicros = Math.max(endMicros, sorted.get(index++).endMicros());
      }
      gatherings.add(
          new Gathering(
              first.place(),
              first.startMicros(),
              endMicros,
              mergeByDevice(sorted.subList(firstIndex, index))));
    }
    gatherings.sort(Comparator.comparingLong(Gathering::startMicros));
    return gatherings;
  }

  private static List<Attendance> mergeByDevice(List<Attendance> rows) {
    List<Attendance> merged = new ArrayList<>();
    Map<Integer, Integer> lastIndexByDevice = new HashMap<>();
    for (Attendance row : rows) {
      Integer lastIndex = lastIndexByDevice.get(row.device());
      if (lastIndex == null || merged.get(lastIndex).endMicros() < row.startMicros()) {
        lastIndexByDevice.put(row.device(), merged.size());
        merged.add(row);
      } else if (merged.get(lastIndex).endMicros() < row.endMicros()) {
        long startMicros = merged.get(lastIndex).startMicros();
        merged.set(
            lastIndex, new Attendance(startMicros, row.endMicros(), row.device(), row.place()));
      }
    }
    return merged;
  }
}
