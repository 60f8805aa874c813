package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.inbox.NoteResolver.Verdict;
import org.vikela.core.message.inbox.NoteResolver.Versions;

/**
 * Resolves the links between the onward notes of one referral, which different members may have
 * sent. {@link ReceivedOnwardNotes} states them as facts.
 */
record OriginLinks(NoteResolver resolver) {
  /** Among the copies of one version, one that a person has requested is the original. */
  private static final Comparator<InboxRecord> COPY_ORDER =
      Comparator.<InboxRecord, Boolean>comparing(note -> readVersion(note).round().automatic())
          .thenComparing(NoteResolver.SEND_ORDER);

  private static final Comparator<InboxRecord> LATEST_FIRST =
      Comparator.<InboxRecord>comparingLong(note -> -readVersion(note).round().number())
          .thenComparingInt(note -> -note.facts().listSubjects(Fact.ORIGIN_REPLACES).size())
          .thenComparing(COPY_ORDER);

  static Facts encodeVersion(Onward.Version version) {
    Facts facts =
        Facts.NONE.withVersion(Fact.ORIGIN_VERSION, version.key(), version.round().encode() + 1);
    for (long key : version.earlierKeys()) {
      facts = facts.withVersion(Fact.ORIGIN_FOLLOWS, key, 1);
    }
    return facts;
  }

  /** Returns {@link Onward.Version#NONE} unless {@code note} is an onward note or its tombstone. */
  static Onward.Version readVersion(InboxRecord note) {
    Facts facts = note.facts();
    List<Long> keys = facts.listSubjects(Fact.ORIGIN_VERSION);
    return keys.isEmpty()
        ? Onward.Version.NONE
        : new Onward.Version(
            keys.get(0),
            facts.listSubjects(Fact.ORIGIN_FOLLOWS),
            Onward.Round.decode(facts.getVersion(Fact.ORIGIN_VERSION, keys.get(0)) - 1));
  }

  static boolean isOnward(InboxRecord note) {
    return !note.facts().listSubjects(Fact.ORIGIN_VERSION).isEmpty();
  }

  static boolean isReplacement(Onward.Version successor, Onward.Version predecessor) {
    boolean later = successor.earlierKeys().contains(predecessor.key());
    boolean earlier = predecessor.earlierKeys().contains(successor.key());
    return successor.round().number() == predecessor.round().number()
        ? later && !earlier
        : successor.round().number() > predecessor.round().number()
            && (later || earlier || successor.key() == predecessor.key());
  }

  static List<Long> listLinkedIds(InboxRecord note) {
    List<Long> ids = note.facts().listSubjects(Fact.ORIGIN_REPLACES);
    ids.addAll(note.facts().listSubjects(Fact.ORIGIN_REPLACED_BY));
    ids.addAll(note.facts().listSubjects(Fact.ORIGIN_REPEATS));
    return ids;
  }

  /** Returns {@code note} and the onward notes with its version and round, the original first. */
  List<InboxRecord> listCopies(InboxRecord note) {
    List<InboxRecord> copies = listTargets(note, Fact.ORIGIN_REPEATS);
    copies.add(note);
    copies.sort(COPY_ORDER);
    return copies;
  }

  /** A nurse may retract one of two equal onward notes, and the other then stands alone. */
  boolean isOnlyOriginalWithdrawn(InboxRecord original, InboxRecord repeat) {
    return original.facts().getVersion(Fact.ORIGIN_REPEATS, repeat.messageId()) > 0
        && isWithdrawn(original)
        && !isWithdrawn(repeat);
  }

  /** Adds the links of {@code note} to {@code versions}, which has those within its sender. */
  Versions addVersions(InboxRecord note, Versions versions) {
    if (listLinkedIds(note).isEmpty()) {
      return versions;
    }
    Long correctionId = findSuccessorId(note, Verdict.APPLIED, versions.correctionId());
    Long disputedId =
        findSuccessorId(
            Objects.requireNonNullElse(
                correctionId == null ? null : resolver.records().findRecord(correctionId), note),
            Verdict.DISPUTED,
            versions.disputedId());
    Long missingId =
        note.facts().listSubjects(Fact.ORIGIN_REPLACED_BY).stream()
            .filter(id -> resolver.records().findRecord(id) == null)
            .findFirst()
            .orElse(versions.missingId());
    Set<Long> earlierIds = new LinkedHashSet<>();
    listTargets(note, Fact.ORIGIN_REPLACES).forEach(earlier -> earlierIds.add(earlier.messageId()));
    earlierIds.addAll(note.facts().listSubjects(Fact.ORIGIN_REPLACES));
    List<Long> namedIds =
        versions.namedIds().isEmpty() ? new ArrayList<>(earlierIds) : versions.namedIds();
    earlierIds.addAll(versions.replacedIds());
    return new Versions(
        correctionId,
        disputedId,
        correctionId == null && disputedId == null ? missingId : null,
        namedIds,
        resolver.isApplied(note) ? new ArrayList<>(earlierIds) : List.of());
  }

  private @Nullable Long findSuccessorId(
      InboxRecord note, Verdict verdict, @Nullable Long defaultId) {
    return listTargets(note, Fact.ORIGIN_REPLACED_BY).stream()
        .filter(successor -> resolver.judgeContent(successor) == verdict)
        .map(InboxRecord::messageId)
        .findFirst()
        .orElse(defaultId);
  }

  private boolean isWithdrawn(InboxRecord note) {
    return resolver.listRetractions(note).stream()
            .anyMatch(retraction -> retraction.verdict() == Verdict.APPLIED)
        || note.facts().getVersion(Fact.ORIGIN_WARNING, note.messageId())
            >= Onward.Kind.CORRECTED.getCode();
  }

  /** Returns the records that {@code link} of {@code note} names, the latest version first. */
  private List<InboxRecord> listTargets(InboxRecord note, Fact link) {
    return note.facts().listSubjects(link).stream()
        .map(id -> resolver.records().findRecord(id))
        .filter(Objects::nonNull)
        .sorted(LATEST_FIRST)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
