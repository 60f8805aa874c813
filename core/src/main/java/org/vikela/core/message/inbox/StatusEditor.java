package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Turns statements about received notes into facts, and reports those that this device makes. */
public final class StatusEditor {
  /** The limit on the outcomes of one note, corrected ones included. */
  private static final int MAX_OUTCOME_COUNT = 32;

  private static final int MAX_KEY_LENGTH = 255;

  private final Kernel kernel;
  private final Membership membership;
  private final InboxLog log;
  private BiConsumer<InboxRecord, Facts> statementListener = (record, facts) -> {};

  StatusEditor(Kernel kernel, Membership membership, InboxLog log) {
    this.kernel = kernel;
    this.membership = membership;
    this.log = log;
  }

  /**
   * Passes each record whose sender should get its status to {@code listener}, with the facts that
   * were just merged.
   */
  public void setStatementListener(BiConsumer<InboxRecord, Facts> listener) {
    statementListener = listener;
  }

  /** Returns the note or tombstone with {@code messageId}. */
  public @Nullable InboxRecord findRecord(long messageId) {
    StoredRecord stored = log.getRecords().findNote(messageId);
    return stored == null ? null : stored.record;
  }

  /**
   * Returns the ids of up to {@code limit} listed notes of {@code sender} that have an outcome, or
   * are urgent and have any status, latest first.
   */
  public List<Long> listIdsToRestate(int sender, int limit) {
    List<Long> ids = new ArrayList<>();
    for (long index = log.getEntryCount(); index > 0 && ids.size() < limit; index--) {
      int summary = log.getSummaries().getSummary(index);
      StoredRecord stored =
          (summary & InboxSummaries.LISTED) != 0 && InboxSummaries.getSender(summary) == sender
              ? log.getRecords().findAt(index)
              : null;
      if (stored != null
          && stored.record.isNote()
          && StatusFacts.resolveStatus(stored.record.facts()).statements().stream()
              .anyMatch(
                  statement ->
                      statement.state().isOutcome() || stored.record.requireNote().urgent())) {
        ids.add(stored.record.messageId());
      }
    }
    return ids;
  }

  /** See {@code ReceivedNotes.setStatus}. */
  public InboxEntry setStatus(long index, StatusRequest request) {
    validateRequest(request);
    InboxEntry entry = log.getView().getEntry(index);
    InboxEntry.Message message = entry.message();
    if (message == null) {
      throw createConflict("", "inbox entry " + index + " is no readable note");
    }
    long id = chooseId(message.messageId(), request);
    NoteStatus status = entry.status().omitRelayed();
    NoteStatus.Statement repeated = findRepeated(status, id, request);
    if (repeated == null) {
      requireNamedCorrections(status, request);
    }
    Facts facts = repeated == null ? encodeStatement(id, request) : Facts.NONE;
    if (request.state().isOutcome() && !status.hasReached(ReferralState.SEEN)) {
      // The note stays seen whatever becomes of its outcomes.
      facts =
          facts.mergeWith(
              encodeStatement(ReferralState.SEEN.getCode(), new StatusRequest(ReferralState.SEEN)));
    }
    for (long replacedId : request.replacedIds()) {
      facts =
          facts.withVersion(
              Fact.STATUS_REPLACED, replacedId, repeated == null ? id : repeated.id());
    }
    StoredRecord stored = log.getRecords().requireAt(index);
    Facts previous = stored.record.facts();
    log.getEditor().mergeFacts(stored, facts);
    if (!stored.record.facts().equals(previous)
        || (repeated != null && repeated.state().isOutcome() && !repeated.delivered())) {
      statementListener.accept(stored.record, facts);
    }
    return request.state() == ReferralState.HANDLED
        ? log.getView().getEntry(index)
        : log.getEditor().markEntry(index, new InboxMarks.Update(true, null, null, null));
  }

