package org.vikela.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A maximal interval in which a place is occupied. Devices present at one instant are in range,
 * unless both have a position and are too far apart.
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

  /** Merges a device's rows that overlap or touch. A new position applies from its row's start. */
  private static List<Attendance> mergeByDevice(List<Attendance> rows) {
    List<Attendance> merged = new ArrayList<>();
    Map<Integer, Integer> lastIndexByDevice = new HashMap<>();
    for (Attendance row : rows) {
      Integer lastIndex = lastIndexByDevice.get(row.device());
      if (lastIndex == null || merged.get(lastIndex).endMicros() < row.startMicros()) {
        lastIndexByDevice.put(row.device(), merged.size());
        merged.add(row);
        continue;
      }
      Attendance last = merged.get(lastIndex);
      long endMicros = Math.max(last.endMicros(), row.endMicros());
      if (Objects.equals(last.position(), row.position())) {
        merged.set(lastIndex, last.withInterval(last.startMicros(), endMicros));
      } else {
        merged.set(lastIndex, last.withInterval(last.startMicros(), row.startMicros()));
        lastIndexByDevice.put(row.device(), merged.size());
        merged.add(row.withInterval(row.startMicros(), endMicros));
      }
    }
    merged.removeIf(row -> row.startMicros() == row.endMicros());
    return merged;
  }
}
