package org.vikela.analysis.scan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a set of devices committed about one title. Histories of disjoint sets merge without loss
 * for the last-copy rule, which needs only the union of the intervals in which copies existed.
 *
 * @param publications the intervals in which a publisher kept the title live
 * @param copies the intervals in which a whole copy existed
 * @param custodianLossMicros when a disk fault destroyed a custodian's copy
 */
public record TitleHistory(
    long title,
    List<Lifetime> publications,
    List<CopyInterval> copies,
    List<Long> custodianLossMicros) {
  /** A half-open interval; {@code endMicros} may be {@code NEVER}. */
  public record Lifetime(long startMicros, long endMicros) {}

  /** A half-open interval; {@code endMicros} is {@code NEVER} if a copy is still held. */
  public record CopyInterval(long startMicros, long endMicros, Ending ending, int lastHolder) {}

  /** How a copy ended. Of simultaneous endings the later constant counts. */
  public enum Ending {
    HELD,
    DISK_FAULT,
    DELETED_WHEN_FULL,
    REPORTED_CORRUPT,
    DELETED_WITH_FREE_SPACE
  }

  /** Merges {@code parts}, which are not empty and have one title. The copies become disjoint. */
  public static TitleHistory merge(List<TitleHistory> parts) {
    List<CopyInterval> sorted =
        parts.stream()
            .flatMap(part -> part.copies.stream())
            .sorted(Comparator.comparingLong(CopyInterval::startMicros))
            .toList();
    Comparator<CopyInterval> byEnd =
        Comparator.comparingLong(CopyInterval::endMicros).thenComparing(CopyInterval::ending);
    List<CopyInterval> union = new ArrayList<>();
    for (CopyInterval copy : sorted) {
      CopyInterval last = union.isEmpty() ? null : union.get(union.size() - 1);
      if (last == null || last.endMicros < copy.startMicros) {
        union.add(copy);
      } else if (byEnd.compare(copy, last) > 0) {
        union.set(
            union.size() - 1,
            new CopyInterval(last.startMicros, copy.endMicros, copy.ending, copy.lastHolder));
      }
    }
    return new TitleHistory(
        parts.get(0).title,
        parts.stream().flatMap(part -> part.publications.stream()).toList(),
        union,
        parts.stream().flatMap(part -> part.custodianLossMicros.stream()).toList());
  }

  public boolean isLive(long timeMicros) {
    return publications.stream()
        .anyMatch(
            lifetime -> lifetime.startMicros <= timeMicros && timeMicros < lifetime.endMicros);
  }

  public boolean hasCopy(long timeMicros) {
    return copies.stream()
        .anyMatch(copy -> copy.startMicros <= timeMicros && timeMicros < copy.endMicros);
  }
}
