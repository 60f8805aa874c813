package org.vikela.core.message.api;

/**
 * The sizes of a device's note queues.
 *
 * @param outboxCount the index of the last outbox entry
 * @param pendingCount own notes in state {@code SAVED}
 * @param inboxCount the index of the last inbox entry
 * @param heldBackCount notes for this device that wait for a predecessor
 * @param relayedCount copies held for other senders
 * @param urgentCount own and relayed copies that are urgent, by priority or inheritance
 * @param storedBytes the size of own and relayed copies
 */
public record QueueStatistics(
    long outboxCount,
    int pendingCount,
    long inboxCount,
    int heldBackCount,
    int relayedCount,
    int urgentCount,
    long storedBytes,
    int receiptCount) {}
