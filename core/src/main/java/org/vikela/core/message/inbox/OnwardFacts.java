package org.vikela.core.message.inbox;

import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;

/** What the members of a facility know about sending a received referral onward. */
public final class OnwardFacts {
  /**
   * A note that passes a referral on.
   *
   * @param warningCode the code of the last warning that a member has sent about it, or 0
   * @param warningDelivered whether that warning has a receipt
   * @param recalled whether its sender has cancelled or retracted it
   */
  public record OnwardNote(
      long messageId,
      long referralId,
      int destination,
      Onward.Round round,
      long warningCode,
      boolean warningDelivered,
      boolean recalled) {}

  private final InboxLog log;

  OnwardFacts(InboxLog log) {
    this.log = log;
  }

  /** Passes the id of each referral with an onward note to {@code listener}, when it changes. */
  public void setChangeListener(LongConsumer listener) {
    log.getWriter()
        .addChangeListener(
            record -> {
              if (record.note() != null
                  && !record.facts().listSubjects(Fact.ONWARD_NOTE).isEmpty()) {
                listener.accept(record.messageId());
              }
            });
  }

  /** Returns the header of the facility's note or tombstone with {@code referralId}. */
  public @Nullable NoteHeader findHeader(long referralId) {
    FacilityNotes.Note note = log.getFacilityNotes().findNote(referralId);
    return note == null || log.getRecords().findNote(referralId) == null ? null : note.header();
  }

  /** Returns the {@link Onward} field of a received note, unless that is erased or quarantined. */
  public @Nullable Onward findOnwardField(InboxRecord record) {
    NoteEnvelope envelope = log.getPayloads().findEnvelope(record);
    NoteContent content = envelope == null ? null : envelope.content();
    return content == null || log.getResolver().isQuarantined(record) ? null : content.onward();
  }

  public List<OnwardNote> listNotes(long referralId) {
    Facts facts = readFacts(referralId);
    return facts.listSubjects(Fact.ONWARD_NOTE).stream()
        .map(
            id ->
                new OnwardNote(
                    id,
                    referralId,
                    (int) facts.getVersion(Fact.ONWARD_NOTE, id) - 1,
                    Onward.Round.decode(facts.getVersion(Fact.ONWARD_ROUND, id)),
                    facts.getVersion(Fact.ONWARD_WARNED, id) / 2,
                    facts.getVersion(Fact.ONWARD_WARNED, id) % 2 == 1,
                    facts.getVersion(Fact.ONWARD_RECALLED, id) > 0))
        .collect(Collectors.toList());
  }

  /** Returns the versions of the referral with {@code referralId}, and their onward notes. */
  public OnwardVersions readVersions(long referralId) {
    return new OnwardVersions(log.getResolver(), this, requireRecord(referralId).record);
  }

  /** Returns the value of {@link Onward#origin} for a readable referral. */
  public byte[] encodeOrigin(long referralId) {
    InboxRecord record = requireRecord(referralId).record;
    FacilityNotes.Note note = log.getFacilityNotes().findNote(referralId);
    return OriginProof.encodeOrigin(
        record.stream(),
        note == null ? null : note.header(),
        Objects.requireNonNull(log.getPayloads().findPayload(record)));
  }

  /** Returns the warning that the referral's present status calls for. It may be erased. */
  public Onward.@Nullable Kind findWarning(long referralId) {
    InboxRecord record = requireRecord(referralId).record;
    NoteResolver.Status status = log.getResolver().resolveNote(record);
    long code = record.facts().getVersion(Fact.ORIGIN_WARNING, referralId);
    if (status.findRetractionId(NoteResolver.Verdict.APPLIED) != null
        || status.ownVerdict() == NoteResolver.Verdict.REJECTED) {
      code = Onward.Kind.RETRACTED.getCode();
    } else if (status.correctionId() != null || status.missingCorrectionId() != null) {
      code = Math.max(code, Onward.Kind.CORRECTED.getCode());
    } else if (status.findRetractionId(NoteResolver.Verdict.DISPUTED) != null
        || status.disputedCorrectionId() != null
        || (status.ownVerdict() == NoteResolver.Verdict.DISPUTED && !wasFoundGenuine(referralId))) {
      code = Math.max(code, Onward.Kind.DISPUTED.getCode());
    }
    return Onward.Kind.findByCode(code);
  }

  /**
   * Returns whether a member has requested an onward note, or has sent a disputed one again. A
   * colleague who knows that note only from its grant lacks the reading or decision behind it.
   */
  private boolean wasFoundGenuine(long referralId) {
    List<OnwardNote> notes = listNotes(referralId);
    return notes.stream()
        .anyMatch(
            note ->
                !note.round.automatic()
                    || (note.warningCode == Onward.Kind.DISPUTED.getCode()
                        && notes.stream().anyMatch(other -> isLaterRound(other, note))));
  }

