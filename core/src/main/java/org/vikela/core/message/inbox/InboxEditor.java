package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.inbox.NoteResolver.Retraction;
import org.vikela.core.message.inbox.NoteResolver.Verdict;
import org.vikela.core.message.inbox.StoredRecord.Withholding;
import org.vikela.core.message.note.NoteEnvelope;

/** Turns the actions of an app, and the records of other members, into facts. */
public final class InboxEditor {
  private static final long RECALLED_VERSION = 2;

  private final Transaction transaction;
  private final Membership membership;
  private final InboxLog log;
  private final RecordTable records;
  private final NotePayloads payloads;
  private final NoteResolver resolver;
  private final RecordWriter writer;
  private final OverturnedDecisions overturned;
  private final List<Consumer<InboxEntry>> deletionListeners = new ArrayList<>();
  private final List<Consumer<InboxRecord>> erasureListeners = new ArrayList<>();

  InboxEditor(Transaction transaction, Membership membership, InboxLog log) {
    this.transaction = transaction;
    this.membership = membership;
    this.log = log;
    records = log.getRecords();
    payloads = log.getPayloads();
    resolver = log.getResolver();
    writer = log.getWriter();
    overturned = new OverturnedDecisions(transaction, records, resolver);
  }

  public OverturnedDecisions getOverturned() {
    return overturned;
  }

  /** Changes the marks of entry {@code index}, unless it is deleted, and returns the entry. */
  public InboxEntry markEntry(long index, InboxMarks.Update update) {
    validateReason(update.setAsideReason());
    validateReason(update.failingReason());
    StoredRecord stored = records.requireAt(index);
    boolean lost = payloads.isLost(stored.record);
    Facts gapMarks =
        stored
            .gapMarks
            .withMark(Fact.READ, update.read())
            .withMark(Fact.ANSWERED, update.answered());
    if (lost && !gapMarks.equals(stored.gapMarks)) {
      stored.gapMarks = gapMarks;
      stored.changedMicros = log.getAgeMicros();
      writer.saveLocalState(stored);
    }
    if (!stored.record.erased()) {
      // A person or a records system that got the gap of a damaged note does not have the note.
      boolean sawGap = lost || InboxView.isRepairedLater(stored, index);
      mergeFacts(stored, applyUpdate(stored.record, sawGap ? update.omitSetMarks() : update));
    }
    return log.getView().getEntry(index);
  }

  /** States that the reply with {@code replyId} answers a note, if the inbox has that intact. */
  public void recordReply(long answeredId, long replyId) {
    StoredRecord stored = records.findNote(answeredId);
    if (stored != null && payloads.findPayload(stored.record) != null) {
      Facts facts = applyUpdate(stored.record, new InboxMarks.Update(true, true, null, null));
      mergeFacts(stored, facts.withVersion(Fact.ANSWERED_BY, replyId, 1));
    }
  }

  /** Undoes {@link #recordReply}. The note stays answered if it has another valid reply. */
  public void recordRecall(long answeredId, long replyId) {
    StoredRecord stored = records.findNote(answeredId);
    if (stored != null
        && stored.record.facts().getVersion(Fact.ANSWERED_BY, replyId) < RECALLED_VERSION) {
      Facts facts = stored.record.facts().withMark(Fact.ANSWERED, false);
      mergeFacts(stored, facts.withVersion(Fact.ANSWERED_BY, replyId, RECALLED_VERSION));
    }
  }

  /** Returns whether a reply to the note with {@code answeredId} is stated as recalled. */
  public boolean hasRecalledReply(long answeredId) {
    StoredRecord stored = records.findNote(answeredId);
    Facts facts = stored == null ? Facts.NONE : stored.record.facts();
    return facts.listSubjects(Fact.ANSWERED_BY).stream()
        .anyMatch(replyId -> facts.getVersion(Fact.ANSWERED_BY, replyId) == RECALLED_VERSION);
  }

  /** States what the copy of a colleague's reply shows, and changes no mark. */
  public void recordCopiedReply(long answeredId, long replyId, boolean retracted) {
    StoredRecord stored = records.findNote(answeredId);
    if (stored != null) {
      long version = retracted ? RECALLED_VERSION : 1;
      mergeFacts(stored, Facts.NONE.withVersion(Fact.ANSWERED_BY, replyId, version));
    }
  }

