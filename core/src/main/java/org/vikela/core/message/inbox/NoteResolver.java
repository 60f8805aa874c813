package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;

/**
 * Computes every status of a note, as a pure function of the records and of which handsets may be
 * revoked. It reads no clock, no payload and not whether a record is erased, so members with equal
 * facts agree, and a deletion changes no status (journal/inbox-facts.md).
 *
 * @param suspectTest tests whether the handset that wrote a stream may be revoked
 */
record NoteResolver(Records records, Predicate<StreamId> suspectTest, OwnIndexes ownIndexes) {
  /** How a note refers to a subject: to another note's id, or to the digest of a request. */
  enum Link {
    RETRACTS,
    CORRECTS,
    SHARES_REQUEST
  }

  /** The notes and tombstones of an inbox. A note refers only to those of its own sender. */
  interface Records {
    @Nullable InboxRecord findRecord(int sender, long messageId);

    /** Returns the ids of the notes with {@code link} to {@code subject}, in order of arrival. */
    List<Long> listLinks(Link link, int sender, long subject);
  }

  /** Whether a note counts as its sender's, in ascending order of strength. */
  enum Verdict {
    REJECTED,
    DISPUTED,
    APPLIED
  }

  record Retraction(long messageId, Verdict verdict) {}

  /**
   * The status of a note. See {@link InboxEntry.Message}.
   *
   * @param retraction the strongest retraction of the note
   */
  record Status(
      boolean quarantined,
      Verdict ownVerdict,
      @Nullable Retraction retraction,
      @Nullable Long correctionId,
      @Nullable Long disputedCorrectionId,
      @Nullable Long missingCorrectionId,
      @Nullable Long repeatedId,
      List<Long> repeatIds) {
    @Nullable Long findRetractionId(Verdict verdict) {
      return retraction != null && retraction.verdict == verdict ? retraction.messageId : null;
    }
  }

  private static final Comparator<InboxRecord> SEND_ORDER =
      Comparator.<InboxRecord, SendOrder>comparing(
              note -> SendOrder.of(note.stream(), note.sequence()))
          .thenComparingLong(InboxRecord::messageId);

  /** A valid reply outranks a concurrent change of the mark. */
  static boolean isAnswered(Facts facts) {
    return facts.isSet(Fact.ANSWERED)
        || facts.listSubjects(Fact.ANSWERED_BY).stream()
            .anyMatch(replyId -> facts.getVersion(Fact.ANSWERED_BY, replyId) == 1);
  }

  Status resolveNote(InboxRecord note) {
    List<InboxRecord> group = listRequestGroup(note);
    List<InboxRecord> corrections = listCorrections(note);
    return new Status(
        isQuarantined(note),
        judgeNote(note),
        findRetraction(note),
        corrections.stream()
            .filter(correction -> judgeContent(correction) == Verdict.APPLIED)
            .map(InboxRecord::messageId)
            .findFirst()
            .orElse(null),
        findDisputedId(corrections),
        corrections.isEmpty() ? findMissingCorrectionId(note) : null,
        findOriginalId(note, group),
        group.stream()
            .filter(other -> Objects.equals(findOriginalId(other, group), note.messageId()))
            .map(InboxRecord::messageId)
            .collect(Collectors.toList()));
  }

  boolean isSuspect(StreamId stream) {
    return suspectTest.test(stream);
  }

  boolean isQuarantined(InboxRecord note) {
    return judgeNote(note) != Verdict.APPLIED || !note.facts().isSet(Fact.RECEIVED);
  }

  /** Returns whether {@code note}, or a retraction or correction of it, waits for a person. */
  boolean isUndecided(InboxRecord note) {
    Retraction retraction = findRetraction(note);
    return (isQuarantined(note) && judgeNote(note) != Verdict.REJECTED)
        || (retraction != null && retraction.verdict == Verdict.DISPUTED)
        || findDisputedId(listCorrections(note)) != null;
  }

  /** Reading a retraction proves nothing about it, as it hides a note without being read. */
  Verdict judgeNote(InboxRecord note) {
    long decision = getDecision(note);
    return decision == 0 && note.findRetractedId() == null && note.facts().isSet(Fact.HANDLED)
        ? Verdict.APPLIED
        : judgeDecision(decision, note.stream());
  }

  /**
   * As {@link #judgeNote}, but a note that only a restored store had is disputed too, since the
   * lost disk may have had its retraction. A retraction cannot be retracted.
   */
  Verdict judgeContent(InboxRecord note) {
    Verdict verdict = judgeNote(note);
    return verdict == Verdict.APPLIED && isQuarantined(note) && note.findRetractedId() == null
        ? Verdict.DISPUTED
        : verdict;
  }

  /** Returns the version of the last decision about {@code note}, or 0. */
  long getDecision(InboxRecord note) {
    Long retractedId = note.findRetractedId();
    return retractedId == null
        ? note.facts().getVersion(Fact.DECIDED)
        : getDecision(note.stream().sender(), retractedId, note.messageId());
  }

