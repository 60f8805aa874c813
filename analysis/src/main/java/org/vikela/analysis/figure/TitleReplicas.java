package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.scan.TitleHistory;
import org.vikela.history.RunManifest.RunInfo;
import org.vikela.scenario.Micros;

/**
 * The whole copies of a title.
 *
 * @param checkpointCount copies at {@link #getCheckpointMicros}
 * @param checkpointVillages up to two of the villages of those copies
 * @param finalCount copies at the end of the run
 */
public record TitleReplicas(
    TitleHistory history, int checkpointCount, List<String> checkpointVillages, int finalCount) {
  private static final long CHECKPOINT_MICROS = 14 * Micros.PER_DAY;
  private static final int TARGET_COPY_COUNT = 3;
  private static final int TARGET_VILLAGE_COUNT = 2;

  /** Returns the end of day 14, or of a shorter run. */
  public static long getCheckpointMicros(RunInfo run) {
    return Math.min(CHECKPOINT_MICROS, run.durationMicros());
  }

  public static List<TitleReplicas> collectReplicas(CheckedHistory checked) {
    long checkpointMicros = getCheckpointMicros(checked.getRun());
    return mergeByTitle(
        checked.getDevices().parallelStream()
            .flatMap(
                device ->
                    device.titles().stream()
                        .map(
                            title -> {
                              List<String> villages =
                                  title.hasCopy(checkpointMicros)
                                      ? List.of(device.result().info().village())
                                      : List.of();
                              return new TitleReplicas(
                                  title,
                                  villages.size(),
                                  villages,
                                  title.hasCopy(NEVER - 1) ? 1 : 0);
                            })));
  }

  /** Merges the replicas of disjoint sets of devices into one element per title. */
  public static List<TitleReplicas> mergeByTitle(Stream<TitleReplicas> parts) {
    return parts
        .collect(
            Collectors.groupingBy(part -> part.history.title(), TreeMap::new, Collectors.toList()))
        .values()
        .parallelStream()
        .map(TitleReplicas::mergeParts)
        .toList();
  }

  /** Returns whether the title was on 3 devices in 2 villages at the checkpoint. */
  public boolean isReplicated() {
    return checkpointCount >= TARGET_COPY_COUNT
        && checkpointVillages.size() >= TARGET_VILLAGE_COUNT;
  }

  /** Returns how the last copy of a live title ended for good, or {@code HELD} if none did. */
  public TitleHistory.Ending findLoss() {
    List<TitleHistory.CopyInterval> copies = history.copies();
    return copies.isEmpty() || !history.isLive(copies.get(copies.size() - 1).endMicros())
        ? TitleHistory.Ending.HELD
        : copies.get(copies.size() - 1).ending();
  }

  private static TitleReplicas mergeParts(List<TitleReplicas> parts) {
    return new TitleReplicas(
        TitleHistory.merge(parts.stream().map(TitleReplicas::history).toList()),
        parts.stream().mapToInt(TitleReplicas::checkpointCount).sum(),
        parts.stream()
            .flatMap(part -> part.checkpointVillages.stream())
            .distinct()
            .limit(TARGET_VILLAGE_COUNT)
            .toList(),
        parts.stream().mapToInt(TitleReplicas::finalCount).sum());
  }
}
