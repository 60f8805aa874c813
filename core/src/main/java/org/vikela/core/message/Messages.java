package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.advice.Advisor;
import org.vikela.core.app.FormArchive;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.ContentMatch;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.message.api.ReceiptDelay;
import org.vikela.core.message.api.ReferralTally;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.exchange.MessageProtocol;
import org.vikela.core.message.exchange.RecoveryExchange;
import org.vikela.core.message.inbox.DeletionGuard;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.OriginProof;
import org.vikela.core.message.inbox.ReceivedOnwardNotes;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Sessions;
import org.vikela.core.uplink.Uplinks;

/** The app's interface to notes. */
public final class Messages {
  public static final List<Parameter> PARAMETERS = List.of(OutboxLog.OVERDUE_SECONDS);

  private final MessageProtocol protocol;
  private final Membership membership;
  private final Relay relay;
  private final OutboxLog outboxLog;
  private final ReceiptDelays receiptDelays;
  private final Handovers handovers;
  private final NoteExporter exporter;
  private final NoteImporter importer;
  private final OutboxMeter outboxMeter;
  private final Conversations conversations;
  private final AnsweredMarks answeredMarks;
  private final SentNoteEraser sentNoteEraser;
  private final CancellationRecord cancellations;
  private final SentCorrections corrections;
  private final DeletionGuard deletionGuard;
  private final SentStatuses statuses;
  private final OnwardParties onwardParties;
  private final OnwardReferrals onward;
  private final OnwardUpdater onwardUpdater;
  private final ReplyAddresses replyAddresses;
  private final ReferralCounter referrals;

  /** {@code hasReplyDraft} tests the id of a received note, which retention then spares. */
  public Messages(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Uplinks uplinks,
      Discovery discovery,
      Routing routing,
      Advisor advisor,
      FormArchive forms,
      LongPredicate hasReplyDraft) {
    this.membership = membership;
    relay = Relay.load(kernel, membership, forms, routing.isPriorityInherited());
    cancellations = new CancellationRecord(kernel);
    List<Long> cancelledIds = cancellations.repeatCancellations(relay.outbox(), relay.buffer());
    protocol =
        new MessageProtocol(kernel, membership, sessions, uplinks, discovery, routing, relay);
    sessions.register(Channel.MESSAGE, protocol);
    RecoveryExchange.registerProtocol(kernel, membership, sessions, discovery, relay);
    sessions.register(Channel.ATTACHMENT, protocol::openAttachmentChannel);
    outboxLog = relay.outbox().getLog();
    corrections = new SentCorrections(kernel.getTransaction(), membership, outboxLog);
    statuses = new SentStatuses(membership, outboxLog, relay.statusReceiver());
    referrals = new ReferralCounter(kernel, outboxLog, relay.statusReceiver(), corrections);
    outboxMeter = new OutboxMeter(kernel, membership, relay.buffer(), outboxLog, corrections);
    receiptDelays = new ReceiptDelays(kernel.getTransaction(), outboxLog);
    handovers =
        new Handovers(
            membership,
            relay.ownCopies(),
            relay.buffer().getTakers(),
            protocol,
            corrections,
            advisor);
    exporter =
        new NoteExporter(
            kernel,
            membership,
            relay.buffer(),
            relay.outbox(),
            relay.ownCopies(),
            protocol.getHandovers());
    importer = new NoteImporter(kernel, membership, relay);
    InboxLog inboxLog = getInboxLog();
    onwardParties =
        new OnwardParties(
            membership,
            inboxLog,
            outboxLog,
            relay.statusReceiver(),
            new ReceivedOnwardNotes(kernel.getTransaction(), membership, inboxLog));
    // This follows the listener of ReceivedOnwardNotes, whose facts it reads.
    inboxLog.addAppendListener(relay.statusSender()::announceOnwardNote);
    replyAddresses =
        new ReplyAddresses(
            membership, inboxLog, outboxLog, relay.shared().replies(), onwardParties);
    onward = new OnwardReferrals(membership, relay, this);
    onwardUpdater = new OnwardUpdater(kernel, membership, relay, this);
    conversations =
        new Conversations(
            kernel.getTransaction(),
            membership,
            inboxLog,
            outboxLog,
            relay.shared().replies(),
            onwardParties);
    inboxLog.addAppendListener(
        note ->
            conversations.addNote(
                new NoteRef(true, note.index()), note.messageId(), note.content()));
    answeredMarks = AnsweredMarks.start(membership, relay, this::findReplyFacility);
    cancelledIds.forEach(this::onNoteRecalled);
    sentNoteEraser =
        new SentNoteEraser(
            kernel.getTransaction(), relay, conversations, membership.getSelf().index());
    inboxLog.addDeletionListener(
        entry -> conversations.packNote(Objects.requireNonNull(entry.messageId())));
    new OrphanedReplies(kernel, inboxLog, sentNoteEraser).start(relay);
    deletionGuard = new DeletionGuard(kernel, inboxLog, relay.attachments());
    LongPredicate isNoteSpared =
        index ->
            deletionGuard.isRepairAwaited(index)
                || hasReplyDraft.test(
                    Objects.requireNonNull(getInbox().getEntry(index).messageId()));
    Retention.startSweeping(
        kernel,
        membership,
        sessions,
        inboxLog.getRetainedLog(relay.attachments()::getSettledMicros, isNoteSpared));
    Retention.startSweeping(kernel, membership, sessions, sentNoteEraser);
  }

