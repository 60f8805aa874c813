package org.vikela.core.message.inbox;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;

/**
 * Passes on the time since a retraction first reached any member of its facility. A member who
 * later hears of its sender's revocation needs that to decide whether to share its tombstone.
 */
final class RetractionAges {
  /** Exceeds clock drift between two sessions, so that members do not rewrite a row in turns. */
  private static final long TOLERANCE_MILLIS = 2_000;

  private final DeviceClock clock;
  private final InboxRows rows;
  private final InboxContents contents;

  RetractionAges(DeviceClock clock, InboxRows rows, InboxContents contents) {
    this.clock = clock;
    this.rows = rows;
    this.contents = contents;
  }

  /** Returns {@code exported}, the entry at {@code index}, with its present facility age. */
  InboxReplica addAge(long index, InboxReplica exported) {
    return isRetraction(exported)
        ? exported.withFacilityAge(computeAgeMillis(rows.requireRow(index)))
        : exported;
  }

  /** Raises the facility age of entry {@code index} to that of a colleague's {@code summary}. */
  void mergeAge(long index, InboxReplica summary) {
    InboxRow row = summary.getFacilityAgeMillis() == 0 ? null : rows.findRow(index);
    if (row == null || !isRetraction(row.entry())) {
      return;
    }
    long excessMillis = summary.getFacilityAgeMillis() - computeAgeMillis(row);
    if (excessMillis > TOLERANCE_MILLIS) {
      long ageMillis = row.entry().getFacilityAgeMillis() + excessMillis;
      rows.updateRow(row, row.entry().withFacilityAge(ageMillis), row.successorIndex());
    }
  }

  private long computeAgeMillis(InboxRow row) {
    return row.entry().getFacilityAgeMillis()
        + row.estimateMicrosSinceArrival(clock) / Micros.MILLISECOND;
  }

  private boolean isRetraction(InboxReplica entry) {
    return entry.note() != null && contents.findRetractedId(entry) != null;
  }
}