  /** See {@code ReceivedNotes.acceptEntry}. */
  public InboxEntry acceptEntry(long index) {
    StoredRecord stored = records.requireAt(index);
    InboxRecord record = stored.record;
    if (stored.getLatest().index() != index) {
      return log.getView().createLatestEntry(stored);
    } else if (record.erased() ? !isDecidableTombstone(record) : !needsAcceptance(record)) {
      // A note that was accepted in place has no later position by which to recognize a repeat.
      if (record.isNote() && stored.positions.size() == 1 && resolver.getDecision(record) > 0) {
        return log.getView().createLatestEntry(stored);
      }
      throw createConflict("inbox entry " + index + " is not quarantined or set aside");
    }
    Facts facts = record.facts();
    if (facts.isSet(Fact.SET_ASIDE) && !record.erased()) {
      facts =
          facts
              .withDetail(Fact.SET_ASIDE, "")
              .withMark(Fact.FORWARDED, false)
              .withVersion(Fact.RETRIED, Facts.NO_SUBJECT, facts.getVersion(Fact.RETRIED) + 1);
    }
    boolean quarantined = record.note() != null && resolver.isQuarantined(record);
    mergeFacts(stored, quarantined ? facts.with(Fact.RECEIVED) : facts);
    if (quarantined && resolver.judgeNote(record) != Verdict.APPLIED) {
      decideNote(record, true);
    }
    return log.getView().createLatestEntry(records.requireAt(index));
  }

  /** A deleted retraction or quarantined correction still affects another note. */
  private boolean isDecidableTombstone(InboxRecord record) {
    return record.findRetractedId() != null
        || (record.note() != null
            && resolver.isQuarantined(record)
            && !resolver.resolveNote(record).versions().namedIds().isEmpty());
  }

  /** As {@link #acceptEntry}, but rejects a quarantined entry. */
  public InboxEntry retryEntry(long index) {
    InboxRecord record = records.requireAt(index).record;
    if (record.note() != null && resolver.isQuarantined(record)) {
      throw createConflict(
          "inbox entry " + index + " is quarantined; check with its sender, then accept it");
    }
    return acceptEntry(index);
  }

  /** See {@code ReceivedNotes.rejectEntry}. */
  public InboxEntry rejectEntry(long index) {
    InboxRecord record = records.requireAt(index).record;
    Verdict verdict = record.note() == null ? Verdict.APPLIED : resolver.judgeContent(record);
    if (verdict == Verdict.APPLIED) {
      throw createConflict(
          "inbox entry " + index + " is no disputed retraction or quarantined note");
    } else if (verdict == Verdict.DISPUTED) {
      decideNote(record, false);
    }
    return log.getView().getEntry(index);
  }

  /** See {@code ReceivedNotes.decideDispute}. */
  public InboxEntry decideDispute(long index, boolean accepted) {
    InboxRecord record = records.requireAt(index).record;
    int sender = record.stream().sender();
    Retraction strongest = resolver.findRetraction(record);
    if (strongest == null || (strongest.verdict() == Verdict.APPLIED && !accepted)) {
      throw createConflict("inbox entry " + index + " has no disputed retraction");
    } else if (strongest.verdict() != (accepted ? Verdict.APPLIED : Verdict.REJECTED)) {
      resolver.listRetractions(record).stream()
          .filter(retraction -> retraction.verdict() == strongest.verdict())
          .forEach(
              retraction ->
                  decideRetraction(sender, record.messageId(), retraction.messageId(), accepted));
    }
    return log.getView().getEntry(index);
  }

  /**
   * Erases the note at {@code index}, here and, if this device is a member and its copy is not
   * damaged, on the others.
   */
  public void deleteEntry(long index) {
    StoredRecord stored = records.requireAt(index);
    boolean damaged = payloads.isLost(stored.record);
    if (InboxView.isRepairedLater(stored, index) && !damaged) {
      throw createConflict(
          "damaged inbox entry "
              + index
              + " was repaired as entry "
              + stored.getLatest().index()
              + "; delete that to erase the note");
    }
    int selfIndex = membership.getSelf().index();
    int destination = stored.record.stream().destination();
    if (membership.getOwnIndexes().contains(destination)
        || (membership.isRecipient(selfIndex, destination) && !damaged && !stored.deletedLocally)) {
      mergeFacts(stored, Facts.NONE.with(Fact.DELETED));
    } else if (!stored.record.erased()) {
      transaction.requireErasure();
      eraseRecord(stored, true);
    }
  }

  /** See {@code ReceivedNotes.recordWithheldListing}. */
  public InboxEntry recordWithheldListing(long index) {
    StoredRecord stored = records.requireAt(index);
    Withholding previous = stored.getLatest().withholding();
    if (previous == Withholding.NONE && payloads.isLost(stored.record)) {
      stored.setWithholding(Withholding.DAMAGED);
      records.saveRecord(stored);
    } else if (previous == Withholding.NONE
        && index == stored.getLatest().index()
        && writer.withholdIfQuarantined(stored)) {
      records.saveRecord(stored);
    }
    return log.getView().createEntry(stored, index);
  }

