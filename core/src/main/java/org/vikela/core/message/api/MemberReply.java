package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Standing;

/**
 * A copy of a reply that a member of a facility sent about one of the facility's notes.
 *
 * @param sentWallMillis the sender's wall clock, for display only
 * @param state the last state that its sender has reported, or expired after its time to live
 * @param retractionId the id of the reply that retracts this one, which may be erased
 */
public record MemberReply(
    long messageId,
    Member sender,
    Standing senderStatus,
    Member destination,
    Priority priority,
    long sentWallMillis,
    OutboxState state,
    NoteContent content,
    @Nullable Long retractionId) {}
