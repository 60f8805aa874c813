package org.vikela.core.message;

import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.outbox.OutboxLog;

/**
 * States which of this device's replies answer a note's sender, and which of those are recalled.
 *
 * @param replyFacilityFinder returns the {@code reply_to} facility of an entry, if it has one
 */
record AnsweredMarks(
    Membership membership,
    InboxLog inbox,
    OutboxLog outbox,
    Function<InboxEntry, @Nullable Member> replyFacilityFinder) {
  /** Call this after {@code reply}, which is no retraction, was saved. */
  void onReplySaved(OutboxEntry reply, long answeredId) {
    if (isAnswer(inbox.findEntryOrTombstone(answeredId), reply.destination())) {
      inbox.getEditor().recordReply(answeredId, reply.messageId());
    }
  }

  /** Call this after the sent note with {@code messageId} was cancelled or retracted. */
  void onNoteRecalled(long messageId) {
    Long answeredId = outbox.findInReplyTo(messageId);
    OutboxEntry reply = outbox.findEntry(messageId);
    if (answeredId != null
        && reply != null
        && isAnswer(inbox.findEntryOrTombstone(answeredId), reply.destination())) {
      inbox.getEditor().recordRecall(answeredId, messageId);
    }
  }

  /**
   * Returns whether {@code destination} is the other party of the received or sent note with {@code
   * noteId}.
   */
  boolean isCorrespondent(long noteId, Member destination) {
    OutboxEntry sent = outbox.findEntry(noteId);
    return sent != null
        ? sent.destination().index() == destination.index()
        : isAnswer(inbox.findEntryOrTombstone(noteId), destination);
  }

  /** Returns false for a follow-up by the sender of {@code note}, and a reply to a third party. */
  private boolean isAnswer(@Nullable InboxEntry note, Member replyDestination) {
    return note != null
        && note.sender().index() != membership.getSelf().index()
        && (membership.isRecipient(note.sender().index(), replyDestination.index())
            || Stream.of(
                    membership.findDestination(note.sender().enrolment().deviceId()),
                    replyFacilityFinder.apply(note))
                .anyMatch(
                    address -> address != null && address.index() == replyDestination.index()));
  }
}