  /**
   * Completes the record of a note whose payload a copy has restored. Appends it again if a cursor
   * may have passed its gap, unless a forwarder of this device has posted the note.
   */
  void recordRepair(int sender, long messageId, NoteEnvelope envelope) {
    StoredRecord stored = records.findNote(sender, messageId);
    if (stored == null || stored.record.erased()) {
      return;
    }
    InboxRecord record = stored.record.withNote(stored.record.requireNote().withEnvelope(envelope));
    Forwarders forwarders = log.getForwarders();
    boolean listedAsDamaged = stored.getLatest().withholding() == Withholding.DAMAGED;
    stored.record = record;
    stored.gapMarks = Facts.NONE;
    if (!needsAcceptance(record)
        && (forwarders.isAwaitedLocally(record)
            || (listedAsDamaged && !forwarders.isForwardedLocally(record)))) {
      stored.setWithholding(Withholding.DAMAGED);
      writer.appendAgain(stored);
    } else {
      stored.repairedIndex = stored.getLatest().index();
      if (listedAsDamaged && !writer.withholdIfQuarantined(stored)) {
        stored.setWithholding(Withholding.NONE);
      }
    }
    writer.saveIndexed(stored);
  }

  /** Merges another member's record, if this inbox has it. */
  void mergeRecord(InboxRecord received) {
    NoteMetadata note = received.note();
    StoredRecord stored =
        note == null
            ? records.findRange(received.source(), received.sequence(), received.lastSequence())
            : records.findNote(note.messageId());
    if (stored == null
        || received.isElsewhere()
        || !stored.record.source().equals(received.source())) {
      return;
    }
    NoteMetadata known = stored.record.note();
    if (known != null && note != null) {
      NoteMetadata completed =
          known
              .withMissingReferences(note.retractedId(), note.correctedIds(), note.requestDigest())
              .withMissingFormIds(note.formIds());
      // Only the sender's signature gives references to a note whose payload is here.
      if (!completed.equals(known) && payloads.findPayload(stored.record) == null) {
        stored.record = stored.record.withNote(completed);
        writer.saveIndexed(stored);
        stored = records.requireAt(stored.getFirstIndex());
      }
    }
    StoredRecord target = stored;
    overturned.observeMerge(
        target.record, received.facts(), () -> mergeFacts(target, received.facts()));
  }

  /** Adds {@code facts} to {@code stored}, and erases it if one of them is its deletion. */
  void mergeFacts(StoredRecord stored, Facts facts) {
    InboxRecord previous = stored.record;
    stored.record =
        log.getStatuses()
            .addImpliedStatement(
                log.getAwaitedAttachments()
                    .clearOutdatedMark(previous.withFacts(previous.facts().mergeWith(facts))));
    Facts merged = stored.record.facts();
    if (merged.isSet(Fact.DELETED) && !previous.erased()) {
      transaction.requireErasure();
      eraseRecord(stored, false);
    } else if (!merged.equals(previous.facts())) {
      if (!previous.erased()
          && previous.facts().isSet(Fact.SET_ASIDE)
          && merged.getVersion(Fact.RETRIED) > previous.facts().getVersion(Fact.RETRIED)
          && !stored.getLatest().withholding().isQuarantine()) {
        writer.appendAgain(stored);
      }
      if (StatusFacts.omitTransferFacts(merged)
          .equals(StatusFacts.omitTransferFacts(previous.facts()))) {
        writer.shareFacts(stored);
      } else {
        writer.saveFacts(stored);
      }
    }
  }

  /** Call this after the attachments of {@code stored} have changed. */
  void clearAwaitedMark(StoredRecord stored) {
    InboxRecord cleared = log.getAwaitedAttachments().clearOutdatedMark(stored.record);
    if (!cleared.equals(stored.record)) {
      stored.record = cleared;
      writer.shareFacts(stored);
    }
  }

  /** Erases the payload of {@code stored}. The caller requires the store's erasure. */
  void eraseRecord(StoredRecord stored, boolean deletedLocally) {
    if (stored.record.isNote()) {
      notifyDeletionListeners(stored);
      NoteMetadata note = stored.record.requireNote();
      FormIds formIds = note.formIds().withErasedContent(payloads.findContent(stored.record));
      stored.record = stored.record.withNote(note.withFormIds(formIds));
      payloads.keepOnlyReceipt(stored.record.encodePayloadKey());
    }
    stored.record = log.getAwaitedAttachments().clearOutdatedMark(stored.record.toTombstone());
    stored.deletedLocally = deletedLocally;
    writer.saveIndexed(stored);
    erasureListeners.forEach(listener -> listener.accept(stored.record));
  }