  private static boolean isLaterRound(OnwardNote later, OnwardNote earlier) {
    return later.destination == earlier.destination
        && later.round.number() > earlier.round.number();
  }

  /** Returns the note that retracts the referral. */
  public @Nullable Long findRetractionId(long referralId) {
    return log.getResolver()
        .resolveNote(requireRecord(referralId).record)
        .findRetractionId(NoteResolver.Verdict.APPLIED);
  }

  /** Returns the time on the age clock since the facts of the referral last changed here. */
  public long getUnchangedMicros(long referralId) {
    return log.getAgeMicros() - requireRecord(referralId).changedMicros;
  }

  public boolean isAttachmentSent(long referralId, long onwardId, int position) {
    return readFacts(referralId).getVersion(Fact.ONWARD_ATTACHMENT, onwardId + position) > 0;
  }

  /** Unless the note is automatic, also states {@code SEEN} and {@code SENT_ONWARD}. */
  public void recordNote(
      long referralId, long onwardId, int destination, Onward.Round round, int authorIndex) {
    Facts facts =
        Facts.NONE
            .withVersion(Fact.ONWARD_NOTE, onwardId, destination + 1L)
            .withVersion(Fact.ONWARD_ROUND, onwardId, round.encode());
    if (round.automatic()) {
      mergeFacts(referralId, facts);
    } else {
      log.getStatuses()
          .mergeStatements(
              requireRecord(referralId),
              facts.mergeWith(
                  log.getStatuses().encodeSentOnward(onwardId, destination, authorIndex)));
    }
  }

  /**
   * States {@code SENT_ONWARD} for an automatic note, once its referral is read or deleted. That
   * state subsumes {@code SEEN}, so it would earlier end the reminders of an unopened correction.
   */
  public void stateAutomaticNote(OnwardNote note, int authorIndex) {
    StoredRecord stored = requireRecord(note.referralId);
    Facts facts = stored.record.facts();
    long statementId = StatusFacts.deriveId(note.messageId, note.destination);
    if (note.round.automatic()
        && facts.getVersion(Fact.STATUS, statementId) == 0
        && (facts.isSet(Fact.READ) || facts.isSet(Fact.DELETED))) {
      Facts statements =
          log.getStatuses().encodeSentOnward(note.messageId, note.destination, authorIndex);
      log.getStatuses().mergeStatements(stored, statements.selectSubject(statementId));
    }
  }

  public void recordAttachment(long referralId, long onwardId, int position) {
    mergeFact(referralId, Fact.ONWARD_ATTACHMENT, onwardId + position, 1);
  }

  public void recordWarning(
      long referralId, long onwardId, Onward.Kind warning, boolean delivered) {
    mergeFact(
        referralId, Fact.ONWARD_WARNED, onwardId, 2L * warning.getCode() + (delivered ? 1 : 0));
  }

  public void recordRecall(OnwardNote note) {
    mergeFact(note.referralId, Fact.ONWARD_RECALLED, note.messageId, 1);
  }

  /** Corrects the statement {@code SENT_ONWARD} about {@code note}. */
  public void undoStatement(OnwardNote note) {
    long statementId = StatusFacts.deriveId(note.messageId, note.destination);
    if (readFacts(note.referralId).getVersion(Fact.STATUS, statementId) > 0) {
      log.getStatuses()
          .mergeStatements(
              requireRecord(note.referralId),
              Facts.NONE.withVersion(
                  Fact.STATUS_REPLACED, statementId, ReferralState.SEEN.getCode()));
    }
  }

  /** Adds what the address with {@code statedAtIndex} has stated about its copy of the referral. */
  public void mergeStatus(long referralId, int statedAtIndex, Facts facts) {
    log.getStatuses()
        .mergeStatements(
            requireRecord(referralId), StatusFacts.encodeRelayed(facts, statedAtIndex));
  }

  Facts readFacts(long messageId) {
    StoredRecord stored = log.getRecords().findNote(messageId);
    return stored == null ? Facts.NONE : stored.record.facts();
  }

  void mergeFact(long messageId, Fact fact, long subject, long version) {
    mergeFacts(messageId, Facts.NONE.withVersion(fact, subject, version));
  }

  void mergeFacts(long messageId, Facts facts) {
    log.getEditor().mergeFacts(requireRecord(messageId), facts);
  }

  private StoredRecord requireRecord(long messageId) {
    return Objects.requireNonNull(log.getRecords().findNote(messageId));
  }
}
