package org.vikela.core.message.cursor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;

/**
 * The latest verified {@link CursorReport}s of other devices. Soft state: a lost report costs some
 * transfers of notes that are no longer needed (journal/stale-copies.md).
 */
public final class CursorCache {
  /** Few copies still move this long after their delivery. */
  static final long RETENTION_MICROS = 3 * Micros.DAY;

  private static final int MAX_REPORTS = 32;

  private record Entry(CursorReport report, long receivedMicros) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Map<Long, Entry> entriesBySubject = new LinkedHashMap<>();
  private final List<CursorReport> indexedReports = new ArrayList<>();

  /** Sorted pairs of an id prefix and the index of its report in {@link #indexedReports}. */
  private long[] prefixIndex = {};

  public CursorCache(DeviceClock clock, Membership membership, CopyBuffer buffer) {
    this.clock = clock;
    this.membership = membership;
    this.buffer = buffer;
  }

  /**
   * If {@code report} is new and genuine, keeps it and discards the spare tokens that it covers.
   */
  public void acceptReport(CursorReport report) {
    Entry known = entriesBySubject.get(report.getSubject());
    Member destination = membership.findMember(report.getDestination());
    if ((known != null && known.report().getVersion() >= report.getVersion())
        || destination == null
        || !report.isSignedBy(membership.getKeys(destination))) {
      return;
    }
    Entry entry = new Entry(report, clock.getAgeMicros());
    RecencyMaps.putNewest(entriesBySubject, report.getSubject(), entry, MAX_REPORTS);
    rebuildIndex();
    for (Copy copy : new ArrayList<>(buffer.getCopies(report.getDestination()))) {
      if (report.coversCopy(copy)) {
        buffer.discardSpareTokens(copy);
      }
    }
  }

  /**
   * Returns a report that covers a note with {@code idPrefix}. It may be about another stream with
   * the same key tag, which only a holder of the note can tell.
   */
  public @Nullable CursorReport findReport(int idPrefix) {
    int index = Arrays.binarySearch(prefixIndex, (long) idPrefix << Integer.SIZE);
    int ceiling = index >= 0 ? index : -index - 1;
    return ceiling < prefixIndex.length
            && IdPrefix.isAtOrBefore(idPrefix, IdIndex.getPrefix(prefixIndex[ceiling]))
        ? indexedReports.get((int) prefixIndex[ceiling])
        : null;
  }

  public void dropExpired() {
    long oldestMicros = clock.getAgeMicros() - RETENTION_MICROS;
    if (entriesBySubject.values().removeIf(entry -> entry.receivedMicros() < oldestMicros)) {
      rebuildIndex();
    }
  }

  private void rebuildIndex() {
    indexedReports.clear();
    entriesBySubject.values().forEach(entry -> indexedReports.add(entry.report()));
    prefixIndex =
        new long[indexedReports.stream().mapToInt(report -> report.getIdPrefixes().length).sum()];
    int size = 0;
    for (int reportIndex = 0; reportIndex < indexedReports.size(); reportIndex++) {
      for (int idPrefix : indexedReports.get(reportIndex).getIdPrefixes()) {
        prefixIndex[size++] = ((long) idPrefix << Integer.SIZE) | reportIndex;
      }
    }
    Arrays.sort(prefixIndex);
  }
}