  boolean needsAcceptance(InboxRecord record) {
    return record.facts().isSet(Fact.SET_ASIDE)
        || (record.isNote() && resolver.isQuarantined(record));
  }

  /** Passes each note to {@code listener} just before it is erased. */
  public void addDeletionListener(Consumer<InboxEntry> listener) {
    deletionListeners.add(listener);
  }

  /** Passes each erased note or gap to {@code listener}. */
  void addErasureListener(Consumer<InboxRecord> listener) {
    erasureListeners.add(listener);
  }

  void notifyDeletionListeners(StoredRecord stored) {
    InboxEntry entry = log.getView().createLatestEntry(stored);
    deletionListeners.forEach(listener -> listener.accept(entry));
  }

  private Facts applyUpdate(InboxRecord record, InboxMarks.Update update) {
    String reason = update.setAsideReason();
    boolean forwarded = Boolean.TRUE.equals(update.forwarded());
    Facts facts =
        (Boolean.TRUE.equals(update.read())
                ? log.getAwaitedAttachments().addOwnMark(record)
                : record.facts())
            .withMark(Fact.READ, update.read())
            .withMark(Fact.ANSWERED, update.answered())
            .withMark(Fact.FORWARDED, update.forwarded());
    if (reason != null) {
      facts = facts.withDetail(Fact.SET_ASIDE, reason);
    }
    if (forwarded || reason != null) {
      facts = facts.withDetail(Fact.FAILING, "");
    } else if (update.failingReason() != null) {
      facts = facts.withDetail(Fact.FAILING, update.failingReason());
    }
    if (update.possiblyForwarded()) {
      facts = facts.with(Fact.POSSIBLY_FORWARDED);
    }
    if (Boolean.FALSE.equals(update.answered())) {
      for (long replyId : facts.listSubjects(Fact.ANSWERED_BY)) {
        facts = facts.withVersion(Fact.ANSWERED_BY, replyId, RECALLED_VERSION);
      }
    }
    if ((forwarded || reason != null) && log.getForwarders().isForwardedByThisMember(record)) {
      facts = facts.withVersion(Fact.FORWARDED_BY, membership.getSelf().index(), 1);
    }
    boolean handled =
        forwarded
            || update.handled()
            || Boolean.TRUE.equals(update.read())
            || Boolean.TRUE.equals(update.answered());
    return handled && record.isNote() && !resolver.isQuarantined(record)
        ? facts.with(Fact.HANDLED)
        : facts;
  }

  private void decideNote(InboxRecord note, boolean accepted) {
    int sender = note.stream().sender();
    Long retractedId = note.findRetractedId();
    StoredRecord stored = records.findNote(sender, note.messageId());
    if (retractedId != null) {
      decideRetraction(sender, retractedId, note.messageId(), accepted);
    } else if (stored != null) {
      long version = advanceDecision(resolver.getDecision(stored.record), accepted);
      mergeFacts(stored, Facts.NONE.withVersion(Fact.DECIDED, Facts.NO_SUBJECT, version));
    }
  }

  /** A rejection has the higher version, so it outranks a concurrent acceptance. */
  private static long advanceDecision(long version, boolean accepted) {
    return version + ((version % 2 == 0) == accepted ? 1 : 2);
  }

  /** States the decision in both records, as a member may have only one of them. */
  private void decideRetraction(int sender, long retractedId, long retractionId, boolean accepted) {
    long version =
        advanceDecision(resolver.getDecision(sender, retractedId, retractionId), accepted);
    StoredRecord retraction = records.findNote(sender, retractionId);
    if (retraction != null) {
      mergeFacts(retraction, Facts.NONE.withVersion(Fact.DECIDED, Facts.NO_SUBJECT, version));
    }
    StoredRecord retracted = records.findNote(sender, retractedId);
    if (retracted != null) {
      mergeFacts(retracted, Facts.NONE.withVersion(Fact.DECIDED, retractionId, version));
    }
  }

  private static void validateReason(@Nullable String reason) {
    if (reason != null && reason.length() > InboxMarks.MAX_REASON_LENGTH) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "reason has "
              + reason.length()
              + " characters, over the limit of "
              + InboxMarks.MAX_REASON_LENGTH);
    }
  }

  private static RequestRejectedException createConflict(String message) {
    return new RequestRejectedException(RequestRejectedException.Reason.CONFLICT, message);
  }
}
