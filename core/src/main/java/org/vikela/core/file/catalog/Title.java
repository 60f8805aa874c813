package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Scope;
import org.vikela.core.platform.FileScale;

/**
 * A file's content in the catalog. It is live while any publisher lists it under any name. A
 * listing's state depends only on statements of its own scope and of the nation, so all devices
 * that have it agree on it.
 */
public final class Title {
  private static final List<FileState> STATE_PRECEDENCE =
      List.of(FileState.AVAILABLE, FileState.REPLACED, FileState.WITHDRAWN, FileState.EXPIRED);

  private static final Comparator<Listing> LISTING_PRECEDENCE =
      Comparator.<Listing>comparingInt(listing -> STATE_PRECEDENCE.indexOf(listing.state()))
          .thenComparing(Listing.ORDER.reversed());

  private final int slot;
  private final FileLayout layout;
  private final long key;
  private final FileDescriptor descriptor;
  private List<Listing> listings = List.of();
  private long[] statementKeys = new long[0];

  /** Every statement that has ended a listing, including those that later ones cover. */
  private final List<Listing> retractions = new ArrayList<>();

  /** The latest version 1 entry of each log and name, in order, including the covered ones. */
  private final List<Listing> version1Listings = new ArrayList<>();

  /** The latest live statement of each publisher's name, including those that have ended since. */
  private final List<Listing> publications = new ArrayList<>();

  /** The keys of the statements about this title that a cut suspends. */
  private Set<Long> suspendedKeys = Set.of();

  private List<Scope> scopes = List.of();
  private boolean hadLifetime;
  private boolean live;
  private boolean listingMissing;

  Title(int slot, FileDescriptor descriptor, FileScale fileScale) {
    this.slot = slot;
    this.descriptor = descriptor;
    key = descriptor.id().word0();
    layout = new FileLayout(descriptor.sizeBytes(), fileScale);
  }

  /** Returns the title's number on this device, from 0; a restart assigns new ones. */
  public int getSlot() {
    return slot;
  }

  public FileId getId() {
    return descriptor.id();
  }

  /** Returns the first 64 bits of the id, which are unique in a catalog. */
  public long getKey() {
    return key;
  }

  public FileDescriptor getDescriptor() {
    return descriptor;
  }

  public FileLayout getLayout() {
    return layout;
  }

  public long getSizeBytes() {
    return layout.sizeBytes();
  }

  /** Returns the scope of each listing, once. */
  public List<Scope> getScopes() {
    return scopes;
  }

  public boolean isNational() {
    return scopes.contains(Scope.NATION);
  }

  public boolean isLive() {
    return live;
  }

  /**
   * Returns whether the title seems to have ended only because a listing that its publishers know
   * has not arrived. Logs arrive in any order.
   */
  public boolean isListingMissing() {
    return listingMissing;
  }

  /** Returns whether any listing has ever been withdrawn or replaced. */
  public boolean hasRetractions() {
    return !retractions.isEmpty();
  }

  /** Returns whether any listing has ever had a lifetime. */
  boolean hadLifetime() {
    return hadLifetime;
  }

  /**
   * Returns the statement that listed the name of {@code listing}, if it has arrived and applies.
   */
  @Nullable Listing findPublication(Listing listing) {
    return publications.stream().filter(listing::coversListing).max(Listing.ORDER).orElse(null);
  }

  /** Returns the statements that have ended the latest publication of {@code listing}. */
  public List<Listing> listEnds(Listing listing) {
    Listing publication = findPublication(listing);
    List<Listing> ends = new ArrayList<>(retractions);
    ends.removeIf(
        end ->
            !end.coversListing(listing)
                || (publication != null && Listing.ORDER.compare(end, publication) < 0));
    return ends;
  }

  /** Returns at least one listing: the live ones first, then the replaced ones. */
  public List<Listing> getListings() {
    return listings;
  }

  /** Returns the listing that determines the title's state. */
  public Listing getMainListing() {
    return listings.get(0);
  }

  /** Returns the main one of a publisher's listings. */
  public @Nullable Listing findListing(int publisherIndex) {
    for (int index = 0; index < listings.size(); index++) {
      if (listings.get(index).getPublisherIndex() == publisherIndex) {
        return listings.get(index);
      }
    }
    return null;
  }

  public @Nullable Listing findListing(int publisherIndex, String name) {
    for (Listing listing : listings) {
      if (listing.getPublisherIndex() == publisherIndex && listing.hasName(name)) {
        return listing;
      }
    }
    return null;
  }