  /**
   * Saves a note. A repeated idempotency key returns the first answer, in state {@code SAVED}.
   *
   * @throws org.vikela.core.kernel.RequestRejectedException if the request is invalid, reuses a key
   *     for another note, or finds the outbox full
   */
  public OutboxEntry send(NoteRequest request) {
    return send(request, 0);
  }

  /**
   * Saves a note whose time to live is {@code extensionMicros} longer than requested. A repeat of
   * the request may have another extension.
   */
  public OutboxEntry send(NoteRequest request, long extensionMicros) {
    NoteRequest completed = onward.completeResend(request);
    OutboxEntry entry = saveNote(completed, extensionMicros, conversations::requireRootId);
    onward.resendComment(completed, entry, extensionMicros);
    return entry;
  }

  /** Saves a reply to an onward note of {@code referralId}, which a colleague may have sent. */
  OutboxEntry sendOnwardUpdate(NoteRequest request, long referralId) {
    return saveNote(request, 0, onwardId -> conversations.requireRootId(referralId));
  }

  private OutboxEntry saveNote(
      NoteRequest request, long extensionMicros, LongUnaryOperator rootFinder) {
    long previousEntryCount = outboxLog.getEntryCount();
    String key = request.idempotencyKey();
    OutboxEntry firstAnswer = key == null ? null : findFirstAnswer(key);
    NoteRequest completed = corrections.completeRequest(request, firstAnswer);
    if (firstAnswer == null) {
      requireSameParties(completed);
    }
    OutboxEntry entry =
        relay.outbox().send(completed, extensionMicros, rootFinder, answeredMarks::isCorrespondent);
    if (entry.index() > previousEntryCount) {
      corrections.addNote(entry.messageId(), completed);
    }
    NoteContent content = outboxLog.findContent(entry.messageId());
    if (content != null && content.inReplyTo() != null) {
      if (!content.retraction() && entry.index() > previousEntryCount) {
        answeredMarks.onReplySaved(entry, content);
        onward.recordNote(entry, content);
        protocol.expediteReply(entry.destination().index(), content.inReplyTo());
      }
      conversations.addNote(new NoteRef(false, entry.index()), entry.messageId(), content);
      relay.shared().replies().shareReply(entry, content);
    }
    return entry;
  }

  /**
   * An id that two laptops gave to two workers stays with only one, who must not get the other's.
   */
  private void requireSameParties(NoteRequest request) {
    List<Long> ids = new ArrayList<>(request.correctedIds());
    Optional.ofNullable(request.inReplyTo()).ifPresent(ids::add);
    Optional.ofNullable(request.resendOf()).ifPresent(ids::add);
    for (long id : ids) {
      OutboxEntry sent = outboxLog.findEntry(id);
      InboxEntry received = sent == null ? getInboxLog().findEntryById(id) : null;
      Member party =
          sent != null ? sent.destination() : received == null ? null : received.sender();
      if (party != null && party.enrolment().deviceId().equals(request.destination())) {
        membership.getIdClaims().requireSameOwner(party);
      }
    }
  }