  @Nullable Retraction findRetraction(InboxRecord note) {
    return listRetractions(note).stream()
        .max(Comparator.comparing(Retraction::verdict))
        .orElse(null);
  }

  /** The facts of {@code note} name its retractions, whether or not this device has those. */
  List<Retraction> listRetractions(InboxRecord note) {
    int sender = note.stream().sender();
    List<Retraction> retractions = new ArrayList<>();
    for (long id : note.facts().listSubjects(Fact.RETRACTED_BY)) {
      StreamId stream = new StreamId(sender, note.facts().getVersion(Fact.RETRACTED_BY, id), 0, 0);
      retractions.add(
          new Retraction(id, judgeDecision(getDecision(sender, note.messageId(), id), stream)));
    }
    return retractions;
  }

  /** Returns the version of the last decision about a retraction, which either record may hold. */
  long getDecision(int sender, long retractedId, long retractionId) {
    InboxRecord retracted = records.findRecord(sender, retractedId);
    InboxRecord retraction = records.findRecord(sender, retractionId);
    return Math.max(
        retracted == null ? 0 : retracted.facts().getVersion(Fact.DECIDED, retractionId),
        retraction == null ? 0 : retraction.facts().getVersion(Fact.DECIDED));
  }

  /** Returns the ids of the notes whose status may depend directly on {@code note}. */
  List<Long> listDependentIds(InboxRecord note) {
    NoteMetadata metadata = note.requireNote();
    List<Long> ids = new ArrayList<>(note.listCorrectedIds());
    ids.addAll(note.facts().listSubjects(Fact.RETRACTED_BY));
    if (metadata.retractedId() != null) {
      ids.add(metadata.retractedId());
    }
    ids.addAll(listRequestIds(note));
    return ids;
  }

  private Verdict judgeDecision(long decision, StreamId stream) {
    if (decision == 0) {
      return isSuspect(stream) ? Verdict.DISPUTED : Verdict.APPLIED;
    }
    return decision % 2 == 1 ? Verdict.APPLIED : Verdict.REJECTED;
  }

  private List<Long> listRequestIds(InboxRecord note) {
    Long digest = note.requireNote().requestDigest();
    return digest == null
        ? List.of()
        : records.listLinks(Link.SHARES_REQUEST, note.stream().sender(), digest);
  }

  /**
   * Returns the notes of one request, if it has several. Those for facilities come first, in an
   * order that all members share, and the others follow in order of arrival.
   */
  private List<InboxRecord> listRequestGroup(InboxRecord note) {
    List<Long> ids = listRequestIds(note);
    List<InboxRecord> group = findRecords(note, ids.size() < 2 ? List.of() : ids);
    group.sort(
        (first, second) ->
            isPersonal(first) || isPersonal(second)
                ? Boolean.compare(isPersonal(first), isPersonal(second))
                : SEND_ORDER.compare(first, second));
    return group;
  }

  private @Nullable Long findOriginalId(InboxRecord note, List<InboxRecord> group) {
    for (InboxRecord earlier : group) {
      if (earlier.messageId() == note.messageId()) {
        break;
      } else if (mayStandFor(earlier, note)) {
        return earlier.messageId();
      }
    }
    return null;
  }

  /**
   * Returns whether a reader who has {@code original} does not need {@code repeat}. Each facility
   * needs its own note, and a retraction covers only the notes with its destination.
   */
  private boolean mayStandFor(InboxRecord original, InboxRecord repeat) {
    return (!isQuarantined(original) || isQuarantined(repeat))
        && (original.stream().destination() == repeat.stream().destination()
            || (isPersonal(repeat)
                && listRetractions(original).isEmpty()
                && listRetractions(repeat).isEmpty()));
  }

  private boolean isPersonal(InboxRecord note) {
    return ownIndexes.contains(note.stream().destination());
  }

  /** Returns the corrections of {@code note} that are not rejected, the latest first. */
  private List<InboxRecord> listCorrections(InboxRecord note) {
    List<Long> ids = note.facts().listSubjects(Fact.CORRECTED_BY);
    ids.addAll(records.listLinks(Link.CORRECTS, note.stream().sender(), note.messageId()));
    List<InboxRecord> corrections = findRecords(note, ids);
    corrections.removeIf(correction -> judgeNote(correction) == Verdict.REJECTED);
    corrections.sort(SEND_ORDER.reversed());
    return corrections;
  }

  private @Nullable Long findMissingCorrectionId(InboxRecord note) {
    return note.facts().listSubjects(Fact.CORRECTED_BY).stream()
        .filter(id -> records.findRecord(note.stream().sender(), id) == null)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Long findDisputedId(List<InboxRecord> corrections) {
    return !corrections.isEmpty() && judgeContent(corrections.get(0)) == Verdict.DISPUTED
        ? corrections.get(0).messageId()
        : null;
  }

  private List<InboxRecord> findRecords(InboxRecord note, List<Long> messageIds) {
    return messageIds.stream()
        .map(id -> records.findRecord(note.stream().sender(), id))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
