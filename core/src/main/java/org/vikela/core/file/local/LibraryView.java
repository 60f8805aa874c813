package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.model.TitleScope;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;

/** Answers an app's questions about titles. */
public final class LibraryView {
  private record LiveName(FileId id, Scope scope) {}

  private final Membership membership;
  private final Catalog catalog;
  private final Copies copies;
  private final Requests requests;
  private final AssignedTitles assignedTitles;
  private final CacheSpace space;
  private final long cacheBytes;

  LibraryView(
      Membership membership,
      Catalog catalog,
      Copies copies,
      Requests requests,
      AssignedTitles assignedTitles,
      CacheSpace space,
      long cacheBytes) {
    this.membership = membership;
    this.catalog = catalog;
    this.copies = copies;
    this.requests = requests;
    this.assignedTitles = assignedTitles;
    this.space = space;
    this.cacheBytes = cacheBytes;
  }

  /** Returns an entry for each name of each title, and for each request that has no title. */
  public List<FileInfo> listFiles() {
    Map<String, List<LiveName>> liveNames = indexLiveNames();
    List<FileInfo> files = new ArrayList<>();
    Set<FileId> unlistedIds = new TreeSet<>(requests.getOpenIds());
    unlistedIds.addAll(requests.getEndedIds());
    for (Title title : catalog.getTitles()) {
      unlistedIds.remove(title.getId());
      Set<String> names = new HashSet<>();
      for (Listing listing : title.getListings()) {
        if (names.add(FileNames.toKey(listing.name()))) {
          files.add(describeListing(title, listing, liveNames));
        }
      }
    }
    unlistedIds.forEach(id -> files.add(describeRequest(id)));
    files.sort(Comparator.comparing(FileInfo::id));
    return files;
  }

