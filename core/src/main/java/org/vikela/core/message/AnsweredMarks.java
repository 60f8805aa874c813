package org.vikela.core.message;

import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.relay.SharedReplies;

/**
 * States which of this device's replies answer a note's sender, and which of those are recalled.
 *
 * @param replyFacilityFinder returns the {@code reply_to} facility of an entry, if it has one
 */
record AnsweredMarks(
    Membership membership,
    InboxLog inbox,
    OutboxLog outbox,
    SharedReplies replies,
    Function<InboxEntry, @Nullable Member> replyFacilityFinder) {
  /** Returns an instance that follows the replies that this device copies. */
  static AnsweredMarks start(
      Membership membership,
      Relay relay,
      Function<InboxEntry, @Nullable Member> replyFacilityFinder) {
    SharedReplies replies = relay.shared().replies();
    AnsweredMarks marks =
        new AnsweredMarks(
            membership,
            relay.inbox().getLog(),
            relay.outbox().getLog(),
            replies,
            replyFacilityFinder);
    replies.setImportListener(marks::recordColleaguesReplies);
    return marks;
  }

  /** Call this after {@code reply}, which is no retraction, was saved. */
  void onReplySaved(OutboxEntry reply, NoteContent content) {
    long answeredId = Objects.requireNonNull(content.inReplyTo());
    if (!isAutomaticCopy(content) && isOwnAnswer(answeredId, reply.destination())) {
      inbox.getEditor().recordReply(answeredId, reply.messageId());
    }
  }

  /** Call this after the sent note with {@code messageId} was cancelled or retracted. */
  void onNoteRecalled(long messageId) {
    Long answeredId = outbox.findInReplyTo(messageId);
    OutboxEntry reply = outbox.findEntry(messageId);
    if (answeredId != null && reply != null && isOwnAnswer(answeredId, reply.destination())) {
      inbox.getEditor().recordRecall(answeredId, messageId);
      recordColleaguesReplies(answeredId);
    }
  }

  /**
   * Release 0.5.0 states no fact about a reply. That matters once a recall has cleared the mark of
   * the note with {@code noteId}, so the facts are then derived from the replies' copies.
   */
  private void recordColleaguesReplies(long noteId) {
    if (!inbox.getEditor().hasRecalledReply(noteId)) {
      return;
    }
    InboxEntry note = inbox.findEntryOrTombstone(noteId);
    for (long replyId : replies.listReplyIds(noteId)) {
      MemberReply reply = replies.findReply(replyId);
      if (reply != null
          && !reply.content().retraction()
          && !isAutomaticCopy(reply.content())
          && Objects.equals(reply.content().inReplyTo(), noteId)
          && isAnswer(note, reply.sender(), reply.destination())) {
        inbox.getEditor().recordCopiedReply(noteId, replyId, reply.retractionId() != null);
      }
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
        : isOwnAnswer(noteId, destination);
  }

  /** A device sends such an onward note with no request, so nobody need have read its referral. */
  private static boolean isAutomaticCopy(NoteContent content) {
    Onward onward = content.onward();
    return onward != null && onward.version().round().automatic();
  }

  private boolean isOwnAnswer(long noteId, Member replyDestination) {
    return isAnswer(inbox.findEntryOrTombstone(noteId), membership.getSelf(), replyDestination);
  }

  /** Returns false for a follow-up by the sender of {@code note}, and a reply to a third party. */
  private boolean isAnswer(@Nullable InboxEntry note, Member replySender, Member replyDestination) {
    return note != null
        && note.sender().index() != replySender.index()
        && (membership.isRecipient(note.sender().index(), replyDestination.index())
            || Stream.of(
                    membership.findDestination(note.sender().enrolment().deviceId()),
                    replyFacilityFinder.apply(note))
                .anyMatch(
                    address -> address != null && address.index() == replyDestination.index()));
  }
}
