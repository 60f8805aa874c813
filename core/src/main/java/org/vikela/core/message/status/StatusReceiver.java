package org.vikela.core.message.status;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.OnwardFacts;
import org.vikela.core.message.inbox.RestatedRevisions;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.Revision;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.outbox.OverdueRule;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** Keeps the {@link Facts} that this device has learned about its sent notes. */
public final class StatusReceiver {
  /** What has become of a status at the sender of its note. */
  public enum Result {
    CONFIRMED,
    /** It is not authentic, or its note is unknown or deleted. */
    UNUSABLE,
    /** Its author is no recipient of the note, unless a later roster says so. */
    UNAUTHORIZED
  }

  /** Outbox index: the facts. */
  public static final Table TABLE = new Table(1038, "sent_note_status");

  public static final Table PACKED_TABLE = new Table(1039, "packed_sent_note_status");

  private final Kernel kernel;
  private final Membership membership;
  private final Outbox outbox;
  private final OutboxLog log;
  private final InboxLog inbox;
  private final OnwardFacts onward;
  private final TieredTable rows;
  private final NoteCipher cipher;
  private final List<Consumer<OutboxEntry>> changeListeners = new ArrayList<>();

  public StatusReceiver(Kernel kernel, Membership membership, Outbox outbox, InboxLog inbox) {
    this.inbox = inbox;
    onward = inbox.getOnward();
    this.kernel = kernel;
    this.membership = membership;
    this.outbox = outbox;
    log = outbox.getLog();
    rows = TieredTable.forLog(kernel.getTransaction(), TABLE, PACKED_TABLE);
    cipher = new NoteCipher(kernel, membership);
    log.getOverdueRule().setKnowledgeReader(this::readKnowledge);
    outbox.getStatusSupport().addReceiptListener(this::recordReceipt);
  }

  /** Passes each note whose facts change to {@code listener}. */
  public void addChangeListener(Consumer<OutboxEntry> listener) {
    changeListeners.add(listener);
  }

  public NoteStatus getStatus(OutboxEntry entry) {
    return StatusFacts.resolveStatus(readFacts(entry.index()));
  }

  /** Returns whether a destination that reports statuses has the urgent note, and has sent none. */
  public boolean isUnseen(OutboxEntry entry) {
    return entry.priority() == Priority.URGENT
        && readKnowledge(entry.index()) == OverdueRule.Knowledge.UNSEEN;
  }

  public Facts readFacts(long outboxIndex) {
    byte[] row = rows.findRow(MessageTables.encodeKey(outboxIndex));
    return row == null ? Facts.NONE : Facts.read(new ByteReader(row));
  }

  /** Marks the follow-ups that {@code entry} has now as done, or undoes that. */
  public void setFollowedUp(OutboxEntry entry, boolean done) {
    Facts facts = readFacts(entry.index());
    for (NoteStatus.Statement statement : StatusFacts.resolveStatus(facts).listValid()) {
      if (statement.followUpDay() != null && statement.followedUp() != done) {
        long version = facts.getVersion(Fact.FOLLOWED_UP, statement.id());
        facts = facts.withVersion(Fact.FOLLOWED_UP, statement.id(), version + 1);
      }
    }
    mergeFacts(entry, facts);
  }

  /** Erases the instructions of the note with {@code outboxIndex}. Its states stay. */
  public void eraseDetails(long outboxIndex) {
    Facts facts = readFacts(outboxIndex);
    if (!facts.equals(Facts.NONE)) {
      rows.putPacked(MessageTables.encodeKey(outboxIndex), facts.withoutDetails().encode());
    }
  }

  /** Merges a sealed status from {@code sender}, and passes on its receipt if it is confirmed. */
  public Result receiveStatus(SealedNote note, Member sender, Consumer<byte[]> receiptConsumer) {
    NoteCipher.Plaintext plaintext = cipher.open(note, sender);
    if (plaintext == null) {
      return Result.UNUSABLE;
    }
    Long messageId = plaintext.envelope().messageId();
    if (messageId == null) {
      return receiveRestatement(note.header(), plaintext, receiptConsumer);
    }
    Facts facts;
    OnwardGrant grant;
    try {
      grant = OnwardGrant.decode(NoteEnvelope.readGrant(plaintext.encoded()));
      facts = StatusFacts.selectSentFacts(Facts.read(NoteEnvelope.readStatus(plaintext.encoded())));
    } catch (MalformedDataException e) {
      return Result.UNUSABLE;
    }
    Result result = mergeStatus(messageId, sender.index(), facts, grant);
    if (result == Result.CONFIRMED) {
      receiptConsumer.accept(plaintext.receipt());
    }
    return result;
  }

  /** Applies what {@link RevisionRestater} has sealed. It concerns only its sender's notes. */
  private Result receiveRestatement(
      NoteHeader header, NoteCipher.Plaintext plaintext, Consumer<byte[]> receiptConsumer) {
    List<Revision> revisions;
    try {
      revisions = Revision.readAll(NoteEnvelope.readRestatement(plaintext.encoded()));
    } catch (MalformedDataException e) {
      return Result.UNUSABLE;
    }
    revisions.forEach(revision -> new RestatedRevisions(inbox).markNote(header.stream(), revision));
    receiptConsumer.accept(plaintext.receipt());
    return Result.CONFIRMED;
  }

