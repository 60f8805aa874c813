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
import org.vikela.core.message.inbox.CoverageIndex;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.inbox.InboxFeeds;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.SharedEntries;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.message.status.RevisionRestater;
import org.vikela.core.message.status.StatusReceiver;
import org.vikela.core.message.status.StatusSender;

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
    CompressionNotices compression,
    AttachmentRequests attachmentRequests,
    RepairRequests repairs,
    CursorPublisher cursorPublisher,
    CursorCache cursorCache,
    StatusSender statusSender,
    StatusReceiver statusReceiver,
    ChangeQueue changes) {
  /** Loads everything but bodies from the store, and starts the periodic sweep. */
  public static Relay load(
      Kernel kernel, Membership membership, FormArchive forms, boolean priorityInherited) {
    ChangeQueue changes = new ChangeQueue();
    CopyBuffer buffer =
        new CopyBuffer(kernel, membership.getOwnIndexes(), priorityInherited, changes);
    Incarnations incarnations = new Incarnations(kernel, membership);
    CompressionNotices compression =
        new CompressionNotices(kernel, membership, incarnations, changes);
    NoteCipher cipher = new NoteCipher(kernel, membership, compression::isReadByAllRecipients);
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
    SharedEntries entries =
        new SharedEntries(membership, incarnations, inbox, secondReceipts::issueAsHolder);
    InboxLog inboxLog = inbox.getLog();
    ReceivedAttachments fragments =
        createFragments(kernel, membership, attachments, inboxLog, entries);
    inboxLog.addAppendListener(compression::issueNotice);
    inboxLog.getAwaitedAttachments().setMissingFragmentTest(attachments::lacksFragments);
    attachments.setChangeListener(inboxLog::recordNoteChange);
    inboxLog.addAppendListener(note -> linkAttachments(note, fragments));
    inboxLog.addDeletionListener(entry -> eraseNoteData(entry, membership, outbox, attachments));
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
    ResetNotices notices =
        new ResetNotices(kernel, membership, incarnations, buffer, outbox, changes);
    StatusReceiver statuses = new StatusReceiver(kernel, membership, outbox, inboxLog);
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
            compression,
            new AttachmentRequests(kernel, membership, incarnations, notices, outbox, changes),
            new RepairRequests(kernel, membership, inbox, buffer, changes),
            publisher,
            new CursorCache(kernel.getClock(), membership, buffer),
            new StatusSender(kernel, membership, incarnations, outbox, inboxLog, statuses),
            statuses,
            changes);
    relay.startTasks(kernel, membership, cipher);
    return relay;
  }

  private void startTasks(Kernel kernel, Membership membership, NoteCipher cipher) {
    receipts
        .getHoldings()
        .setIndex(
            new CoverageIndex(
                kernel.getTransaction(), inbox.getLog(), attachments::lacksFragments));
    inbox.getLog().addAppendListener(notices::announceFence);
    inbox
        .getLog()
        .addChangeListener(
            new CarriedCopyEraser(kernel.getTransaction(), membership, buffer, cipher)
                ::eraseCopies);
    notices.addFenceListener(statusSender::resendStatuses);
    notices.addFenceListener(
        new RevisionRestater(kernel, membership, incarnations, outbox)::onDeviceChanged);
    if (kernel.isFencedAtBoot()) {
      requestAttachments(inbox.getLog()::hasNote);
    }
    if (kernel.getIncarnation() > membership.getSelf().getFirstIncarnation()) {
      // A restored sender may have lost a request, or the form that it sealed for this incarnation.
      notices.addFenceListener(
          fenced ->
              requestAttachments(
                  (sender, id) ->
                      sender == fenced
                          && inbox.getLog().hasNote(sender, id)
                          && isPending(sender, id)));
      inbox.getLog().addAppendListener(note -> requestIfFenced(note, kernel, membership));
    }
    new Sweeper(kernel, this, cipher).start();
  }

  private static void linkAttachments(AppendedNote note, ReceivedAttachments fragments) {
    fragments.linkNote(
        note.stream(), note.messageId(), note.content().attachments(), note.remainingMicros());
  }

  /**
   * Requests the attachments of {@code note} if either end was fenced since it was sealed. A note
   * that was held back at a fence is appended only after that boot's requests.
   */
  private void requestIfFenced(AppendedNote note, Kernel kernel, Membership membership) {
    Member sender = membership.findMember(note.stream().sender());
    if (sender != null
        && note.stream().destination() == membership.getSelf().index()
        && (note.stream().senderIncarnation() < incarnations.getIncarnation(sender)
            || note.stream().destinationIncarnation() < kernel.getIncarnation())
        && isPending(sender.index(), note.messageId())) {
      attachmentRequests.issueRequest(new AttachmentRequest(sender.index(), note.messageId(), 0));
    }
  }

  private boolean isPending(int sender, long messageId) {
    return attachments.listReceived(sender, messageId, List.of()).pending();
  }

  /** {@code filter} tests a sender's index and a message id. */
  private void requestAttachments(BiPredicate<Integer, Long> filter) {
    for (AttachmentRequest request : attachments.listRequests(filter)) {
      attachmentRequests.issueRequest(request);
    }
  }

  private static ReceivedAttachments createFragments(
      Kernel kernel,
      Membership membership,
      Attachments attachments,
      InboxLog log,
      SharedEntries entries) {
    return new ReceivedAttachments(
        kernel,
        membership,
        attachments,
        log::hasNote,
        log::hasTombstone,
        entries::isNoteDeletedOnlyLocally);
  }

  /** A member's note to her own facility is in both logs, and its data goes with the last entry. */
  private static void eraseNoteData(
      InboxEntry entry, Membership membership, Outbox outbox, Attachments attachments) {
    int selfIndex = membership.getSelf().index();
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
        receipts,
        attachmentRequests,
        notices,
        repairs,
        completions,
        secondReceipts,
        proofs,
        compression);
  }
}
