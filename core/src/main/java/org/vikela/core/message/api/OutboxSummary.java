package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;

/**
 * How long a device's own notes wait.
 *
 * @param pendingCount the notes in state {@code SAVED}
 * @param urgentCount those of them that were sent as urgent
 * @param oldestMicros the estimated age of the oldest of them, or 0
 * @param failedUrgentCount the urgent notes that recently ended without a receipt, and were neither
 *     sent again, corrected nor retracted
 * @param receiptDelayMicros the moving average of the time from sending to receipt; null before the
 *     first receipt
 * @param unseenCount the recent referrals that have arrived, and are overdue for lack of a status
 */
public record OutboxSummary(
    int pendingCount,
    int urgentCount,
    long oldestMicros,
    int failedUrgentCount,
    @Nullable Long receiptDelayMicros,
    int unseenCount) {
  public OutboxSummary(
      int pendingCount,
      int urgentCount,
      long oldestMicros,
      int failedUrgentCount,
      @Nullable Long receiptDelayMicros) {
    this(pendingCount, urgentCount, oldestMicros, failedUrgentCount, receiptDelayMicros, 0);
  }
}