  /** Returns the ids of the members' replies to the facility note with {@code messageId}. */
  public List<Long> listMemberReplyIds(long messageId) {
    return relay.shared().replies().listReplyIds(messageId);
  }

  /** Returns the copy of a member's reply, unless it is deleted or in this device's outbox. */
  public @Nullable MemberReply findMemberReply(long messageId) {
    return relay.shared().replies().findReply(messageId);
  }

  /**
   * Erases the content and attachments of a sent note. Its outcome and idempotency key stay.
   *
   * @throws org.vikela.core.kernel.RequestRejectedException if it is unknown or still on its way
   */
  public void deleteSentNote(long messageId) {
    NoteContent content = findOutboxContent(messageId);
    boolean incomplete =
        content != null
            && getAttachments().listSent(messageId, content).items().stream()
                .anyMatch(item -> item.state() != AttachmentState.DELIVERED);
    sentNoteEraser.deleteNote(messageId);
    if (incomplete) {
      outboxLog.markIncomplete(messageId);
    }
  }

  public NoteLock getLock() {
    return new NoteLock(membership);
  }

  public NoteRecalls getRecalls() {
    return new NoteRecalls(
        relay.outbox(),
        relay.shared().replies(),
        this::onNoteRecalled,
        cancellations,
        corrections,
        this::send);
  }

  private void onNoteRecalled(long messageId) {
    answeredMarks.onNoteRecalled(messageId);
    onwardUpdater.onNoteRecalled(messageId);
  }

  InboxLog getInboxLog() {
    return relay.inbox().getLog();
  }

  OnwardReferrals getOnward() {
    return onward;
  }

  /** Returns who first wrote {@code content}, if it is a referral that was sent onward. */
  public @Nullable NoteOrigin findOrigin(NoteContent content) {
    return OriginProof.findOrigin(membership, content);
  }

  /** Returns the last warning that the received onward note with {@code messageId} has had. */
  public Onward.@Nullable Kind findOriginWarning(long messageId) {
    return onwardParties.received().findWarning(messageId);
  }

  public SentStatuses getStatuses() {
    return statuses;
  }

  public SentCorrections getCorrections() {
    return corrections;
  }

  public NoteAttachments getAttachments() {
    return new NoteAttachments(relay.attachments(), relay.outbox());
  }

  public Handovers getHandovers() {
    return handovers;
  }

  public NoteExporter getExporter() {
    return exporter;
  }

  public NoteImporter getImporter() {
    return importer;
  }

  public Conversations getConversations() {
    return conversations;
  }

  /** Returns the answer that the first request with {@code idempotencyKey} got. */
  public @Nullable OutboxEntry findFirstAnswer(String idempotencyKey) {
    return outboxLog.findFirstAnswer(idempotencyKey);
  }

  /** Returns whether a sent note was deleted while one of its attachments had no receipt. */
  public boolean wasDeletedIncomplete(long messageId) {
    return outboxLog.isIncomplete(messageId);
  }

  /**
   * Compares {@code content} with that of the request that saved {@code messageId}. An erased ODK
   * submission also equals a request that has only some of its files.
   */
  public ContentMatch compareContent(long messageId, NoteContent content) {
    return outboxLog.getErasedParts(messageId).coversContent(content)
        ? ContentMatch.EQUAL
        : outboxLog.compareContent(messageId, content);
  }

  /** Returns whether an erased ODK submission had other bytes for a file of {@code content}. */
  public boolean changesErasedFile(long messageId, NoteContent content) {
    return outboxLog.getErasedParts(messageId).hasChangedFile(content);
  }

  public @Nullable OutboxEntry findOutboxEntry(long messageId) {
    return outboxLog.findEntry(messageId);
  }

  /** Sets or clears a sent note's {@code dismissed} mark; returns null if there is no such note. */
  public @Nullable OutboxEntry setDismissed(long messageId, boolean dismissed) {
    return outboxLog.setDismissed(messageId, dismissed);
  }

