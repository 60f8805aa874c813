package org.vikela.core.message.inbox;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.NoteResolver.Verdict;
import org.vikela.core.message.inbox.StoredRecord.Withholding;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;

/** Builds the entries that an app sees from a record, its payload and its resolved status. */
public final class InboxView {
  /** The sender's wall clock is reported if it is this close to the time that the age implies. */
  private static final long WALL_TOLERANCE_MILLIS = 10 * Micros.MINUTE / Micros.MILLISECOND;

  private final long incarnation;
  private final Membership membership;
  private final SenderStandings standings;
  private final RecordTable records;
  private final NotePayloads payloads;
  private final NoteResolver resolver;

  InboxView(
      long incarnation,
      Membership membership,
      SenderStandings standings,
      RecordTable records,
      NotePayloads payloads,
      NoteResolver resolver) {
    this.incarnation = incarnation;
    this.membership = membership;
    this.standings = standings;
    this.records = records;
    this.payloads = payloads;
    this.resolver = resolver;
  }

  /** Returns whether position {@code index} stays a gap, because a repair has appended another. */
  static boolean isRepairedLater(StoredRecord stored, long index) {
    return stored.record.isNote() && findPastWithholding(stored, index) == Withholding.DAMAGED;
  }

  /** Returns the shared marks with those that this device set on the gap of a damaged note. */
  static InboxMarks getMarks(StoredRecord stored, OwnIndexes ownIndexes) {
    Facts facts = stored.record.facts();
    return new InboxMarks(
        facts.isSet(Fact.READ) || stored.gapMarks.isSet(Fact.READ),
        NoteResolver.isAnswered(facts) || stored.gapMarks.isSet(Fact.ANSWERED),
        facts.isSet(Fact.FORWARDED),
        findReason(stored.record, Fact.SET_ASIDE),
        findReason(stored.record, Fact.FAILING),
        facts.isSet(Fact.POSSIBLY_FORWARDED),
        Forwarders.isForwardedBy(facts, ownIndexes));
  }

  private static @Nullable String findReason(InboxRecord record, Fact mark) {
    return record.facts().isSet(mark) && !record.erased() ? record.facts().getDetail(mark) : null;
  }

  public InboxEntry getEntry(long index) {
    return createEntry(records.requireAt(index), index);
  }

  /** See {@link InboxRecord#getErasedInstanceId}. */
  public String getErasedInstanceId(long index) {
    return records.requireAt(index).record.getErasedInstanceId();
  }

  InboxEntry createLatestEntry(StoredRecord stored) {
    return createEntry(stored, stored.getLatest().index());
  }

  InboxEntry createEntry(StoredRecord stored, long index) {
    InboxRecord record = stored.record;
    StreamId stream = record.stream();
    NoteMetadata note = record.note();
    NoteResolver.Status status = note == null ? null : resolver.resolveNote(record);
    InboxEntry.Message message =
        status == null || isRepairedLater(stored, index)
            ? null
            : readMessage(stored, status, index);
    Withholding withholding = findPastWithholding(stored, index);
    boolean quarantined = (status != null && status.quarantined()) || withholding.isQuarantine();
    int offset = stored.findOffset(index);
    StoredRecord.Position position = stored.positions.get(offset);
    boolean superseded = index != stored.getLatest().index();
    List<Long> namedIds = status == null ? List.of() : status.versions().namedIds();
    return new InboxEntry(
        index,
        getKind(record, message != null, quarantined),
        SenderNames.describeSender(membership, record),
        standings.getStanding(stream, record.facts()),
        Correspondents.describeMember(membership, stream.destination()),
        stream.senderIncarnation(),
        record.source().epoch(),
        record.sequence(),
        record.lastSequence(),
        position.incarnation(),
        position.epoch(),
        stored.outOfOrder || position.incarnation() != incarnation,
        stored.outOfOrder,
        stored.wallMillis,
        offset == 0 ? 0 : stored.positions.get(offset - 1).index(),
        superseded ? stored.positions.get(offset + 1).index() : stored.replacementIndex,
        superseded,
        message != null && withholding == Withholding.QUARANTINED_LATER,
        record.erased(),
        getMarks(stored, membership.getOwnIndexes()),
        StatusFacts.resolveStatus(record.facts()),
        note == null ? null : note.messageId(),
        message,
        record.erased() && status != null && status.ownVerdict() == Verdict.APPLIED
            ? record.findRetractedId()
            : null,
        namedIds.isEmpty() ? null : namedIds.get(0),
        status == null ? List.of() : status.versions().replacedIds(),
        status == null ? null : status.repeatedId(),
        status == null ? null : findDispute(record, status.retraction()),
        record.isTombstone()
            && !namedIds.isEmpty()
            && resolver.judgeContent(record) == Verdict.DISPUTED);
  }

