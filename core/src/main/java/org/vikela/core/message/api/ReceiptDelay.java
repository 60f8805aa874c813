package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;

/**
 * How long a sent note waited for its first receipt.
 *
 * @param outboxIndex the note's index in the outbox
 * @param delayMicros its estimated age at that receipt; null if it expired without one
 */
public record ReceiptDelay(long outboxIndex, @Nullable Long delayMicros) {}