  /** Returns null unless the note of {@code entry} is delivered to a facility. */
  public @Nullable Replication findReplication(OutboxEntry entry) {
    return relay.outbox().getFacilities().findReplication(entry);
  }

  /**
   * Returns whether the destination that received the note of {@code entry} may since have lost it.
   */
  public boolean isLossSuspected(OutboxEntry entry) {
    return relay.outbox().getFacilities().isLossSuspected(entry);
  }

  /** Returns the facility for which the sender of {@code entry} wrote it. */
  public @Nullable Member findReplyFacility(InboxEntry entry) {
    return replyAddresses.findFacility(entry);
  }

  /**
   * Returns the outcomes of the last five notes to {@code destination} with one, the last first.
   */
  public List<ReceiptDelay> listReceiptDelays(Member destination) {
    return receiptDelays.listDelays(destination.index());
  }

  /** Returns the content of a sent note, unless it was lost or deleted. */
  public @Nullable NoteContent findOutboxContent(long messageId) {
    return outboxLog.findContent(messageId);
  }

  /** Returns up to {@code limit} entries with an index above {@code afterIndex}, oldest first. */
  public List<OutboxEntry> listOutbox(long afterIndex, int limit) {
    return outboxLog.listEntries(afterIndex, limit);
  }

  /** Returns up to {@code limit} entries with an index above {@code afterIndex}, oldest first. */
  public List<InboxEntry> readInbox(long afterIndex, int limit) {
    return getInboxLog().readEntries(afterIndex, limit);
  }

  /** Returns the overdue notes among the {@code limit} indexes after {@code afterIndex}. */
  public List<OutboxEntry> listOverdue(long afterIndex, int limit) {
    return relay.outbox().getFacilities().getWarnedNotes().listOverdue(afterIndex, limit);
  }

  /** As {@link #listOutbox}, with the notes that retention erased and whose loss is suspected. */
  public List<OutboxEntry> listOutboxWithWarnings(long afterIndex, int limit) {
    return relay.outbox().getFacilities().getWarnedNotes().listWithTombstones(afterIndex, limit);
  }

  /**
   * Returns this device's epoch when it appended inbox entry {@code index}, or 0 if there is none.
   */
  public long findInboxEpoch(long index) {
    return getInboxLog().findEpoch(index);
  }

  public ReceivedNotes getInbox() {
    return new ReceivedNotes(getInboxLog(), deletionGuard, onward);
  }

  /**
   * Lists the senders of the notes that this device or a colleague holds back, those with the most
   * urgent notes first.
   */
  public List<WaitingNotes> listWaitingNotes() {
    return relay.shared().feeds().heldRecords().listWaitingNotes();
  }

  /** Passes this step's changes to the sessions. Only the device calls this. */
  public void drainChanges() {
    releaseFlash();
    protocol.drainChanges();
  }

  /**
   * Evicts dispensable relayed copies from a full flash, and returns whether it did. Only the
   * device calls this.
   */
  public boolean releaseFlash() {
    return relay.buffer().releaseFlash();
  }

  /** Takes time linear in the number of stored copies and of recent referrals. */
  public OutboxSummary summarizeOutbox() {
    return outboxMeter.summarizeOutbox(referrals.countReferrals().unseenCount());
  }

  /** Returns null until enough calls have examined a large outbox. */
  public @Nullable ReferralTally findReferralTally() {
    return referrals.countReferrals().tally();
  }

  /** Returns each narrowband modem with the health and queue of its links. */
  public List<GatewayStatus> listGatewayStatuses() {
    return protocol.listGatewayStatuses();
  }

  /** Returns the queue sizes in constant time. */
  public QueueStatistics getStatistics() {
    CopyBuffer buffer = relay.buffer();
    return new QueueStatistics(
        outboxLog.getEntryCount(),
        buffer.getOwnCount() - buffer.getPlaceholderCount(),
        getInboxLog().getEntryCount(),
        relay.inbox().getHeldBackCount(),
        buffer.getRelayedCount(),
        buffer.getUrgentCount(),
        buffer.getStoredBytes(),
        relay.receipts().getLog().size());
  }
}
