package org.vikela.core.file.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;

/** Follows replacements from a listing to its latest version, also through expired versions. */
public final class VersionChains {
  private final Function<FileId, @Nullable Title> titleFinder;

  VersionChains(Function<FileId, @Nullable Title> titleFinder) {
    this.titleFinder = titleFinder;
  }

  /**
   * Returns the first listing from {@code first} on that was not replaced. Returns null if a
   * successor's entry has not arrived, or if concurrent replacements form a cycle.
   */
  public @Nullable Listing findLatest(Listing first) {
    Set<Listing> visited = new HashSet<>();
    Deque<Listing> pending = new ArrayDeque<>(List.of(first));
    while (!pending.isEmpty()) {
      Listing listing = pending.pop();
      if (listing.replacedBy() == null) {
        return listing;
      }
      Title next = titleFinder.apply(listing.replacedBy());
      if (next != null && visited.add(listing)) {
        List<Listing> candidates = listEffectiveListings(next);
        Collections.reverse(candidates);
        candidates.forEach(pending::push);
        Listing named = findNamedSuccessor(listing);
        if (named != null && isLiveOrReplaced(named)) {
          pending.push(named);
        }
      }
    }
    return null;
  }

  /** Returns the live version for a request of {@code replaced}, even past a withdrawn version. */
  public @Nullable Title findLiveVersion(Title replaced) {
    Set<Listing> visited = new HashSet<>();
    for (Listing first : replaced.getListings()) {
      Listing listing = first.replacedBy() == null ? null : findLatest(first);
      while (listing != null && visited.add(listing)) {
        Title title =
            Objects.requireNonNull(titleFinder.apply(listing.statement().descriptor().id()));
        if (listing.isLive()) {
          return title;
        }
        Listing replacement = title.findCoveredReplacement(listing);
        listing = replacement == null ? null : findLatest(replacement);
      }
    }
    return null;
  }

  /**
   * Returns whether {@code first} is in a cycle of replacements that leaves no version, and its
   * publisher has the lowest roster index in that cycle.
   */
  public boolean isFirstInCycle(Listing first) {
    Set<Listing> later = collectLaterVersions(first);
    return later.contains(first)
        && later.stream()
            .allMatch(listing -> listing.getPublisherIndex() >= first.getPublisherIndex())
        && findLatest(first) == null;
  }

  public int countLaterVersions(Listing listing) {
    return collectLaterVersions(listing).size();
  }

  /**
   * Returns the listings that determine what became of {@code title}. The end of one name counts
   * only if no other name is live, replaced or missing.
   */
  static List<Listing> listEffectiveListings(Title title) {
    List<Listing> listings = new ArrayList<>(title.getListings());
    listings.removeIf(listing -> !isLiveOrReplaced(listing) || title.isWithdrawnAfter(listing));
    if (listings.isEmpty() && !title.isListingMissing()) {
      title.getListings().forEach(listing -> listings.add(title.getEffectiveListing(listing)));
      listings.removeIf(VersionChains::isLiveOrReplaced);
    }
    return listings;
  }

  private static boolean isLiveOrReplaced(Listing listing) {
    return listing.isLive() || listing.replacedBy() != null;
  }

  private Set<Listing> collectLaterVersions(Listing first) {
    Set<Listing> later = new HashSet<>();
    Listing listing = findNamedSuccessor(first);
    while (listing != null && later.add(listing)) {
      listing = findNamedSuccessor(listing);
    }
    return later;
  }

  private @Nullable Listing findNamedSuccessor(Listing listing) {
    Title next = listing.replacedBy() == null ? null : titleFinder.apply(listing.replacedBy());

    return next == null
        ? null
        : next.findListing(listing.signer().publisherIndex(), listing.getSuccessorName());
  }
}
