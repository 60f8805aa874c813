package org.vikela.core.message.inbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.inbox.OnwardFacts.OnwardNote;

/**
 * A snapshot of the versions of one received referral, and of their onward notes. What a
 * destination is still to be sent is a pure function of it (journal/onward-referrals.md).
 */
public final class OnwardVersions {
  private final NoteResolver resolver;
  private final OnwardFacts facts;
  private final InboxRecord latest;

  /** The latest version's note and its repeats. */
  private final Set<Long> latestIds = new LinkedHashSet<>();

  private final Set<Long> earlierIds = new LinkedHashSet<>();

  /** Also has the notes of disputed and rejected corrections. */
  private final List<OnwardNote> allNotes = new ArrayList<>();

  OnwardVersions(NoteResolver resolver, OnwardFacts facts, InboxRecord referral) {
    this.resolver = resolver;
    this.facts = facts;
    latest = findLatest(referral);
    resolver.listCopies(latest).forEach(copy -> latestIds.add(copy.messageId()));
    earlierIds.addAll(resolver.resolveNote(latest).versions().replacedIds());
    earlierIds.add(referral.messageId());
    addReachableIds(earlierIds, List.of(Fact.ORIGIN_REPLACES, Fact.ORIGIN_REPEATS), note -> true);
    earlierIds.removeAll(latestIds);
    Set<Long> ids = new LinkedHashSet<>(latestIds);
    ids.addAll(earlierIds);
    addReachableIds(
        ids,
        List.of(Fact.CORRECTED_BY, Fact.ORIGIN_REPLACED_BY),
        note -> !resolver.isApplied(note));
    ids.forEach(id -> allNotes.addAll(facts.listNotes(id)));
  }

  /** Returns the id of the latest applied version. It may be retracted. */
  public long getLatestId() {
    return latest.messageId();
  }

  public List<OnwardNote> listNotes() {
    return allNotes;
  }

