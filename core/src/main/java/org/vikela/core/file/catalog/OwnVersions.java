package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.file.model.FileState;

/** Orders this publisher's versions of a name, also those that state no name revision. */
final class OwnVersions {
  /** Only the entries of release 0.3.0 have a {@code sequence}, as it kept one log. */
  private record Position(long incarnation, int sequence) {}

  private record Key(long titleKey, long nameHash) {}

  private static final int NO_SEQUENCE = Integer.MAX_VALUE;
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparingLong(Position::incarnation).thenComparingInt(Position::sequence);

  private final Map<Key, Position> positions = new HashMap<>();

  /** The highest incarnation that listed each version. It may only have changed the labels. */
  private final Map<Key, Long> maxIncarnations = new HashMap<>();

  /** The entries' expiries by {@link Listing#getCatalogKey}. A withdrawal expires on arrival. */
  private final Map<Long, Long> expiriesMicros = new HashMap<>();

  /** The sequence of each statement in its signer's log, by {@link Listing#getCatalogKey}. */
  private final Map<Long, Integer> sequences = new HashMap<>();

  /** For each version: the sequence of its last live statement in each log. */
  private final Map<Key, Map<LogId, Integer>> liveSequences = new HashMap<>();

  private final Function<Listing, Title> titleFinder;
  private final Predicate<LogId> isOwnLog;

  OwnVersions(Function<Listing, Title> titleFinder, Predicate<LogId> isOwnLog) {
    this.titleFinder = titleFinder;
    this.isOwnLog = isOwnLog;
  }

  /** Adds the entry at {@code sequence} of its log, which states {@code listing}. */
  void addListing(Listing listing, int sequence, long expiryMicros) {
    expiriesMicros.put(listing.getCatalogKey(), expiryMicros);
    sequences.put(listing.getCatalogKey(), sequence);
    if (!listing.isRetracted()) {
      LogId log = listing.log();
      liveSequences.computeIfAbsent(createKey(listing), key -> new HashMap<>()).put(log, sequence);
      maxIncarnations.merge(createKey(listing), log.incarnation(), Math::max);
      positions.merge(
          createKey(listing),
          new Position(log.incarnation(), log.isVersion1() ? sequence : NO_SEQUENCE),
          OwnVersions::selectPublication);
    }
  }

  /** Returns whether {@code listing} was published after each other live one of {@code named}. */
  boolean isPublishedLast(Listing listing, List<Listing> named) {
    Position position = getPosition(listing);
    return named.stream()
        .filter(other -> other.isLive() && !other.equals(listing))
        .allMatch(
            other ->
                POSITION_ORDER.compare(position, getPosition(other)) > 0
                    && position.incarnation()
                        >= Objects.requireNonNull(maxIncarnations.get(createKey(other))));
  }

  /** Returns the titles of those {@code named} listings that no other is known to follow. */
  List<Title> selectLatest(List<Listing> named, NameRevisions revisions) {
    List<Listing> listings = new ArrayList<>(named);
    long latestRevision = listings.stream().mapToLong(revisions::getRevision).max().orElse(0);
    listings.removeIf(listing -> revisions.getRevision(listing) != latestRevision);
    return listings.stream()
        .filter(listing -> listings.stream().noneMatch(other -> isLater(other, listing)))
        .map(titleFinder)
        .collect(Collectors.toList());
  }

  private boolean isLater(Listing listing, Listing ended) {
    // A second retraction shows that the signer's view of the name may have been outdated.
    return (listing.followsListing(ended)
            && titleFinder.apply(listing).countRetractions(listing) == 1)
        || hasOutlived(listing, ended)
        || wasLiveAfter(listing, ended);
  }

  /** Returns whether the log that has retracted {@code ended} lists {@code listing} later. */
  private boolean wasLiveAfter(Listing listing, Listing ended) {
    // The statements of release 0.3.0 about one title have equal keys.
    return ended.isRetracted()
        && !ended.signer().isVersion1()
        && liveSequences.getOrDefault(createKey(listing), Map.of()).getOrDefault(ended.signer(), -1)
            > Objects.requireNonNull(sequences.get(ended.getCatalogKey()));
  }

  /**
   * Returns whether {@code listing} expired after {@code ended} had ended. It is then the later
   * version, because a publication replaces the live one, except under release 0.3.0. This device
   * must have signed it, since an expired entry from a peer expires on arrival.
   */
  private boolean hasOutlived(Listing listing, Listing ended) {
    return listing.state() == FileState.EXPIRED
        && !listing.isRetracted()
        && !listing.signer().isVersion1()
        && isOwnLog.test(listing.signer())
        && !titleFinder.apply(listing).isWithdrawnAfter(listing)
        && getExpiryMicros(listing) > getExpiryMicros(ended);
  }

  /** An entry of a later release may only change labels, so it never delays the position. */
  private static Position selectPublication(Position first, Position second) {
    if ((first.sequence() == NO_SEQUENCE) != (second.sequence() == NO_SEQUENCE)) {
      return first.sequence() == NO_SEQUENCE ? second : first;
    }
    boolean isFirstEarlier = POSITION_ORDER.compare(first, second) < 0;
    return isFirstEarlier == (first.sequence() == NO_SEQUENCE) ? first : second;
  }

  private Position getPosition(Listing listing) {
    return Objects.requireNonNull(positions.get(createKey(listing)));
  }

  private long getExpiryMicros(Listing listing) {
    return Objects.requireNonNull(expiriesMicros.get(listing.getCatalogKey()));
  }

  private static Key createKey(Listing listing) {
    return new Key(listing.statement().descriptor().id().word0(), listing.nameHash());
  }
}
