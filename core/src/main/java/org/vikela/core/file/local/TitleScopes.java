package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.RequestRejectedException;

/** Chooses the scopes of a publisher's statements about titles. */
final class TitleScopes {
  private final Catalog catalog;

  TitleScopes(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns the nation for content that it already lists, else the scope that covers the {@code
   * predecessors}, and else this device's own.
   */
  Scope selectListingScope(FileId id, List<Listing> predecessors) {
    Title known = catalog.findTitle(id);
    return known != null && known.isNational()
        ? Scope.NATION
        : predecessors.stream()
            .map(Listing::getScope)
            .reduce(Scope::computeJoin)
            .orElse(catalog.getScopes().getOwnScope());
  }

  /**
   * Returns the titles among {@code candidates} that share only their name with the new version
   * {@code id}: a publisher with no district can use one name in several. The version belongs to
   * the scopes of {@code options.replaces}, or else to those that already list it under the name.
   */
  List<FileId> listOtherScopesTitles(
      FileId id, PublishOptions options, List<Listing> candidates, Predicate<Listing> isOwn) {
    Title anchor = catalog.findTitle(options.replaces() != null ? options.replaces() : id);
    Set<Scope> anchorScopes = new HashSet<>();
    for (Listing listing : anchor == null ? List.<Listing>of() : anchor.getListings()) {
      if (options.replaces() != null
          || (listing.isLive() && listing.hasName(options.name()) && isOwn.test(listing))) {
        anchorScopes.add(listing.getScope());
      }
    }
    Map<FileId, Set<Scope>> scopesById = new HashMap<>();
    candidates.forEach(
        listing ->
            scopesById
                .computeIfAbsent(listing.getId(), key -> new HashSet<>())
                .add(listing.getScope()));
    if (anchorScopes.isEmpty()) {
      requireCommonScope(scopesById.values(), options.name());
      return List.of();
    }
    scopesById.values().removeIf(scopes -> !Collections.disjoint(scopes, anchorScopes));
    return new ArrayList<>(scopesById.keySet());
  }

  private static void requireCommonScope(Collection<Set<Scope>> scopesByTitle, String name) {
    if (scopesByTitle.stream()
        .anyMatch(
            first ->
                scopesByTitle.stream().anyMatch(other -> Collections.disjoint(first, other)))) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "this device publishes name '"
              + name
              + "' for several districts; state the version that it replaces, or use another name");
    }
  }

  /** Returns the nation if it lists {@code title} as live, or else the districts that do. */
  List<Scope> listAssignmentScopes(Title title) {
    List<Scope> scopes =
        title.getListings().stream()
            .filter(Listing::isLive)
            .map(Listing::getScope)
            .distinct()
            .sorted()
            .collect(Collectors.toList());
    Scope ownScope = catalog.getScopes().getOwnScope();
    if (scopes.contains(Scope.NATION)) {
      return List.of(Scope.NATION);
    }
    return scopes.contains(ownScope) ? List.of(ownScope) : scopes;
  }

  /** Lists the files that {@code dependent} requires in its scope too, if they are not yet. */
  void extendRequirements(Listing dependent) {
    List<Listing> required = catalog.listRequiredListings(dependent);
    List<Listing> uncovered = new ArrayList<>(required);
    uncovered.removeIf(
        listing ->
            listing.getPublisherIndex() != dependent.getPublisherIndex()
                || required.stream()
                    .anyMatch(
                        other ->
                            other.hasName(listing.name())
                                && other.getScope().coversScope(dependent.getScope())));
    uncovered.forEach(
        listing ->
            catalog.getSigner().repeatListing(listing, listing.labels(), dependent.getScope()));
  }
}
