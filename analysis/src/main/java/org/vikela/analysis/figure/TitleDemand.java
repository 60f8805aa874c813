package org.vikela.analysis.figure;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.vikela.analysis.load.RunHistory;
import org.vikela.history.HistoryRecord.FileSubmitted;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Scenario;

/**
 * The requests for a file of the scenario.
 *
 * @param title the file's title if a local device published it, else 0
 * @param unmetCount scored requests that were not complete by their expiry
 */
public record TitleDemand(
    String fileId, long title, int requestCount, int scoredCount, int unmetCount) {
  static List<TitleDemand> collectDemand(
      RunHistory history, Scenario scenario, Map<Integer, RequestResult> results) {
    Map<String, TitleDemand> demand = new TreeMap<>();
    history
        .streamDeviceRecords(FileSubmitted.class)
        .filter(row -> row.refusal().isEmpty())
        .forEach(
            row -> demand.put(row.fileId(), new TitleDemand(row.fileId(), row.title(), 0, 0, 0)));
    for (FileRequest row : scenario.requests()) {
      boolean scored = scenario.header().isScored(row.timeMicros(), row.expiryMicros());
      boolean unmet =
          scored
              && Objects.requireNonNull(results.get(row.rowIndex())).completedMicros()
                  > row.expiryMicros();
      demand.merge(
          row.fileId(),
          new TitleDemand(row.fileId(), 0, 1, scored ? 1 : 0, unmet ? 1 : 0),
          TitleDemand::merge);
    }
    return List.copyOf(demand.values());
  }

  public TitleDemand merge(TitleDemand other) {
    return new TitleDemand(
        fileId,
        title != 0 ? title : other.title,
        requestCount + other.requestCount,
        scoredCount + other.scoredCount,
        unmetCount + other.unmetCount);
  }
}