  /** Returns an entry for each publisher of each name of each title, in the order of their ids. */
  public List<FileInfo> listPublications() {
    Map<String, List<LiveName>> liveNames = indexLiveNames();
    List<FileInfo> files = new ArrayList<>();
    for (Title title : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        files.add(describeListing(title, listing, liveNames));
      }
    }
    files.sort(Comparator.comparing(FileInfo::id));
    return files;
  }

  /** Describes a title under its main name. */
  public @Nullable FileInfo findFile(FileId id) {
    Title title = catalog.findTitle(id);
    if (title == null) {
      return requests.getState(id) == RequestState.NONE ? null : describeRequest(id);
    }
    List<Listing> listings = new ArrayList<>(title.getListings());
    listings.sort(Comparator.comparing(listing -> !getState(title, listing).isWhole()));
    return describeListing(title, listings.get(0), indexLiveNames());
  }

  public FileInfo getFile(FileId id) {
    FileInfo info = findFile(id);
    if (info == null) {
      throw Arguments.createNotFound(id);
    }
    return info;
  }

  /** Describes a title under one of its names. */
  public FileInfo getNamedFile(FileId id, String name) {
    Title title = Objects.requireNonNull(catalog.findTitle(id));
    Listing listing =
        title.getListings().stream().filter(other -> other.hasName(name)).findFirst().get();
    return describeListing(title, listing, indexLiveNames());
  }

  public FileInfo.@Nullable Withdrawal findWithdrawal(String contentKey) {
    Predicate<Listing> hasKey = listing -> listing.labels().contentKey().equals(contentKey);
    return catalog.getTitles().stream()
        .filter(title -> title.getListings().stream().noneMatch(hasKey.and(Listing::isLive)))
        .flatMap(
            title ->
                title.getListings().stream()
                    .filter(hasKey)
                    .map(listing -> describeWithdrawal(title, listing)))
        .filter(withdrawal -> withdrawal != null && !withdrawal.laterVersionOnly())
        .findFirst()
        .orElse(null);
  }

  public LibraryStatus getStatus() {
    return new LibraryStatus(
        cacheBytes,
        copies.getUsedBytes(),
        (int) catalog.getTitles().stream().filter(Title::isLive).count(),
        copies.listSlots(Copy::isWhole).cardinality(),
        copies.listSlots(Copy::isInCustody).cardinality(),
        requests.getOpenIds().size());
  }

  private Map<String, List<LiveName>> indexLiveNames() {
    Map<String, List<LiveName>> namesByKey = new HashMap<>();
    for (Title title : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        if (listing.isLive()) {
          namesByKey
              .computeIfAbsent(FileNames.toKey(listing.name()), name -> new ArrayList<>())
              .add(new LiveName(title.getId(), listing.getScope()));
        }
      }
    }
    return namesByKey;
  }

  private FileInfo describeRequest(FileId id) {
    return new FileInfo(
        id, FileState.UNKNOWN, null, 0, false, false, false, requests.getState(id), null);
  }

  private FileInfo describeListing(
      Title title, Listing listing, Map<String, List<LiveName>> liveNames) {
    List<FileId> concurrentIds = new ArrayList<>();
    if (listing.isLive()) {
      // Two districts may use one name, since no device of either has the other's title.
      liveNames.getOrDefault(FileNames.toKey(listing.name()), List.of()).stream()
          .filter(
              other ->
                  other.scope().coversScope(listing.getScope()) || listing.getScope().isNational())
          .map(LiveName::id)
          .distinct()
          .sorted()
          .forEach(concurrentIds::add);
      concurrentIds.remove(title.getId());
    }
    Copy copy = copies.findCopy(title);
    return new FileInfo(
        title.getId(),
        getState(title, listing),
        new FileInfo.Listing(
            listing.name(),
            getPublisherId(listing),
            title.getSizeBytes(),
            title.getLayout().getContentBytes(),
            listing.replacedBy(),
            concurrentIds,
            !concurrentIds.isEmpty() && catalog.isPublishedLast(listing),
            listing.labels().course(),
            listing.labels().language(),
            assignedTitles.getAudience(title),
            assignedTitles.isAssignedToSelf(title),
            describeWithdrawal(title, listing),
            listing.labels().contentKey(),
            listOverriddenNames(title, listing),
            describeScope(listing.getScope())),
        copy == null ? 0 : copy.getHeldBytes(),
        copy != null && copy.isInCustody(),
        copy != null && copy.hasFlag(Copy.Flag.KEPT),
        catalog.getConfirmation().isWithdrawalForgotten(title)
            || (!catalog.getConfirmation().isConfirmed()
                && !catalog.getLogs().isSignedSinceLoad(listing.signer())),
        requests.getState(title.getId()),
        space.findObstacle(title));
  }

  private TitleScope describeScope(Scope scope) {
    if (scope.isNational()) {
      return TitleScope.NATION;
    }
    return catalog.getScopes().getRosterScopes().containsScope(scope)
        ? TitleScope.DISTRICT
        : TitleScope.OTHER_DISTRICT;
  }

  private static List<String> listOverriddenNames(Title title, Listing listing) {
    List<Listing> replaced = new ArrayList<>(title.getListings());
    replaced.removeIf(other -> other.replacedBy() == null);
    return replaced.stream()
        .filter(listing::followsListing)
        .map(Listing::name)
        // Several publishers can have one name.
        .filter(
            name ->
                replaced.stream()
                    .filter(other -> other.hasName(name))
                    .allMatch(listing::followsListing))
        .collect(Collectors.toList());
  }

  private FileInfo.@Nullable Withdrawal describeWithdrawal(Title title, Listing listing) {
    Listing withdrawal =
        listing.state() == FileState.WITHDRAWN
            ? title.getEffectiveListing(listing)
            : catalog.findWithdrawal(title);
    // A withdrawal of release 0.4.0 states no count, and marks every earlier version.
    return withdrawal == null
        ? null
        : new FileInfo.Withdrawal(
            getDeviceId(withdrawal.signer().publisherIndex()),
            withdrawal.reason(),
            !title.getEffectiveListing(listing).isWithdrawn()
                && withdrawal.statesRetractionCount());
  }

  /** The end of another publisher's listing may arrive before that publisher's roster entry. */
  private String getPublisherId(Listing listing) {
    boolean known = membership.findMember(listing.getPublisherIndex()) != null;
    return getDeviceId((known ? listing.log() : listing.signer()).publisherIndex());
  }

  private String getDeviceId(int memberIndex) {
    return Objects.requireNonNull(membership.findMember(memberIndex)).enrolment().deviceId();
  }

  private FileState getState(Title title, Listing listing) {
    Copy copy = copies.findCopy(title);
    if (copy == null || copy.getHeldBytes() == 0) {
      return listing.state();
    }
    if (!listing.isLive()) {
      return copy.isWhole() && catalog.isOutdated(listing, copies::isWhole)
          ? FileState.OUTDATED
          : listing.state();
    }
    if (!copy.isWhole()) {
      return FileState.PARTIAL;
    }
    return copy.isPublished() ? FileState.SAVED : FileState.COMPLETE;
  }
}
