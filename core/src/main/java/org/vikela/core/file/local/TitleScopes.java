package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Scope;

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