  /** Returns the indexes that the destinations of the notes now have. */
  public Set<Integer> listDestinations() {
    return allNotes.stream()
        .map(this::resolveDestination)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** {@code destination} is a present index, as those of {@link #listDestinations} are. */
  public Series selectSeries(int destination) {
    return new Series(
        allNotes.stream()
            .filter(note -> resolveDestination(note) == destination)
            .collect(Collectors.toList()));
  }

  /** The onward notes that any member has sent to one destination. */
  public final class Series {
    private final List<OnwardNote> notes;
    private final long lastRound;
    private final List<OnwardNote> lastRoundNotes;

    private Series(List<OnwardNote> notes) {
      this.notes = notes;
      lastRound = notes.stream().mapToLong(note -> note.round().number()).max().orElse(0);
      lastRoundNotes =
          notes.stream()
              .filter(note -> note.round().number() == lastRound)
              .collect(Collectors.toList());
    }

    public List<OnwardNote> listNotes() {
      return notes;
    }

    /**
     * Returns whether nurses have taken back every request. A recall also takes back those of the
     * earlier rounds, and that of an automatic note those of its own round.
     */
    public boolean isRecalled() {
      long recalledRound =
          notes.stream()
              .filter(OnwardNote::recalled)
              .mapToLong(note -> note.round().number() - (note.round().automatic() ? 0 : 1))
              .max()
              .orElse(-1);
      return notes.stream().anyMatch(OnwardNote::recalled)
          && notes.stream()
              .allMatch(
                  note ->
                      note.recalled()
                          || note.round().automatic()
                          || note.round().number() <= recalledRound);
    }

    /** Returns whether another note replaces {@code note} at the destination. */
    public boolean isReplaced(OnwardNote note) {
      return lastRoundNotes.stream()
          .anyMatch(
              other ->
                  !other.recalled()
                      && (note.round().number() < lastRound
                          || (isEarlier(note) && isLatest(other))));
    }

    /** Returns the warning that the destination needs about {@code note}. */
    public Onward.@Nullable Kind findWarning(OnwardNote note) {
      Onward.Kind warning = facts.findWarning(note.referralId());
      return !isReplaced(note)
              && (isRecalled() || (isEarlier(note) && findLatestWarning() == Onward.Kind.RETRACTED))
          ? Onward.Kind.RETRACTED
          : warning;
    }

    /** A disputed version is sent once, and again when a person has found it valid. */
    public boolean needsCopy() {
      Onward.Kind warning = findLatestWarning();
      return !isRecalled()
          && (warning == null
              ? !hasValidCopy()
              : warning == Onward.Kind.DISPUTED && hasOnlyEarlierVersions());
    }

    /** Returns a disputed copy of the latest version. Members with equal facts return the same. */
    public @Nullable OnwardNote findDisputedCopy() {
      return lastRoundNotes.stream()
          .filter(note -> isLatest(note) && !note.recalled())
          .filter(note -> note.warningCode() == Onward.Kind.DISPUTED.getCode())
          .min(Comparator.comparingLong(OnwardNote::messageId))
          .orElse(null);
    }

    /** Returns the position of the next copy of the latest version. */
    public Onward.Version createVersion(boolean automatic) {
      boolean sameRound = !isRecalled() && (hasValidCopy() || hasOnlyEarlierVersions());
      long key = computeKey(latest.messageId());
      List<Long> earlierKeys =
          Stream.concat(
                  notes.stream()
                      .filter(OnwardVersions.this::isEarlier)
                      .sorted(Comparator.comparingLong(OnwardNote::warningCode))
                      .map(OnwardNote::referralId),
                  earlierIds.stream())
              .distinct()
              .map(OnwardVersions.this::computeKey)
              .filter(earlierKey -> earlierKey != key)
              .distinct()
              .limit(NoteContent.MAX_CORRECTED_IDS)
              .collect(Collectors.toList());
      return new Onward.Version(
          key, earlierKeys, new Onward.Round(sameRound ? lastRound : lastRound + 1, automatic));
    }

    private boolean hasValidCopy() {
      return lastRoundNotes.stream().anyMatch(note -> isLatest(note) && !note.recalled())
          && lastRoundNotes.stream()
              .allMatch(
                  note ->
                      note.recalled()
                          || isEarlier(note)
                          || (isLatest(note) && note.warningCode() == 0));
    }

    private boolean hasOnlyEarlierVersions() {
      return lastRoundNotes.stream().allMatch(OnwardVersions.this::isEarlier);
    }

    /** A warning reaches the repeats of a version one by one, and holds from the first. */
    private Onward.@Nullable Kind findLatestWarning() {
      return Stream.concat(
              Stream.of(latest.messageId()),
              notes.stream().filter(OnwardVersions.this::isLatest).map(OnwardNote::referralId))
          .distinct()
          .map(facts::findWarning)
          .filter(Objects::nonNull)
          .max(Comparator.naturalOrder())
          .orElse(null);
    }
  }

  private boolean isLatest(OnwardNote note) {
    return latestIds.contains(note.referralId());
  }

  private boolean isEarlier(OnwardNote note) {
    return earlierIds.contains(note.referralId());
  }

  private int resolveDestination(OnwardNote note) {
    return resolver.addressResolver().applyAsInt(note.destination());
  }

  /** Repeats of one version have one key, so that members who send different ones agree. */
  private long computeKey(long messageId) {
    InboxRecord note = resolver.records().findRecord(messageId);
    if (note == null) {
      return messageId;
    }
    Onward.Version version = OriginLinks.readVersion(note);
    return version.equals(Onward.Version.NONE)
        ? resolver.listCopies(note).get(0).messageId()
        : StatusFacts.deriveId(version.key(), (int) version.round().number());
  }

  /** An onward note names a bounded number of its predecessors, so this follows a chain. */
  private InboxRecord findLatest(InboxRecord referral) {
    InboxRecord found = referral;
    for (Set<Long> visitedIds = new HashSet<>(); visitedIds.add(found.messageId()); ) {
      Long nextId = resolver.resolveNote(found).correctionId();
      found =
          Objects.requireNonNullElse(
              nextId == null ? null : resolver.records().findRecord(nextId), found);
    }
    return found;
  }

  private void addReachableIds(Set<Long> ids, List<Fact> links, Predicate<InboxRecord> filter) {
    for (Deque<Long> pendingIds = new ArrayDeque<>(ids); !pendingIds.isEmpty(); ) {
      Facts source = facts.readFacts(pendingIds.remove());
      for (Fact link : links) {
        for (long id : source.listSubjects(link)) {
          InboxRecord target = ids.contains(id) ? null : resolver.records().findRecord(id);
          if (target != null && filter.test(target)) {
            ids.add(id);
            pendingIds.add(id);
          }
        }
      }
    }
  }
}
