package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.file.storage.Copies;

/**
 * Derives from the catalog who must have each title, and stores nothing. A version passes its
 * assignment to the files it requires. A replaced version has the audience of its latest version.
 */
final class AssignedTitles {
  private final Catalog catalog;
  private final Copies copies;
  private final Audiences audiences;
  private @Nullable Map<Title, VillageSet> villagesByTitle;
  private long catalogChangeCount;

  AssignedTitles(Catalog catalog, Copies copies, Audiences audiences) {
    this.catalog = catalog;
    this.copies = copies;
    this.audiences = audiences;
  }

  /** Returns whether {@code title}, which may have ended, is assigned to this device. */
  boolean isAssignedToSelf(Title title) {
    VillageSet villages = getVillagesByTitle().get(title);
    return villages != null && audiences.includesSelf(villages);
  }

  boolean isAssigned(Title title) {
    VillageSet villages = getVillagesByTitle().get(title);
    return villages != null && !villages.equals(VillageSet.EMPTY);
  }

  Audience getAudience(Title title) {
    return audiences.toAudience(getVillagesByTitle().getOrDefault(title, VillageSet.EMPTY));
  }

  /** Returns the live titles that are assigned to this device and are not whole. */
  List<Title> listMissingTitles() {
    List<Title> titles = new ArrayList<>(getVillagesByTitle().keySet());
    titles.removeIf(title -> !title.isLive() || copies.isWhole(title) || !isAssignedToSelf(title));
    return titles;
  }

  List<AssignedItem> listItems() {
    List<AssignedItem> items = new ArrayList<>();
    getVillagesByTitle()
        .forEach(
            (title, villages) -> {
              if (title.isLive() && isAssigned(title)) {
                items.add(
                    new AssignedItem(
                        title.getKey(),
                        title.getId(),
                        title.getMainListing().name(),
                        audiences.toAudience(villages),
                        copies.isWhole(title)
                            && !catalog.hasEndedRequirement(title)
                            && catalog.listRequiredTitles(title).stream().allMatch(copies::isWhole)
                            && title.getListings().stream()
                                .anyMatch(
                                    listing -> listing.isLive() && !lacksUnlistedMedia(listing)),
                        false));
              }
            });
    return items;
  }

  /**
   * Returns whether {@code form} has no content key, as under release 0.3.0, and a live name in its
   * media directory has no whole version. Such a listing requires no names.
   */
  private boolean lacksUnlistedMedia(Listing form) {
    if (!FormArchiver.hasFormSuffix(form) || !form.labels().contentKey().isEmpty()) {
      return false;
    }
    String prefix = MediaNames.getMediaPrefix(form.name());
    Map<String, Boolean> isWholeByName = new HashMap<>();
    for (Title title : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        String name = FileNames.toKey(listing.name());
        if (listing.isLive()
            && listing.getPublisherIndex() == form.getPublisherIndex()
            && name.startsWith(prefix)
            && MediaNames.isMediaName(name.substring(prefix.length()))) {
          isWholeByName.merge(name, copies.isWhole(title), Boolean::logicalOr);
        }
      }
    }
    return isWholeByName.containsValue(false);
  }

  private Map<Title, VillageSet> getVillagesByTitle() {
    if (villagesByTitle == null || catalogChangeCount != catalog.getChangeCount()) {
      catalogChangeCount = catalog.getChangeCount();
      villagesByTitle = resolveAssignments();
    }
    return villagesByTitle;
  }

  private Map<Title, VillageSet> resolveAssignments() {
    Map<Title, VillageSet> resolved = new LinkedHashMap<>();
    for (FileId id : catalog.getAssignments().listIds()) {
      Title title = catalog.findTitle(id);
      if (title != null) {
        resolved.put(title, catalog.getAssignments().getVillages(id));
      }
    }
    new LinkedHashMap<>(resolved)
        .forEach(
            (title, villages) ->
                catalog
                    .listRequiredTitles(title)
                    .forEach(
                        required -> resolved.merge(required, villages, VillageSet::computeUnion)));
    for (Map.Entry<Title, VillageSet> entry : resolved.entrySet()) {
      if (!entry.getKey().isLive()) {
        listLatestVersions(entry.getKey()).stream()
            .map(latest -> resolved.getOrDefault(latest, VillageSet.EMPTY))
            .reduce(VillageSet::computeUnion)
            .ifPresent(entry::setValue);
      }
    }
    return resolved;
  }

  /**
   * Returns the live versions that replace the listings of {@code title}, without their required
   * files.
   */
  private List<Title> listLatestVersions(Title title) {
    return title.getListings().stream()
        .flatMap(listing -> catalog.listSuccessors(listing).stream().limit(1))
        .collect(Collectors.toList());
  }
}
