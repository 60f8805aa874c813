package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;

/**
 * One entry of the append-only inbox: a message, or a gap for notes that expired on the way.
 *
 * @param index the position in the inbox, from 1
 * @param incarnation the sender's incarnation; each one is ordered separately
 * @param lastSequence equal to {@code sequence}, except in the single gap that stands for more than
 *     {@link #MAX_SEPARATE_GAPS} consecutive notes
 * @param destinationIncarnation this device's incarnation when it appended the entry. A restored or
 *     wiped disk reuses indexes, so a reader's cursor is valid for one incarnation only.
 * @param message null for a gap
 */
public record InboxEntry(
    long index,
    Member sender,
    long incarnation,
    long sequence,
    long lastSequence,
    long destinationIncarnation,
    long appendedWallMillis,
    @Nullable Message message) {
  public static final int MAX_SEPARATE_GAPS = 256;

  /** A delivered note; {@code delayMicros} is a lower bound on its age when it was appended. */
  public record Message(long messageId, Priority priority, long delayMicros, NoteContent content) {}
}
