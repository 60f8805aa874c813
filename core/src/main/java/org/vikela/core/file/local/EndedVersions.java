package org.vikela.core.file.local;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.RequestRejectedException;

/** Relates a new version to the earlier versions that have already ended. */
final class EndedVersions {
  private record Name(FileId id, String nameKey) {}

  private final Catalog catalog;
  private final Predicate<Listing> isOwnListing;

  EndedVersions(Catalog catalog, Predicate<Listing> isOwnListing) {
    this.catalog = catalog;
    this.isOwnListing = isOwnListing;
  }

  /**
   * Refuses to publish {@code id} if {@code options.replaces} has a live successor under another
   * name. Both would be current, and only equal names show as a conflict.
   */
  void requireCurrentPredecessor(FileId id, PublishOptions options) {
    Title replaced = options.replaces() == null ? null : catalog.findTitle(options.replaces());
    if (replaced == null || replaced.isLive()) {
      return;
    }
    for (Listing listing : listStatedListings(options)) {
      Listing latest = catalog.getVersions().findLatest(listing);
      if (latest != null
          && latest.isLive()
          && !latest.hasName(options.name())
          && !latest.getId().equals(id)) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.CONFLICT,
            "title_replaced",
            String.format(
                "sha256 %s has been replaced by '%s' (sha256 %s); replace that version instead",
                options.replaces(), latest.name(), latest.getId()));
      }
    }
  }

  /**
   * Returns the earlier versions of {@code successorId} that only other handsets have ended, so
   * that a cut of those would make them current again.
   *
   * @param livePredecessors the listings that the publication replaces directly
   */
  List<Listing> listEndedByOthers(
      Scope scope, FileId successorId, PublishOptions options, List<Listing> livePredecessors) {
    Deque<Listing> pending = new ArrayDeque<>(livePredecessors);
    pending.addAll(listStatedListings(options));
    Map<Name, List<Listing>> replacedByName = new HashMap<>();
    for (Title title : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        for (Listing end : title.listEnds(listing)) {
          if (end.replacedBy() != null) {
            replacedByName
                .computeIfAbsent(
                    new Name(end.replacedBy(), FileNames.toKey(end.getSuccessorName())),
                    name -> new ArrayList<>())
                .add(listing);
          }
        }
        if (listing.isRetracted()
            && isOwnListing.test(listing)
            && listing.hasName(options.name())) {
          pending.add(listing);
        }
      }
    }
    Set<Listing> versions = new LinkedHashSet<>();
    while (!pending.isEmpty()) {
      Listing version = pending.remove();
      if (versions.add(version)) {
        pending.addAll(
            replacedByName.getOrDefault(
                new Name(version.getId(), FileNames.toKey(version.name())), List.of()));
      }
    }
    versions.removeIf(
        version ->
            version.getId().equals(successorId)
                || !scope.coversScope(version.getScope())
                || !catalog.getSigner().isEndedOnlyByOthers(version));
    return new ArrayList<>(versions);
  }

  /** Returns the listings of {@code options.replaces} under the new name, or else all of them. */
  private List<Listing> listStatedListings(PublishOptions options) {
    Title title = options.replaces() == null ? null : catalog.findTitle(options.replaces());
    if (title == null) {
      return List.of();
    }
    List<Listing> named = new ArrayList<>(title.getListings());
    named.removeIf(listing -> !listing.hasName(options.name()));
    return named.isEmpty() ? title.getListings() : named;
  }
}
