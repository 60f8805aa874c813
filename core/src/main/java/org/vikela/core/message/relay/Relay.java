package org.vikela.core.message.relay;

import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.vikela.core.app.FormArchive;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.attachment.AttachmentRequest;
import org.vikela.core.message.attachment.Attachments;
import org.vikela.core.message.attachment.ReceivedAttachments;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.cursor.CursorCache;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.inbox.InboxFeeds;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.SharedEntries;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.outbox.Outbox;

/** A device's stored state about notes. It knows no protocol: sessions drain {@code changes}. */
public record Relay(
    CopyBuffer buffer,
    Outbox outbox,
    OwnCopies ownCopies,
    Inbox inbox,
    Attachments attachments,
    ReceivedAttachments fragments,
    Incarnations incarnations,
    Receipts receipts,
    SecondReceipts secondReceipts,
    CompletionReceipts completions,
    PossessionProofs proofs,
    FacilityItems shared,
    ResetNotices notices,
    AttachmentRequests attachmentRequests,
    RepairRequests repairs,
    CursorPublisher cursorPublisher,
    CursorCache cursorCache,
    ChangeQueue changes) {
  /** Loads everything but bodies from the store, and starts the periodic sweep. */
  public static Relay load(
      Kernel kernel, Membership membership, FormArchive forms, boolean priorityInherited) {
    int selfIndex = membership.getSelf().index();
    ChangeQueue changes = new ChangeQueue();
    CopyBuffer buffer = new CopyBuffer(kernel, selfIndex, priorityInherited, changes);
    Incarnations incarnations = new Incarnations(kernel, membership);
    NoteCipher cipher = new NoteCipher(kernel, membership);
    Attachments attachments = new Attachments(kernel, membership);
    Outbox outbox =
        new Outbox(kernel, membership, buffer, incarnations, cipher, attachments.getSent());
    Receipts receipts = new Receipts(kernel, membership, incarnations, buffer, outbox, changes);
    CursorPublisher publisher = new CursorPublisher(kernel, membership);
    ChangeLog changeLog = new ChangeLog(kernel);
    Inbox inbox = new Inbox(kernel, membership, cipher, publisher, changeLog, receipts);
    receipts.setArrivalListener(inbox::onReceiptLearned);
    SecondReceipts secondReceipts =
        new SecondReceipts(
            kernel, membership, incarnations, receipts, buffer, outbox.getFacilities(), changes);
    SharedEntries entries = new SharedEntries(membership, inbox, secondReceipts::issueReceipt);
    InboxLog inboxLog = inbox.getLog();
    ReceivedAttachments fragments =
        new ReceivedAttachments(
            kernel, membership, attachments, inboxLog::hasNote, entries::isNoteDeletedOnlyLocally);
    attachments.setChangeListener(inboxLog::recordNoteChange);
    inboxLog.addAppendListener(note -> linkAttachments(note, fragments));
    inboxLog.addDeletionListener(entry -> eraseNoteData(entry, selfIndex, outbox, attachments));
    CompletionReceipts completions =
        new CompletionReceipts(kernel, membership, receipts, outbox.getFacilities(), changes);
    SharedFragments sharedFragments =
        new SharedFragments(kernel, membership, fragments, changeLog, secondReceipts, completions);
    FacilityItems shared =
        new FacilityItems(
            changeLog,
            entries,
            new SharedReplies(
                kernel, membership, inboxLog, outbox.getLog(), attachments, fragments, changeLog),
            sharedFragments,
            InboxFeeds.load(kernel, membership, changeLog, inbox, forms));
    ResetNotices notices = new ResetNotices(kernel, membership, incarnations, buffer, outbox);
    AttachmentRequests requests =
        new AttachmentRequests(kernel, membership, notices, outbox, changes);
    Relay relay =
        new Relay(
            buffer,
            outbox,
            new OwnCopies(kernel.getClock(), buffer, outbox, attachments.getSent(), receipts),
            inbox,
            attachments,
            fragments,
            incarnations,
            receipts,
            secondReceipts,
            completions,
            new PossessionProofs(
                kernel,
                membership,
                incarnations,
                receipts,
                secondReceipts,
                completions,
                shared.entries(),
                fragments,
                changes),
            shared,
            notices,
            requests,
            new RepairRequests(kernel, membership, inbox, buffer, changes),
            publisher,
            new CursorCache(kernel.getClock(), membership, buffer),
            changes);
    relay.startTasks(kernel, membership, cipher);
    return relay;
  }

  private void startTasks(Kernel kernel, Membership membership, NoteCipher cipher) {
    inbox.getLog().addAppendListener(notices::announceFence);
    if (kernel.isFencedAtBoot()) {
      requestAttachments(inbox.getLog()::hasNote);
    }
    if (kernel.getIncarnation() > membership.getSelf().getFirstIncarnation()) {
      // A restored sender may have lost a request, or the form that it sealed for this incarnation.
      notices.setFenceListener(
          fenced ->
              requestAttachments(
                  (sender, id) ->
                      sender == fenced
                          && inbox.getLog().hasNote(sender, id)
                          && isPending(sender, id)));
      inbox.getLog().addAppendListener(note -> requestIfSenderFenced(note, membership));
    }
    new Sweeper(kernel, this, cipher).start();
  }

  private static void linkAttachments(AppendedNote note, ReceivedAttachments fragments) {
    fragments.linkNote(
        note.stream(), note.messageId(), note.content().attachments(), note.remainingMicros());
  }

  private void requestIfSenderFenced(AppendedNote note, Membership membership) {
    Member sender = membership.findMember(note.stream().sender());
    if (sender != null
        && note.stream().destination() == membership.getSelf().index()
        && note.stream().senderIncarnation() < incarnations.getIncarnation(sender)
        && isPending(sender.index(), note.messageId())) {
      attachmentRequests.issueRequest(
          new AttachmentRequest(sender.index(), note.messageId(), 0),
          incarnations.getOwnAnnouncement());
    }
  }

  private boolean isPending(int sender, long messageId) {
    return attachments.listReceived(sender, messageId, List.of()).pending();
  }

  /** {@code filter} tests a sender's index and a message id. */
  private void requestAttachments(BiPredicate<Integer, Long> filter) {
    for (AttachmentRequest request : attachments.listRequests(filter)) {
      attachmentRequests.issueRequest(request, incarnations.getOwnAnnouncement());
    }
  }

  /** A member's note to her own facility is in both logs, and its data goes with the last entry. */
  private static void eraseNoteData(
      InboxEntry entry, int selfIndex, Outbox outbox, Attachments attachments) {
    long messageId = Objects.requireNonNull(entry.messageId());
    OutboxEntry sent =
        entry.sender().index() == selfIndex ? outbox.getLog().findEntry(messageId) : null;
    if (sent != null && sent.deleted()) {
      outbox.discardCopies(messageId);
    }
    if (sent == null || outbox.getLog().findContent(messageId) == null) {
      attachments.eraseReceived(entry);
    }
  }

  public List<Topic> listTopics() {
    return List.of(
        receipts, attachmentRequests, notices, repairs, completions, secondReceipts, proofs);
  }
}
