package org.vikela.core.message;

import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.SharedReplies;

/**
 * Sets the {@code answered} mark of a note whose sender gets a reply, and clears it once all such
 * replies are cancelled or retracted.
 *
 * @param replyFacilityFinder returns the {@code reply_to} facility of an entry, if it has one
 */
record AnsweredMarks(
    Membership membership,
    InboxLog inbox,
    OutboxLog outbox,
    Conversations conversations,
    SharedReplies sharedReplies,
    Function<InboxEntry, @Nullable Member> replyFacilityFinder) {
  /** Call this after {@code reply}, which is no retraction, was saved. */
  void onReplySaved(OutboxEntry reply, long answeredId) {
    InboxEntry answered = inbox.findEntryById(answeredId);
    if (answered != null && isOwnAnswer(answered, reply)) {
      inbox.markAnswered(answeredId);
    }
  }

  /** Call this after the sent note with {@code messageId} was cancelled or retracted. */
  void onNoteRecalled(long messageId) {
    Long answeredId = outbox.findInReplyTo(messageId);
    InboxEntry answered = answeredId == null ? null : inbox.findEntryById(answeredId);
    OutboxEntry reply = outbox.findEntry(messageId);
    if (answered != null
        && reply != null
        && isOwnAnswer(answered, reply)
        && !hasValidReply(answered)) {
      setAnswered(answered, false);
    }
  }

  /** {@code reply} is a colleague's reply or retraction, or null if that is deleted. */
  void onReplyImported(long answeredId, @Nullable MemberReply reply) {
    correctMark(
        answeredId,
        answered -> reply == null || isAnswer(answered, reply.sender(), reply.destination()));
  }

  /**
   * Returns whether {@code destination} is the other party of the received or sent note with {@code
   * noteId}.
   */
  boolean isCorrespondent(long noteId, Member destination) {
    OutboxEntry sent = outbox.findEntry(noteId);
    if (sent != null) {
      return sent.destination().index() == destination.index();
    }
    InboxEntry received = inbox.findEntryById(noteId);
    return received != null && isAnswer(received, membership.getSelf(), destination);
  }

  /**
   * Corrects the mark that an own recall left without knowing a colleague's reply or retraction.
   *
   * @param isAffected tests whether the colleague's note is an answer to an entry, or retracts one.
   *     A retraction has the sender and destination of its note.
   */
  private void correctMark(long answeredId, Predicate<InboxEntry> isAffected) {
    InboxEntry answered = inbox.findEntryById(answeredId);
    if (answered != null && isAffected.test(answered) && hasOwnReply(answered, true)) {
      setAnswered(answered, hasValidReply(answered));
    }
  }

  /** A colleague's reply or retraction that is addressed to the facility is an inbox entry. */
  void onNoteAppended(AppendedNote note) {
    Long answeredId = note.content().inReplyTo();
    int senderIndex = note.stream().sender();
    if (answeredId == null
        || senderIndex == membership.getSelf().index()
        || !membership.isRecipient(senderIndex, note.stream().destination())) {
      return;
    }
    if (note.content().retraction()) {
      InboxEntry reply = inbox.findEntryById(answeredId);
      answeredId =
          reply == null || reply.message() == null ? null : reply.message().content().inReplyTo();
    }
    InboxEntry appended = inbox.findEntryById(note.messageId());
    if (answeredId != null && appended != null) {
      correctMark(
          answeredId, answered -> isAnswer(answered, appended.sender(), appended.destination()));
    }
  }

  private boolean hasValidInboxReply(InboxEntry answered) {
    long answeredId = Objects.requireNonNull(answered.messageId());
    return membership.listRecipients(answered.destination().index()).stream()
        .filter(memberIndex -> memberIndex != membership.getSelf().index())
        .flatMap(memberIndex -> conversations.listOutsideReplies(answeredId, memberIndex).stream())
        .filter(NoteRef::incoming)
        .flatMap(reply -> inbox.readEntries(reply.index() - 1, 1).stream())
        .anyMatch(
            reply ->
                reply.kind() == InboxEntry.Kind.MESSAGE
                    && reply.message() != null
                    && reply.message().retractionId() == null
                    && !reply.message().content().retraction()
                    && Objects.equals(reply.message().content().inReplyTo(), answeredId)
                    && isAnswer(answered, reply.sender(), reply.destination()));
  }

  private boolean hasValidReply(InboxEntry answered) {
    return hasOwnReply(answered, false)
        || hasValidInboxReply(answered)
        || sharedReplies.hasValidReply(
            Objects.requireNonNull(answered.messageId()),
            reply -> isAnswer(answered, reply.sender(), reply.destination()));
  }

  private void setAnswered(InboxEntry answered, boolean isAnswered) {
    inbox
        .getEditor()
        .markEntry(answered.index(), new InboxMarks.Update(null, isAnswered, null, null));
  }

  private boolean hasOwnReply(InboxEntry answered, boolean recalled) {
    long answeredId = Objects.requireNonNull(answered.messageId());
    int positionCount = conversations.countPositions(answeredId);
    for (int position = 1; position < positionCount; position++) {
      NoteRef note = conversations.findNote(answeredId, position);
      OutboxEntry entry =
          note == null || note.incoming() ? null : outbox.findEntryByIndex(note.index());
      if (entry != null
          && entry.isRecalled() == recalled
          && (recalled || !entry.deleted() || entry.state() == OutboxState.DELIVERED)
          && Objects.equals(outbox.findInReplyTo(entry.messageId()), answeredId)
          && isOwnAnswer(answered, entry)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOwnAnswer(InboxEntry answered, OutboxEntry reply) {
    return isAnswer(answered, membership.getSelf(), reply.destination());
  }

  /** Returns false for a follow-up by the sender of {@code note}, and a reply to a third party. */
  private boolean isAnswer(InboxEntry note, Member replySender, Member replyDestination) {
    Member sender = note.sender();
    return replySender.index() != sender.index()
        && (membership.isRecipient(sender.index(), replyDestination.index())
            || Stream.of(
                    membership.findDestination(sender.enrolment().deviceId()),
                    replyFacilityFinder.apply(note))
                .anyMatch(
                    address -> address != null && address.index() == replyDestination.index()));
  }
}
