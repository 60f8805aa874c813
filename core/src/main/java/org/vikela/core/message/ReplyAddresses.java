package org.vikela.core.message;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.SharedReplies;

/** Finds the facility that should get the answer to a received note, in place of its sender. */
record ReplyAddresses(
    Membership membership,
    InboxLog inbox,
    OutboxLog outbox,
    SharedReplies replies,
    OnwardParties onwardParties) {
  /** Bounds the inbox notes that one call reads. */
  private static final int MAX_FOLLOW_UP_DEPTH = 8;

  /**
   * Returns the facility to which this device or a colleague sent the note that {@code entry}
   * answers, directly or through other received notes, or the sender's facility in the conversation
   * of an onward note.
   */
  @Nullable Member findFacility(InboxEntry entry) {
    if (entry.message() == null) {
      return null;
    }
    NoteContent content = entry.message().content();
    Long answeredId = findAnsweredId(content, 0);
    OutboxEntry answered = answeredId == null ? null : outbox.findEntry(answeredId);
    MemberReply copied = answeredId == null ? null : replies.findReply(answeredId);
    int sender = entry.sender().index();
    if (copied != null
        && copied.destination().isFacility()
        && !copied.destination().revoked()
        && copied.destination().index() != entry.destination().index()
        && membership.isRecipient(sender, copied.destination().index())) {
      return copied.destination();
    }
    // A member whose addition this roster lacks is in no facility, and a hospital's is in another.
    return answered != null
            && answered.destination().isFacility()
            && !answered.destination().revoked()
            && (membership.isRecipient(sender, answered.destination().index())
                || outbox.wasFacilityMember(answered.messageId(), sender)
                || (membership.listFacilities(sender).isEmpty()
                    && !onwardParties
                        .listAddresses(new NoteRef(false, answered.index()))
                        .contains(sender)))
        ? answered.destination()
        : onwardParties.findFacility(entry, content);
  }

  /**
   * Returns the nearest note of this device or a colleague that {@code reply} follows, or else its
   * conversation's first.
   */
  private @Nullable Long findAnsweredId(NoteContent reply, int depth) {
    Long answeredId = reply.inReplyTo();
    if (answeredId == null || outbox.findEntry(answeredId) != null) {
      return answeredId;
    }
    InboxEntry received = depth < MAX_FOLLOW_UP_DEPTH ? inbox.findEntryById(answeredId) : null;
    if (received != null && received.message() != null) {
      return findAnsweredId(received.message().content(), depth + 1);
    }
    return replies.findReply(answeredId) != null
        ? answeredId
        : Objects.requireNonNullElse(reply.rootId(), answeredId);
  }
}