  /** States that the sender of the note with {@code messageId} has these statements. */
  public void recordDelivery(long messageId, List<Long> statementIds) {
    updateStatements(messageId, statementIds, Fact.STATUS_DELIVERED, version -> 1);
  }

  /** States that these statements about the note with {@code messageId} are sent once more. */
  public void recordRepeat(long messageId, List<Long> statementIds) {
    updateStatements(messageId, statementIds, Fact.STATUS_REPEATED, version -> version + 1);
  }

  /** Skips a statement that {@link #addImpliedStatement} has reported, and is not yet saved. */
  private void updateStatements(
      long messageId, List<Long> statementIds, Fact fact, LongUnaryOperator update) {
    StoredRecord stored = statementIds.isEmpty() ? null : log.getRecords().findNote(messageId);
    if (stored == null) {
      return;
    }
    Facts facts = stored.record.facts();
    for (long id : statementIds) {
      if (facts.getVersion(Fact.STATUS, id) > 0) {
        facts = facts.withVersion(fact, id, update.applyAsLong(facts.getVersion(fact, id)));
      }
    }
    if (!facts.equals(stored.record.facts())) {
      log.getEditor().mergeFacts(stored, facts);
    }
  }

  /**
   * Returns {@code record} with the statement {@code HANDLED} if it is an urgent note that was
   * marked or deleted, and has no statement. A member on release 0.5.0 shares only the marks.
   */
  InboxRecord addImpliedStatement(InboxRecord record) {
    Facts facts = record.facts();
    NoteMetadata note = record.note();
    if (note == null
        || !note.urgent()
        || note.retractedId() != null
        || !(facts.isSet(Fact.HANDLED) || facts.isSet(Fact.DELETED))
        || !facts.listSubjects(Fact.STATUS).isEmpty()
        || !SenderNames.isEntryStated(facts)) {
      return record;
    }
    StatusRequest request = new StatusRequest(ReferralState.HANDLED);
    InboxRecord stated =
        record.withFacts(
            facts.mergeWith(encodeStatement(chooseId(note.messageId(), request), request)));
    statementListener.accept(stated, Facts.NONE);
    return stated;
  }

  /** Returns the statements that the note {@code onwardId} implies. */
  Facts encodeSentOnward(long onwardId, int destinationIndex, int authorIndex) {
    long id = StatusFacts.deriveId(onwardId, destinationIndex);
    long wallMillis = kernel.getClock().getReading().wallMillis();
    Facts sent =
        StatusFacts.encodeStatement(
            id, new StatusRequest(ReferralState.SENT_ONWARD), authorIndex, wallMillis);
    return StatusFacts.addSentTo(sent, id, destinationIndex)
        .mergeWith(
            StatusFacts.encodeStatement(
                ReferralState.SEEN.getCode(),
                new StatusRequest(ReferralState.SEEN),
                authorIndex,
                wallMillis));
  }

  /**
   * Merges {@code facts}, and reports the record if they are news. An erased record stores no
   * instructions, so those of {@code facts} are reported with it.
   */
  void mergeStatements(StoredRecord stored, Facts facts) {
    Facts previous = stored.record.facts();
    log.getEditor().mergeFacts(stored, facts);
    if (!stored.record.facts().equals(previous)) {
      statementListener.accept(stored.record, facts);
    }
  }

  private Facts encodeStatement(long id, StatusRequest request) {
    return StatusFacts.encodeStatement(
        id, request, membership.getSelf().index(), kernel.getClock().getReading().wallMillis());
  }

  /** A state that is no outcome has one id on every member, so that its statements merge. */
  private long chooseId(long messageId, StatusRequest request) {
    if (!request.state().isOutcome()) {
      return request.state().getCode();
    }
    String key = request.idempotencyKey();
    byte[] bytes =
        key == null
            ? kernel.getEntropy().nextBytes(Long.BYTES)
            : Hashes.computeSha256(
                new ByteWriter()
                    .writeLong(messageId)
                    .writeVarint(membership.getSelf().index())
                    .writeString(key)
                    .toByteArray());
    return new ByteReader(bytes).readLong() >>> 2 | 1L << 61;
  }