  private InboxEntry.@Nullable Dispute findDispute(
      InboxRecord note, NoteResolver.@Nullable Retraction retraction) {
    if (retraction == null) {
      return null;
    }
    long decision =
        resolver.getDecision(note.stream().sender(), note.messageId(), retraction.messageId());
    return decision == 0 && retraction.verdict() == Verdict.APPLIED
        ? null
        : new InboxEntry.Dispute(retraction.messageId(), decision);
  }

  private static Withholding findPastWithholding(StoredRecord stored, long index) {
    return index == stored.getLatest().index()
        ? Withholding.NONE
        : stored.positions.get(stored.findOffset(index)).withholding();
  }

  private static InboxEntry.Kind getKind(InboxRecord record, boolean intact, boolean quarantined) {
    if (record.note() == null) {
      return record.isElsewhere() ? InboxEntry.Kind.ELSEWHERE : InboxEntry.Kind.GAP;
    } else if (!intact) {
      return record.erased() ? InboxEntry.Kind.DELETED : InboxEntry.Kind.DAMAGED;
    }
    return quarantined ? InboxEntry.Kind.QUARANTINED : InboxEntry.Kind.MESSAGE;
  }

  private InboxEntry.@Nullable Message readMessage(
      StoredRecord stored, NoteResolver.Status status, long index) {
    NoteMetadata note = stored.record.requireNote();
    NoteEnvelope envelope = payloads.findEnvelope(stored.record);
    NoteContent content = envelope == null ? null : envelope.content();
    if (envelope == null || content == null) {
      return null;
    }
    long receivedMillis = stored.wallMillis;
    long statedMillis = envelope.sentWallMillis();
    Age delay =
        statedMillis == NoteEnvelope.UNKNOWN_TIME
            ? note.delay()
            : note.delay().raiseEstimate(statedMillis, receivedMillis);
    long impliedMillis = receivedMillis - delay.estimateMicros() / Micros.MILLISECOND;
    boolean clocksAgree =
        statedMillis <= receivedMillis
            && Math.abs(statedMillis - impliedMillis) <= WALL_TOLERANCE_MILLIS;
    return new InboxEntry.Message(
        note.messageId(),
        note.urgent() ? Priority.URGENT : Priority.ROUTINE,
        delay,
        clocksAgree ? statedMillis : impliedMillis,
        statedMillis == NoteEnvelope.UNKNOWN_TIME ? null : statedMillis,
        delay.minimumMicros() > note.ttlSeconds() * Micros.SECOND,
        delay.estimateMicros() > note.ttlSeconds() * Micros.SECOND,
        status.repeatedId(),
        listEarlierIndexes(status.repeatIds(), index),
        status.findRetractionId(Verdict.APPLIED),
        status.findRetractionId(Verdict.DISPUTED),
        status.findRetractionId(Verdict.REJECTED),
        status.correctionId(),
        status.disputedCorrectionId(),
        status.missingCorrectionId(),
        status.ownVerdict() == Verdict.REJECTED,
        retractsForeignNote(stored.record) ? content.toReply() : content);
  }

  /** Returns the first positions of those of {@code messageIds} that precede {@code index}. */
  private List<Long> listEarlierIndexes(List<Long> messageIds, long index) {
    return messageIds.stream()
        .map(id -> Objects.requireNonNull(records.findNote(id)).getFirstIndex())
        .filter(firstIndex -> firstIndex < index)
        .collect(Collectors.toList());
  }

  private boolean retractsForeignNote(InboxRecord record) {
    Long retractedId = record.findRetractedId();
    StoredRecord retracted = retractedId == null ? null : records.findNote(retractedId);
    return retracted != null && retracted.record.stream().sender() != record.stream().sender();
  }
}