  /** {@code grant} is null unless {@code messageId} is an onward note of this device's facility. */
  Result mergeStatus(long messageId, int authorIndex, Facts facts, @Nullable OnwardGrant grant) {
    return grant == null || log.findEntry(messageId) != null
        ? mergeOwnStatus(messageId, authorIndex, facts)
        : mergeGrantedStatus(messageId, authorIndex, facts, grant);
  }

  /** Records the onward note {@code onwardId}, which the outbox lacks, and merges its status. */
  private Result mergeGrantedStatus(
      long onwardId, int authorIndex, Facts facts, OnwardGrant grant) {
    long referralId = grant.referralId();
    if (onward.listNotes(referralId).stream().noneMatch(note -> note.messageId() == onwardId)) {
      NoteHeader header = onward.findHeader(referralId);
      if (header == null
          || !membership.isRecipient(authorIndex, grant.destination())
          || !grant.isValid(membership, header)) {
        // The referral, a later roster or a colleague's facts may yet arrive.
        return Result.UNAUTHORIZED;
      }
      onward.recordNote(referralId, onwardId, grant.destination(), grant.round(), grant.signer());
      grant
          .positions()
          .forEach(position -> onward.recordAttachment(referralId, onwardId, position.intValue()));
    }
    boolean relayed =
        relayStatus(
            referralId,
            note ->
                note.messageId() == onwardId
                    && membership.isRecipient(authorIndex, note.destination()),
            facts);
    return relayed ? Result.CONFIRMED : Result.UNAUTHORIZED;
  }

  /**
   * An outcome of a deleted note is counted but not confirmed, unless it is passed on, since nobody
   * will read it.
   */
  private Result mergeOwnStatus(long messageId, int authorIndex, Facts facts) {
    OutboxEntry entry = log.findEntry(messageId);
    if (entry == null) {
      return Result.UNUSABLE;
    } else if (!membership.isRecipient(authorIndex, entry.destination().index())
        && !log.wasFacilityMember(messageId, authorIndex)) {
      return Result.UNAUTHORIZED;
    }
    mergeFacts(entry, facts);
    Long answeredId = log.findInReplyTo(messageId);
    boolean relayed =
        answeredId != null && relayStatus(answeredId, note -> note.messageId() == messageId, facts);
    boolean hasOutcome =
        StatusFacts.resolveStatus(facts).statements().stream()
            .anyMatch(statement -> statement.state().isOutcome());
    return entry.deleted() && hasOutcome && !relayed ? Result.UNUSABLE : Result.CONFIRMED;
  }

  /**
   * Returns false unless the received note {@code referralId} has an onward note that passes {@code
   * filter}.
   */
  private boolean relayStatus(
      long referralId, Predicate<OnwardFacts.OnwardNote> filter, Facts facts) {
    Optional<OnwardFacts.OnwardNote> note =
        onward.listNotes(referralId).stream().filter(filter).findFirst();
    note.ifPresent(found -> onward.mergeStatus(referralId, found.destination(), facts));
    return note.isPresent();
  }

  /** Release 0.5.0 names no holder in a receipt, and sends no status. */
  private void recordReceipt(ReceiptHash hash, @Nullable Holder holder) {
    OutboxEntry entry = outbox.getStatusSupport().findUrgentEntry(hash);
    if (entry != null) {
      Facts facts = StatusFacts.addReceipt(Facts.NONE, entry.age());
      mergeFacts(
          entry,
          holder != null && outbox.getStatusSupport().isStatusRequested(entry)
              ? facts.with(Fact.STATUS_EXPECTED)
              : facts);
    }
  }

  private void mergeFacts(OutboxEntry entry, Facts added) {
    Facts previous = readFacts(entry.index());
    Facts merged = previous.mergeWith(entry.deleted() ? added.withoutDetails() : added);
    if (merged.equals(previous)) {
      return;
    }
    byte[] key = MessageTables.encodeKey(entry.index());
    if (entry.deleted()) {
      rows.putPacked(key, merged.encode());
    } else {
      kernel.getTransaction().put(TABLE, key, merged.encode());
    }
    outbox.getFacilities().getWarnedNotes().markUnsettled(entry.index());
    changeListeners.forEach(listener -> listener.accept(entry));
  }

  private OverdueRule.Knowledge readKnowledge(long outboxIndex) {
    Facts facts = readFacts(outboxIndex);
    if (!facts.listSubjects(Fact.STATUS).isEmpty()) {
      return OverdueRule.Knowledge.STATED;
    }
    return facts.isSet(Fact.STATUS_EXPECTED)
        ? OverdueRule.Knowledge.UNSEEN
        : OverdueRule.Knowledge.NONE;
  }
}