  /** Returns the statement that has the request's id, or is valid and has its content. */
  private static NoteStatus.@Nullable Statement findRepeated(
      NoteStatus status, long id, StatusRequest request) {
    for (NoteStatus.Statement statement : status.statements()) {
      boolean valid = statement.replacedById() == null;
      boolean equal =
          statement.state() == request.state()
              && !request.replacedIds().contains(statement.id())
              && Objects.equals(statement.followUpDay(), request.followUpDay())
              && (!valid || statement.instructions().equals(request.instructions()));
      if (statement.id() == id && !equal) {
        throw createConflict(
            "idempotency_conflict", "Idempotency-Key was used for another status of this note");
      } else if (statement.id() == id || (valid && equal)) {
        requireOutcomeIds(status, request);
        return statement;
      }
    }
    return null;
  }

  private static void requireOutcomeIds(NoteStatus status, StatusRequest request) {
    for (long id : request.replacedIds()) {
      if (status.statements().stream()
          .noneMatch(statement -> statement.id() == id && statement.state().isOutcome())) {
        throw createInvalid("replaces " + MessageIds.format(id) + " is no outcome of this note");
      }
    }
  }

  /** An outcome that another one subsumes would have no effect, so it must correct that one. */
  private static void requireNamedCorrections(NoteStatus status, StatusRequest request) {
    requireOutcomeIds(status, request);
    if (!request.state().isOutcome()) {
      return;
    }
    for (NoteStatus.Statement statement : status.listValid()) {
      if (statement.state().compareTo(request.state()) >= 0
          && !request.replacedIds().contains(statement.id())) {
        throw createConflict(
            "status_conflict",
            "the note is already "
                + statement.state().name().toLowerCase(Locale.ROOT)
                + "; to correct that, pass "
                + MessageIds.format(statement.id())
                + " in replaces");
      }
    }
    if (status.statements().stream().filter(other -> other.state().isOutcome()).count()
        >= MAX_OUTCOME_COUNT) {
      throw createConflict(
          "", "the note has reached its limit of " + MAX_OUTCOME_COUNT + " outcomes");
    }
  }

  private static void validateRequest(StatusRequest request) {
    Long day = request.followUpDay();
    String key = request.idempotencyKey();
    if (request.instructions().length() > StatusRequest.MAX_INSTRUCTIONS_LENGTH) {
      throw createInvalid(
          "instructions has "
              + request.instructions().length()
              + " characters, over the limit of "
              + StatusRequest.MAX_INSTRUCTIONS_LENGTH);
    } else if (day != null
        && (day < StatusFacts.FIRST_FOLLOW_UP_DAY || day > StatusFacts.LAST_FOLLOW_UP_DAY)) {
      throw createInvalid("follow_up_date must be in the years 2000 to 2199");
    } else if (!request.state().isOutcome() && (day != null || !request.instructions().isEmpty())) {
      throw createInvalid("instructions and follow_up_date need a state after seen");
    } else if (request.state() == ReferralState.HANDLED && !request.replacedIds().isEmpty()) {
      throw createInvalid("replaces needs the state seen or a later one");
    } else if (key != null && (key.isEmpty() || key.length() > MAX_KEY_LENGTH)) {
      throw createInvalid(
          "Idempotency-Key must have 1 to " + MAX_KEY_LENGTH + " characters, got " + key.length());
    }
  }

  private static RequestRejectedException createInvalid(String message) {
    return new RequestRejectedException(RequestRejectedException.Reason.INVALID, message);
  }

  private static RequestRejectedException createConflict(String code, String message) {
    return new RequestRejectedException(RequestRejectedException.Reason.CONFLICT, code, message);
  }
}
