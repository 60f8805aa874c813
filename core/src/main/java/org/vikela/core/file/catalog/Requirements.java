package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.core.file.model.FileId;

/** Resolves the names that a listing requires to the files that have them. */
final class Requirements {
  /**
   * @param liveFiles the live listings that the names stand for
   * @param endedNameHashes the names that stand for no live listing
   * @param replacedIds the replaced versions under {@code endedNameHashes}
   */
  private record Resolution(
      List<Listing> liveFiles, Set<Long> endedNameHashes, Set<FileId> replacedIds) {}

  private final List<Title> titles;
  private final VersionChains versions;

  /** {@code titles} is the catalog's own list, which grows. */
  Requirements(List<Title> titles, VersionChains versions) {
    this.titles = titles;
    this.versions = versions;
  }

  List<Listing> listLiveFiles(Listing dependent) {
    return resolveNames(dependent).liveFiles();
  }

  /** Returns whether a live listing of the same publisher requires the name of {@code file}. */
  boolean isNameRequired(Listing file) {
    return titles.stream()
        .flatMap(title -> title.getListings().stream())
        .anyMatch(
            listing ->
                listing.isLive()
                    && listing.getPublisherIndex() == file.getPublisherIndex()
                    && listing.statement().requiredNameHashes().contains(file.nameHash()));
  }

  /**
   * Returns whether each live listing of {@code title} lacks a file that is not optional, or has
   * one whose correction under another listing has ended.
   */
  boolean hasEndedRequirement(Title title) {
    Set<FileId> replacedIds = new HashSet<>();
    List<Resolution> complete = new ArrayList<>();
    for (Listing listing : title.getListings()) {
      if (listing.isLive()) {
        Resolution resolution = resolveNames(listing);
        replacedIds.addAll(resolution.replacedIds());
        List<Long> nameHashes = listing.statement().requiredNameHashes();
        if (nameHashes.stream()
            .limit(Math.max(0, nameHashes.size() - listing.statement().optionalNameCount()))
            .noneMatch(resolution.endedNameHashes()::contains)) {
          complete.add(resolution);
        }
      }
    }
    return complete.stream()
        .allMatch(
            resolution ->
                resolution.liveFiles().stream()
                    .map(Requirements::getId)
                    .anyMatch(
                        id -> replacedIds.contains(id) && !resolution.replacedIds().contains(id)));
  }

  private Resolution resolveNames(Listing dependent) {
    List<Long> nameHashes = dependent.statement().requiredNameHashes();
    if (nameHashes.isEmpty()) {
      return new Resolution(List.of(), Set.of(), Set.of());
    }
    List<Listing> named =
        titles.stream()
            .flatMap(title -> title.getListings().stream())
            .filter(
                listing ->
                    listing.getPublisherIndex() == dependent.getPublisherIndex()
                        && nameHashes.contains(listing.nameHash()))
            .collect(Collectors.toList());
    Set<Long> liveNameHashes =
        named.stream().filter(Listing::isLive).map(Listing::nameHash).collect(Collectors.toSet());
    List<Listing> liveFiles = new ArrayList<>();
    Set<Long> endedNameHashes = new HashSet<>(nameHashes);
    for (Listing listing : named) {
      // A name that this publisher no longer lists stands for the file that replaced it.
      Listing latest =
          liveNameHashes.contains(listing.nameHash()) ? listing : versions.findLatest(listing);
      if (latest != null && latest.isLive()) {
        liveFiles.add(latest);
        endedNameHashes.remove(listing.nameHash());
      }
    }
    return new Resolution(
        liveFiles,
        endedNameHashes,
        named.stream()
            .filter(
                listing ->
                    listing.replacedBy() != null && endedNameHashes.contains(listing.nameHash()))
            .map(Requirements::getId)
            .collect(Collectors.toSet()));
  }

  private static FileId getId(Listing listing) {
    return listing.statement().descriptor().id();
  }
}
