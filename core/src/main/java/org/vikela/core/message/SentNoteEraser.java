package org.vikela.core.message;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;

/** Erases sent notes with their attachments, for an app or for retention. */
final class SentNoteEraser implements RetainedLog {
  private static final Set<AttachmentState> FINISHED_STATES =
      Set.of(AttachmentState.DELIVERED, AttachmentState.TOO_LARGE);

  private static final String PENDING_CODE = "delivery_pending";

  private final Transaction transaction;
  private final Relay relay;
  private final OutboxLog log;
  private final Conversations conversations;
  private final int selfIndex;

  /** The indexes that a sweep has found erased since the state was loaded. */
  private final BitSet erasedIndexes = new BitSet(0);

  SentNoteEraser(Transaction transaction, Relay relay, Conversations conversations, int selfIndex) {
    this.transaction = transaction;
    this.relay = relay;
    this.conversations = conversations;
    this.selfIndex = selfIndex;
    log = relay.outbox().getLog();
  }

  void deleteNote(long messageId) {
    OutboxEntry entry = log.findEntry(messageId);
    if (entry == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND,
          "this device has sent no note with that message_id");
    } else if (entry.state() == OutboxState.SAVED) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          PENDING_CODE,
          "message "
              + MessageIds.format(messageId)
              + " is still on its way; it can be deleted once it is delivered or has failed");
    } else if (!entry.deleted()) {
      requireNoPendingAttachment(entry);
      requireNoPendingReplication(entry);
      eraseNote(entry);
      transaction.requireErasure();
    }
    relay.outbox().getFacilities().setErasedByRetention(entry.index(), false);
  }

  /** Erases a note that retention could erase, and returns false if it must stay. */
  boolean deleteIfFinished(long messageId) {
    OutboxEntry entry = log.findEntry(messageId);
    if (entry != null && !entry.deleted()) {
      if (!isFinished(entry)) {
        return false;
      }
      eraseNote(entry);
      transaction.requireErasure();
    }
    return true;
  }

  @Override
  public long getEntryCount() {
    return log.getEntryCount();
  }

  @Override
  public boolean mayExpire(long index) {
    return !erasedIndexes.get((int) index);
  }

  @Override
  public boolean isRecent(long index, long periodMicros) {
    return log.listEntries(index - 1, 1).stream()
        .anyMatch(entry -> entry.age().minimumMicros() < periodMicros);
  }

  @Override
  public boolean deleteIfExpired(long index, long periodMicros) {
    List<OutboxEntry> found = log.listEntries(index - 1, 1);
    if (found.isEmpty()) {
      erasedIndexes.set((int) index);
    } else if (found.get(0).age().minimumMicros() >= periodMicros && isFinished(found.get(0))) {
      relay.outbox().getFacilities().setErasedByRetention(index, !isLossHandled(found.get(0)));
      eraseNote(found.get(0));
      return true;
    }
    return false;
  }

  /**
   * The destination shows a delivered note, and waits for its attachments unless it is retracted.
   */
  private void requireNoPendingAttachment(OutboxEntry entry) {
    for (AttachmentList.Item item :
        relay.attachments().listSent(entry.messageId(), List.of()).items()) {
      if (entry.state() == OutboxState.DELIVERED
          && !entry.isRecalled()
          && item.state() == AttachmentState.SAVED) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.CONFLICT,
            PENDING_CODE,
            "attachment '"
                + item.descriptor().name()
                + "' of message "
                + MessageIds.format(entry.messageId())
                + " is still on its way; the message can be deleted once that is delivered or has failed");
      }
    }
  }

  /** The sender's sealed copy must stay for a second member, so the body cannot be erased yet. */
  private void requireNoPendingReplication(OutboxEntry entry) {
    // The body of a note for the sender's own facility stays in its inbox in any case.
    if (relay.outbox().getFacilities().findReplication(entry) == Replication.PENDING
        && relay.shared().entries().findDelivery(entry.messageId()) == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          PENDING_CODE,
          "message "
              + MessageIds.format(entry.messageId())
              + " can be deleted once a second member of the facility has confirmed it");
    }
  }

  private boolean isFinished(OutboxEntry entry) {
    if (entry.state() == OutboxState.CANCELLED) {
      return true;
    }
    Replication replication = relay.outbox().getFacilities().findReplication(entry);
    if (entry.state() != OutboxState.DELIVERED
        || replication == Replication.PENDING
        || replication == Replication.UNCONFIRMED
        || (replication == Replication.SINGLE_MEMBER
            && !entry.isRecalled()
            && entry.age().minimumMicros() <= computeResendPeriodMicros(entry.ttlMicros()))
        || (relay.outbox().getFacilities().isLossSuspected(entry) && !isLossHandled(entry))
        || needsAttention(entry)) {
      return false;
    }
    return relay.attachments().listSent(entry.messageId(), List.of()).items().stream()
        .allMatch(item -> FINISHED_STATES.contains(item.state()));
  }

  /** Returns whether a person has dismissed the note's loss warning, or has sent it again. */
  private boolean isLossHandled(OutboxEntry entry) {
    return relay.outbox().getFacilities().isLossSuspected(entry)
        && (entry.dismissed()
            || log.listResends(entry).stream()
                .anyMatch(resend -> resend.state() == OutboxState.DELIVERED));
  }

  /** Returns whether the note waits to be seen, or has a follow-up that is not done. */
  private boolean needsAttention(OutboxEntry entry) {
    return (relay.statusReceiver().isUnseen(entry) && !entry.dismissed() && !entry.isRecalled())
        || relay.statusReceiver().getStatus(entry).findOpenFollowUp() != null;
  }

  /** Returns how long a note that one member has keeps its text, for a resend after a loss. */
  private static long computeResendPeriodMicros(long ttlMicros) {
    long cappedMicros = Math.min(ttlMicros, Priority.ROUTINE.getDefaultTtlMicros());
    return cappedMicros + GracePeriod.computeMicros(cappedMicros);
  }

  private void eraseNote(OutboxEntry entry) {
    List<AttachmentDescriptor> files =
        relay.attachments().listSent(entry.messageId(), List.of()).items().stream()
            .map(AttachmentList.Item::descriptor)
            .collect(Collectors.toList());
    boolean inInbox = relay.inbox().getLog().hasNote(selfIndex, entry.messageId());
    if (!inInbox) {
      relay.outbox().discardCopies(entry.messageId());
    }
    if (entry.destination().isFacility()
        && relay.shared().entries().findDelivery(entry.messageId()) == null) {
      relay.attachments().removeSent(entry.messageId());
    } else if (!inInbox) {
      relay.attachments().eraseAttachments(selfIndex, entry.messageId());
    }
    relay.shared().replies().deleteReply(entry.messageId());
    conversations.packNote(entry.messageId());
    relay.outbox().getFacilities().packNote(entry.index());
    relay.statusReceiver().eraseDetails(entry.index());
    log.eraseNote(entry.index(), files);
  }
}
