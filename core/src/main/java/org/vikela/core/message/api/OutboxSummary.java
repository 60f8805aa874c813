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
 */
public record OutboxSummary(
    int pendingCount,
    int urgentCount,
    long oldestMicros,
    int failedUrgentCount,
    @Nullable Long receiptDelayMicros) {}
