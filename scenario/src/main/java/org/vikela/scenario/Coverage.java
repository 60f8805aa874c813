package org.vikela.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A row of {@code coverage.csv}: an interval in which a device can reach every hub. */
public record Coverage(long startMicros, long endMicros, int device, long bytesPerSecond) {
  private static final Comparator<Coverage> BY_START =
      Comparator.comparingLong(Coverage::startMicros).thenComparingInt(Coverage::device);

  /**
   * Returns {@code rows} sorted by start time, with those of one device merged where they overlap
   * or touch. A merged row has the rate of its earliest part, as a merged {@link Contact} has.
   */
  public static List<Coverage> sortAndMerge(List<Coverage> rows) {
    List<Coverage> sorted =
        rows.stream()
            .filter(row -> row.startMicros < row.endMicros)
            .sorted(
                Comparator.comparingInt(Coverage::device)
                    .thenComparingLong(Coverage::startMicros)
                    .thenComparingLong(Coverage::bytesPerSecond))
            .toList();
    List<Coverage> merged = new ArrayList<>();
    for (Coverage row : sorted) {
      Coverage last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last == null || last.device != row.device || last.endMicros < row.startMicros) {
        merged.add(row);
      } else if (last.endMicros < row.endMicros) {
        merged.set(merged.size() - 1, last.withInterval(last.startMicros, row.endMicros));
      }
    }
    merged.sort(BY_START);
    return merged;
  }

  public Coverage withInterval(long newStartMicros, long newEndMicros) {
    return new Coverage(newStartMicros, newEndMicros, device, bytesPerSecond);
  }
}