  public @Nullable Listing findListing(int publisherIndex, String name, Scope scope) {
    return listings.stream()
        .filter(listing -> listing.getPublisherIndex() == publisherIndex)
        .filter(listing -> listing.hasName(name) && listing.getScope().equals(scope))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the old name under which release 0.4.0 lists this title as live, although that release
   * has retracted its new name, or that has expired. On loading, it skips each version 1 entry
   * whose name has a later statement, so that the entry ends no earlier name.
   */
  public @Nullable Listing findRevivedListing(int publisherIndex, long ageMicros) {
    if (live
        || (hasRetractions()
            && retractions.stream().allMatch(listing -> listing.signer().isVersion1()))
        || retractions.stream().anyMatch(Listing::statesRetractionCount)) {
      return null;
    }
    Listing revived = null;
    for (Listing listing : version1Listings) {
      Listing current = findListing(publisherIndex, listing.name());
      if (listing.getPublisherIndex() == publisherIndex
          && (current == null || current.signer().isVersion1())) {
        revived = listing.applyExpiry(ageMicros);
      }
    }
    return revived != null && revived.isLive() && !isWithdrawnAfter(revived) ? revived : null;
  }

  /** Adds {@code added} unless a later listing covers it, so logs may arrive in any order. */
  void addListing(Listing added) {
    if (!scopes.contains(added.getScope())) {
      List<Scope> extended = new ArrayList<>(scopes);
      extended.add(added.getScope());
      scopes = List.copyOf(extended);
    }
    if (!hasStatement(added.getStatementKey())) {
      statementKeys = Arrays.copyOf(statementKeys, statementKeys.length + 1);
      statementKeys[statementKeys.length - 1] = added.getStatementKey();
      if (added.isRetracted()) {
        retractions.add(added);
      }
    }
    hadLifetime |= added.statement().ttlMicros() != PublishOptions.NO_EXPIRY;
    if (!added.isRetracted()
        && publications.stream().noneMatch(known -> supersedes(known, added))) {
      publications.removeIf(known -> added.coversListing(known) && known.hasName(added.name()));
      publications.add(added);
    }
    if (added.signer().isVersion1()) {
      version1Listings.removeIf(
          known -> known.signer().equals(added.signer()) && known.hasName(added.name()));
      version1Listings.add(added);
      version1Listings.sort(Listing.ORDER);
    }
    mergeListing(added.inheritRetractionCount(retractions));
    for (int index = 0; added.isRetracted() && index < retractions.size(); index++) {
      Listing inherited = retractions.get(index).inheritRetractionCount(List.of(added));
      if (inherited.retractionCount() > retractions.get(index).retractionCount()) {
        retractions.set(index, inherited);
        mergeListing(inherited);
      }
    }
  }

  private void mergeListing(Listing added) {
    List<Listing> updated = new ArrayList<>(listings.size() + 1);
    boolean covered = false;
    for (Listing known : version1Listings) {
      covered |= supersedes(known, added);
    }
    for (Listing known : listings) {
      covered |= supersedes(known, added);
      // A covered version 1 entry still ends the title's earlier names.
      if (!added.coversListing(known) || Listing.ORDER.compare(known, added) > 0) {
        updated.add(known);
      }
    }
    if (!covered) {
      // No element compares as equal, so the result is the position before any equal listing.
      int position =
          Collections.binarySearch(
              updated, added, (known, key) -> LISTING_PRECEDENCE.compare(known, key) < 0 ? -1 : 1);
      updated.add(-position - 1, added);
    }
    setListings(updated);
  }

  private static boolean supersedes(Listing later, Listing earlier) {
    return later.coversListing(earlier) && Listing.ORDER.compare(later, earlier) > 0;
  }

  /** Returns whether the whole title was withdrawn without the knowledge of a listing's signer. */
  boolean isWithdrawnAfter(Listing listing) {
    return impliesWithdrawal(listings, listing) || findUnknownWithdrawal(listing) != null;
  }

  /**
   * Returns the withdrawal that overrides {@code listing} without naming it, or else the listing.
   */
  public Listing getEffectiveListing(Listing listing) {
    Listing withdrawal =
        listing.statement().ttlMicros() == 0 ? null : findUnknownWithdrawal(listing);
    return withdrawal != null ? withdrawal : listing;
  }

  /**
   * Returns the keys of the withdrawals that cover {@code scope}, and have arrived or that a
   * listing's signer knew.
   */
  List<Long> listWithdrawalKeys(Scope scope) {
    Set<Long> keys = new TreeSet<>();
    listings.stream()
        .filter(listing -> listing.getScope().coversScope(scope))
        .forEach(listing -> keys.addAll(listing.statement().knownWithdrawalKeys()));
    retractions.stream()
        .filter(listing -> listing.getScope().coversScope(scope))
        .filter(listing -> listing.isWithdrawn() && listing.statement().withdrawalCount() > 0)
        .forEach(listing -> keys.add(listing.getStatementKey()));
    return List.copyOf(keys);
  }

  /** Returns the latest replacement of the name that {@code withdrawn} has ended since. */
  @Nullable Listing findCoveredReplacement(Listing withdrawn) {
    return retractions.stream()
        .filter(listing -> listing.replacedBy() != null && withdrawn.coversListing(listing))
        .max(Listing.ORDER)
        .orElse(null);
  }

  /**
   * Returns how many statements have ended the listing that another publisher's {@code retraction}
   * ends. Those that precede that listing do not count.
   */
  long countRetractions(Listing retraction) {
    long endedRevision = retraction.revision() - CatalogSigner.END_REVISION_INCREMENT - 1;
    return retractions.stream()
        .filter(other -> other.coversListing(retraction))
        .filter(
            other ->
                other.log().incarnation() != retraction.log().incarnation()
                    || other.revision() >= endedRevision)
        .count();
  }

  int getRetractionCount(Scope scope) {
    return (int) retractions.stream().filter(listing -> listing.getScope().equals(scope)).count();
  }

  int getRetractionCount() {
    return retractions.size();
  }

  long getNextExpiryMicros() {
    long expiryMicros = Long.MAX_VALUE;
    for (Listing listing : listings) {
      expiryMicros = Math.min(expiryMicros, listing.expiryMicros());
    }
    return expiryMicros;
  }

  /** Restores the listings that only a {@code suspended} withdrawal had ended. */
  void setSuspendedListings(List<Listing> suspended, long ageMicros) {
    if (suspended.isEmpty()) {
      return;
    }
    suspendedKeys = suspended.stream().map(Listing::getStatementKey).collect(Collectors.toSet());
    List<Listing> updated = new ArrayList<>(listings);
    for (Listing publication : publications) {
      updated.replaceAll(
          listing ->
              listing.isWithdrawn()
                      && listing.statement().equals(publication.statement())
                      && listing.signer().equals(publication.signer())
                  ? publication.applyExpiry(ageMicros)
                  : listing);
    }
    if (!updated.isEmpty()) {
      updated.sort(LISTING_PRECEDENCE);
      setListings(updated);
    }
  }

  void expireListings(long ageMicros) {
    List<Listing> updated = new ArrayList<>(listings);
    updated.replaceAll(listing -> listing.applyExpiry(ageMicros));
    updated.sort(LISTING_PRECEDENCE);
    setListings(updated);
  }

  /** Requires {@code updated} to be sorted. Every district of a nation may list one title. */
  private void setListings(List<Listing> updated) {
    if (hasRetractions()
        || updated.stream().anyMatch(listing -> listing.statement().withdrawalCount() > 0)) {
      List<Listing> stated = List.copyOf(updated);
      updated.replaceAll(
          listing ->
              findUnknownWithdrawal(listing) != null || impliesWithdrawal(stated, listing)
                  ? listing.applyWithdrawal()
                  : listing);
      updated.sort(LISTING_PRECEDENCE);
    }
    listings = List.copyOf(updated);
    live = getMainListing().isLive();
    listingMissing = !live && listings.stream().anyMatch(this::impliesMissingListing);
  }

  /**
   * Returns whether the signer of one of {@code stated} knew a withdrawal that the signer of {@code
   * listing} did not. It may not have arrived yet, but must not be suspended.
   */
  private boolean impliesWithdrawal(List<Listing> stated, Listing listing) {
    TitleStatement statement = listing.statement();
    for (Listing other : stated) {
      if (other.statement().withdrawalCount() > statement.withdrawalCount()
          && other.getScope().coversScope(listing.getScope())) {
        List<Long> keys = new ArrayList<>(other.statement().knownWithdrawalKeys());
        keys.removeAll(statement.knownWithdrawalKeys());
        if (keys.isEmpty() || !suspendedKeys.containsAll(keys)) {
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Listing findUnknownWithdrawal(Listing listing) {
    List<Long> knownKeys = listing.statement().knownWithdrawalKeys();
    return retractions.stream()
        .filter(other -> other.isWithdrawn() && other.statement().remainingListingKeys().isEmpty())
        .filter(other -> other.getScope().coversScope(listing.getScope()))
        .filter(
            other ->
                other.statement().withdrawalCount() > listing.statement().withdrawalCount()
                    || (other.statement().withdrawsTitle()
                        && !knownKeys.isEmpty()
                        && !knownKeys.contains(other.getStatementKey())))
        .max(Listing.ORDER)
        .orElse(null);
  }

  private boolean impliesMissingListing(Listing listing) {
    TitleStatement statement = listing.statement();
    if (statement.remainingListingKeys().isEmpty()) {
      // Release 0.4.0 states no keys, but counts a withdrawal unless another listing remains.
      return listings.size() == 1
          && listing.isWithdrawn()
          && statement.withdrawalCount() == 0
          && !listing.signer().isVersion1();
    }
    return !isWithdrawnAfter(listing)
        && !statement.remainingListingKeys().stream()
            .allMatch(key -> hasStatement(key) || suspendedKeys.contains(key));
  }

  boolean hasStatement(long statementKey) {
    for (long known : statementKeys) {
      if (known == statementKey) {
        return true;
      }
    }
    return false;
  }
}
