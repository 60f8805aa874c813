package org.vikela.core.message;

import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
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
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.message.api.ReceiptDelay;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.exchange.MessageProtocol;
import org.vikela.core.message.inbox.DeletionGuard;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Sessions;

/** The app's interface to notes. */
public final class Messages {
  public static final List<Parameter> PARAMETERS = List.of(OutboxLog.OVERDUE_SECONDS);

  /** Bounds the inbox notes that {@link #findReplyFacility} reads. */
  private static final int MAX_FOLLOW_UP_DEPTH = 8;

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

  /** {@code hasReplyDraft} tests the id of a received note, which retention then spares. */
  public Messages(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      Routing routing,
      FormArchive forms,
      LongPredicate hasReplyDraft) {
    this.membership = membership;
    relay = Relay.load(kernel, membership, forms, routing.isPriorityInherited());
    cancellations = new CancellationRecord(kernel);
    List<Long> cancelledIds = cancellations.repeatCancellations(relay.outbox(), relay.buffer());
    protocol = new MessageProtocol(kernel, membership, sessions, discovery, routing, relay);
    sessions.register(Channel.MESSAGE, protocol);
    sessions.register(Channel.ATTACHMENT, protocol::openAttachmentChannel);
    outboxLog = relay.outbox().getLog();
    corrections = new SentCorrections(kernel.getTransaction(), membership, outboxLog);
    outboxMeter = new OutboxMeter(kernel, membership, relay.buffer(), outboxLog, corrections);
    receiptDelays = new ReceiptDelays(kernel.getTransaction(), outboxLog);
    handovers =
        new Handovers(
            membership, relay.ownCopies(), relay.buffer().getTakers(), protocol.getHandovers());
    exporter =
        new NoteExporter(
            kernel,
            membership,
            relay.buffer(),
            relay.outbox(),
            relay.ownCopies(),
            protocol.getHandovers());
    importer = new NoteImporter(kernel, membership, relay);
    conversations =
        new Conversations(
            kernel.getTransaction(),
            membership,
            relay.inbox().getLog(),
            outboxLog,
            relay.shared().replies());
    relay
        .inbox()
        .getLog()
        .addAppendListener(
            note ->
                conversations.addNote(
                    new NoteRef(true, note.index()), note.messageId(), note.content()));
    answeredMarks =
        new AnsweredMarks(membership, relay.inbox().getLog(), outboxLog, this::findReplyFacility);
    cancelledIds.forEach(answeredMarks::onNoteRecalled);
    sentNoteEraser =
        new SentNoteEraser(
            kernel.getTransaction(), relay, conversations, membership.getSelf().index());
    relay
        .inbox()
        .getLog()
        .addDeletionListener(
            entry -> conversations.packNote(Objects.requireNonNull(entry.messageId())));
    deletionGuard = new DeletionGuard(kernel, relay.inbox().getLog(), relay.attachments());
    LongPredicate isNoteSpared =
        index ->
            deletionGuard.isRepairAwaited(index)
                || hasReplyDraft.test(
                    Objects.requireNonNull(getInbox().getEntry(index).messageId()));
    Retention.startSweeping(
        kernel,
        membership,
        sessions,
        relay.inbox().getLog().getRetainedLog(relay.attachments()::getSettledMicros, isNoteSpared));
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
    long previousEntryCount = outboxLog.getEntryCount();
    String key = request.idempotencyKey();
    NoteRequest completed =
        corrections.completeRequest(request, key == null ? null : findFirstAnswer(key));
    OutboxEntry entry =
        relay
            .outbox()
            .send(
                completed,
                extensionMicros,
                conversations::requireRootId,
                answeredMarks::isCorrespondent);
    if (entry.index() > previousEntryCount) {
      corrections.addNote(entry.messageId(), completed.correctedIds());
    }
    NoteContent content = outboxLog.findContent(entry.messageId());
    if (content != null && content.inReplyTo() != null) {
      if (!content.retraction() && entry.index() > previousEntryCount) {
        answeredMarks.onReplySaved(entry, content.inReplyTo());
      }
      conversations.addNote(new NoteRef(false, entry.index()), entry.messageId(), content);
      relay.shared().replies().shareReply(entry, content);
    }
    return entry;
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
        relay.outbox(), relay.shared().replies(), answeredMarks, cancellations, this::send);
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
    return relay.outbox().findFirstAnswer(idempotencyKey);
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
    return outboxLog.hasErasedParts(messageId, content)
        ? ContentMatch.EQUAL
        : outboxLog.compareContent(messageId, content);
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
   * Returns whether the facility that received the note of {@code entry} may since have lost it.
   */
  public boolean isLossSuspected(OutboxEntry entry) {
    return relay.outbox().getFacilities().isLossSuspected(entry);
  }

  /**
   * Returns the facility to which this device sent the note that {@code entry} answers, directly or
   * through other received notes.
   */
  public @Nullable Member findReplyFacility(InboxEntry entry) {
    OutboxEntry answered =
        entry.message() == null ? null : findAnsweredNote(entry.message().content(), 0);
    return answered != null
            && answered.destination().isFacility()
            && !answered.destination().revoked()
        ? answered.destination()
        : null;
  }

  /** Returns the nearest sent note that {@code reply} follows, or else its conversation's first. */
  private @Nullable OutboxEntry findAnsweredNote(NoteContent reply, int depth) {
    Long answeredId = reply.inReplyTo();
    OutboxEntry sent = answeredId == null ? null : findOutboxEntry(answeredId);
    if (answeredId == null || sent != null) {
      return sent;
    }
    InboxEntry received =
        depth < MAX_FOLLOW_UP_DEPTH ? relay.inbox().getLog().findEntryById(answeredId) : null;
    return received != null && received.message() != null
        ? findAnsweredNote(received.message().content(), depth + 1)
        : findOutboxEntry(Objects.requireNonNullElse(reply.rootId(), answeredId));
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
    return relay.inbox().getLog().readEntries(afterIndex, limit);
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
    return relay.inbox().getLog().findEpoch(index);
  }

  public ReceivedNotes getInbox() {
    return new ReceivedNotes(relay.inbox().getLog(), deletionGuard);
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
   * Evicts relayed attachments from a full flash, and returns whether it did. Only the device calls
   * this.
   */
  public boolean releaseFlash() {
    return relay.buffer().evictFragments();
  }

  /** Takes time linear in the number of stored copies. */
  public OutboxSummary summarizeOutbox() {
    return outboxMeter.summarizeOutbox();
  }

  /** Returns the queue sizes in constant time. */
  public QueueStatistics getStatistics() {
    CopyBuffer buffer = relay.buffer();
    return new QueueStatistics(
        outboxLog.getEntryCount(),
        buffer.getOwnCount() - buffer.getPlaceholderCount(),
        relay.inbox().getLog().getEntryCount(),
        relay.inbox().getHeldBackCount(),
        buffer.getRelayedCount(),
        buffer.getUrgentCount(),
        buffer.getStoredBytes(),
        relay.receipts().getLog().size());
  }
}
