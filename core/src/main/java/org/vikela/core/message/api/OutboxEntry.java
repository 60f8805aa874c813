package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Age;

/**
 * A sent note.
 *
 * @param index the position in the outbox, from 1, in send order
 * @param incarnation the sender's incarnation when it saved the note
 * @param sequence from 1, for each {@code incarnation} and {@code destination}
 * @param savedWallMillis the wall clock when the note was saved, for display only
 * @param age the time since then
 * @param reason set if {@code state} is {@code UNDELIVERABLE}, or a withdrawal ended the wait for a
 *     receipt
 * @param overdue whether the note is urgent and unconfirmed or unseen, and needs escalation by
 *     other means
 * @param dismissed whether a person has dismissed the warning about the note
 * @param resentAs the id of the note that replaces this one
 * @param retractionId the id of the note that retracts this one
 * @param deleted whether a person or the retention period has erased the content
 */
public record OutboxEntry(
    long index,
    long messageId,
    Member destination,
    long incarnation,
    long sequence,
    Priority priority,
    long ttlMicros,
    int sizeBytes,
    long savedWallMillis,
    Age age,
    OutboxState state,
    @Nullable UndeliverableReason reason,
    boolean overdue,
    boolean dismissed,
    @Nullable Long resentAs,
    @Nullable Long retractionId,
    boolean deleted) {
  /** Returns whether the sender has cancelled or retracted the note. */
  public boolean isRecalled() {
    return state == OutboxState.CANCELLED || retractionId != null;
  }
}
