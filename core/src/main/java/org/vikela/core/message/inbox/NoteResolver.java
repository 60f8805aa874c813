package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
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
 * @param suspectTest tests whether the handset that wrote a stream, and a note with those facts,
 *     may be revoked
 * @param addressResolver maps the indexes that one destination has had to one index
 */
record NoteResolver(
    Records records,
    BiPredicate<StreamId, Facts> suspectTest,
    OwnIndexes ownIndexes,
    IntUnaryOperator addressResolver) {
  /**
   * How a note refers to a subject: to another note's id, or to the digest of a request or ODK
   * instance id.
   */
  enum Link {
    RETRACTS,
    CORRECTS,
    SHARES_REQUEST,
    SHARES_INSTANCE,
    DEPRECATES
  }

  /** The notes and tombstones of an inbox. Only {@link OriginLinks} joins those of two senders. */
  interface Records {
    @Nullable InboxRecord findRecord(int sender, long messageId);

    @Nullable InboxRecord findRecord(long messageId);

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
      Versions versions,
      @Nullable Long repeatedId,
      List<Long> repeatIds) {
    @Nullable Long correctionId() {
      return versions.correctionId;
    }

    @Nullable Long disputedCorrectionId() {
      return versions.disputedId;
    }

    @Nullable Long missingCorrectionId() {
      return versions.missingId;
    }

    @Nullable Long findRetractionId(Verdict verdict) {
      return retraction != null && retraction.verdict == verdict ? retraction.messageId : null;
    }
  }

  /**
   * A note's relations to the other versions of its referral.
   *
   * @param namedIds the notes that it states that it replaces, its direct original first
   * @param replacedIds see {@link InboxEntry#replacedIds}
   */
  record Versions(
      @Nullable Long correctionId,
      @Nullable Long disputedId,
      @Nullable Long missingId,
      List<Long> namedIds,
      List<Long> replacedIds) {}

  static final Comparator<InboxRecord> SEND_ORDER =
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
    return new Status(
        isQuarantined(note),
        judgeNote(note),
        findRetraction(note),
        resolveVersions(note),
        findOriginalId(note, group),
        group.stream()
            .filter(other -> Objects.equals(findOriginalId(other, group), note.messageId()))
            .map(InboxRecord::messageId)
            .collect(Collectors.toList()));
  }

  boolean isSuspect(StreamId stream, Facts facts) {
    return suspectTest.test(stream, facts);
  }

  boolean isQuarantined(InboxRecord note) {
    return judgeNote(note) != Verdict.APPLIED || !note.facts().isSet(Fact.RECEIVED);
  }

  /** Returns whether {@code note}, or a retraction or correction of it, waits for a person. */
  boolean isUndecided(InboxRecord note) {
    Retraction retraction = findRetraction(note);
    return (isQuarantined(note) && judgeNote(note) != Verdict.REJECTED)
        || (retraction != null && retraction.verdict == Verdict.DISPUTED)
        || resolveVersions(note).disputedId != null;
  }

  /** Reading a retraction proves nothing about it, as it hides a note without being read. */
  Verdict judgeNote(InboxRecord note) {
    long decision = getDecision(note);
    return decision == 0 && note.findRetractedId() == null && note.facts().isSet(Fact.HANDLED)
        ? Verdict.APPLIED
        : judgeDecision(decision, note.stream(), note.facts());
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

  /** Of equally strong retractions, one that this inbox has can give its reason. */
  @Nullable Retraction findRetraction(InboxRecord note) {
    int sender = note.stream().sender();
    return listRetractions(note).stream()
        .max(
            Comparator.comparing(Retraction::verdict)
                .thenComparing(
                    retraction -> records.findRecord(sender, retraction.messageId) != null))
        .orElse(null);
  }

  /** The facts of {@code note} name its retractions, whether or not this device has those. */
  List<Retraction> listRetractions(InboxRecord note) {
    int sender = note.stream().sender();
    List<Retraction> retractions = new ArrayList<>();
    for (long id : note.facts().listSubjects(Fact.RETRACTED_BY)) {
      StreamId stream = new StreamId(sender, note.facts().getVersion(Fact.RETRACTED_BY, id), 0, 0);
      retractions.add(
          new Retraction(
              id, judgeDecision(getDecision(sender, note.messageId(), id), stream, note.facts())));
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

  /**
   * Returns the ids of the notes whose status may depend directly on {@code note}.
   *
   * @param expandedIds see {@link VersionGraph#listAdjacentIds}
   */
  List<Long> listDependentIds(InboxRecord note, Set<Long> expandedIds) {
    List<Long> ids = VersionGraph.listAdjacentIds(records, note, expandedIds);
    ids.addAll(note.facts().listSubjects(Fact.RETRACTED_BY));
    ids.addAll(OriginLinks.listLinkedIds(note));
    Long retractedId = note.findRetractedId();
    if (retractedId != null) {
      ids.add(retractedId);
    }
    return ids;
  }

  /**
   * Returns whether {@code other} can be a version of {@code note}. A facility's note has only the
   * versions that all its members get.
   */
  boolean isInScope(InboxRecord note, InboxRecord other) {
    int destination = note.stream().destination();
    int otherDestination = other.stream().destination();
    return other.messageId() != note.messageId()
        && (destination == otherDestination
            || isPersonal(note)
            || addressResolver.applyAsInt(destination)
                == addressResolver.applyAsInt(otherDestination));
  }

  /** The order in which one member has sent two onward notes says nothing about their versions. */
  private boolean isInGraph(InboxRecord note, InboxRecord other) {
    return isInScope(note, other) && !(OriginLinks.isOnward(note) && OriginLinks.isOnward(other));
  }

  private Verdict judgeDecision(long decision, StreamId stream, Facts facts) {
    if (decision == 0) {
      return isSuspect(stream, facts) ? Verdict.DISPUTED : Verdict.APPLIED;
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
    if (OriginLinks.isOnward(note)) {
      return new OriginLinks(this).listCopies(note);
    }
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
        && !new OriginLinks(this).isOnlyOriginalWithdrawn(original, repeat)
        && (original.stream().destination() == repeat.stream().destination()
            || (isPersonal(repeat)
                && listRetractions(original).isEmpty()
                && listRetractions(repeat).isEmpty()));
  }

  private boolean isPersonal(InboxRecord note) {
    return ownIndexes.contains(note.stream().destination());
  }

  /** Only applied notes connect versions, so a stolen handset cannot join two referrals. */
  private Versions resolveVersions(InboxRecord note) {
    VersionGraph possible =
        new VersionGraph(
            records, note, other -> isInGraph(note, other) && judgeNote(other) != Verdict.REJECTED);
    VersionGraph applied =
        possible.allOthersMatch(this::isApplied)
            ? possible
            : new VersionGraph(records, note, other -> isInGraph(note, other) && isApplied(other));
    Long correctionId =
        applied.listLaterNotes().isEmpty() ? null : applied.listLaterNotes().get(0).messageId();
    Long disputedId =
        possible.listLaterNotes().stream()
            .filter(later -> !isApplied(later) || Objects.equals(correctionId, later.messageId()))
            .findFirst()
            .filter(later -> !isApplied(later))
            .map(InboxRecord::messageId)
            .orElse(null);
    List<Long> namedIds = note.listCorrectedIds();
    if (namedIds.isEmpty() && note.requireNote().formIds().deprecatedDigest() != null) {
      namedIds = listIds(possible.listEarlierNotes());
    }
    Versions versions =
        new Versions(
            correctionId,
            disputedId,
            correctionId == null && disputedId == null ? findMissingCorrectionId(applied) : null,
            namedIds,
            isApplied(note) ? listReplacedIds(note, applied, namedIds) : List.of());
    return new OriginLinks(this).addVersions(note, versions);
  }

  /** Returns {@code note} and the applied notes with its version, the first one sent first. */
  List<InboxRecord> listCopies(InboxRecord note) {
    return OriginLinks.isOnward(note)
        ? new OriginLinks(this).listCopies(note)
        : new VersionGraph(records, note, other -> isInGraph(note, other) && isApplied(other))
            .listCopies();
  }

  private List<Long> listReplacedIds(InboxRecord note, VersionGraph applied, List<Long> namedIds) {
    Set<Long> ids = new LinkedHashSet<>(listIds(applied.listEarlierNotes()));
    for (long id : namedIds) {
      if (!ids.contains(id)) {
        InboxRecord named = records.findRecord(note.stream().sender(), id);
        if (named == null || (isInScope(named, note) && !isApplied(named))) {
          ids.add(id);
        }
      }
    }
    return new ArrayList<>(ids);
  }

  private @Nullable Long findMissingCorrectionId(VersionGraph graph) {
    for (InboxRecord copy : graph.listCopies()) {
      for (long id : copy.facts().listSubjects(Fact.CORRECTED_BY)) {
        if (records.findRecord(copy.stream().sender(), id) == null) {
          return id;
        }
      }
    }
    return null;
  }

  boolean isApplied(InboxRecord note) {
    return judgeContent(note) == Verdict.APPLIED;
  }

  private static List<Long> listIds(List<InboxRecord> notes) {
    return notes.stream().map(InboxRecord::messageId).collect(Collectors.toList());
  }

  private List<InboxRecord> findRecords(InboxRecord note, List<Long> messageIds) {
    return messageIds.stream()
        .map(id -> records.findRecord(note.stream().sender(), id))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
