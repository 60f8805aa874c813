package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.platform.FileScale;

/** A file's content in the catalog. It is live while any publisher lists it under any name. */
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
    if (!hasStatement(added.getStatementKey())) {
      statementKeys = Arrays.copyOf(statementKeys, statementKeys.length + 1);
      statementKeys[statementKeys.length - 1] = added.getStatementKey();
      if (added.isRetracted()) {
        retractions.add(added);
      }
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
    List<Listing> updated = new ArrayList<>();
    boolean covered =
        version1Listings.stream()
            .anyMatch(
                known -> Listing.ORDER.compare(known, added) > 0 && known.coversListing(added));
    for (Listing known : listings) {
      boolean later = Listing.ORDER.compare(known, added) > 0;
      covered |= later && known.coversListing(added);
      // A covered version 1 entry still ends the title's earlier names.
      if (later || !added.coversListing(known)) {
        updated.add(known);
      }
    }
    if (!covered) {
      updated.add(0, added);
    }
    setListings(updated);
  }

  /** Returns whether the whole title was withdrawn without the knowledge of a listing's signer. */
  boolean isWithdrawnAfter(Listing listing) {
    return listing.statement().withdrawalCount() < Listing.getMaxWithdrawalCount(listings)
        || findUnknownWithdrawal(listing) != null;
  }

  /**
   * Returns the withdrawal that overrides {@code listing} without naming it, or else the listing.
   */
  public Listing getEffectiveListing(Listing listing) {
    Listing withdrawal =
        listing.statement().ttlMicros() == 0 ? null : findUnknownWithdrawal(listing);
    return withdrawal != null ? withdrawal : listing;
  }

  /** Returns the keys of the withdrawals that have arrived, or that a listing's signer knew. */
  List<Long> listWithdrawalKeys() {
    Set<Long> keys = new TreeSet<>();
    listings.forEach(listing -> keys.addAll(listing.statement().knownWithdrawalKeys()));
    retractions.stream()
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
    long endedRevision = retraction.revision() - Catalog.END_REVISION_INCREMENT - 1;
    return retractions.stream()
        .filter(other -> other.coversListing(retraction))
        .filter(
            other ->
                other.log().incarnation() != retraction.log().incarnation()
                    || other.revision() >= endedRevision)
        .count();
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

  void expireListings(long ageMicros) {
    List<Listing> updated = new ArrayList<>(listings);
    updated.replaceAll(listing -> listing.applyExpiry(ageMicros));
    setListings(updated);
  }

  private void setListings(List<Listing> updated) {
    long withdrawalCount = Listing.getMaxWithdrawalCount(updated);
    updated.replaceAll(
        listing ->
            listing.applyWithdrawals(
                findUnknownWithdrawal(listing) == null ? withdrawalCount : Long.MAX_VALUE));
    updated.sort(LISTING_PRECEDENCE);
    listings = List.copyOf(updated);
    live = getMainListing().isLive();
    listingMissing = !live && listings.stream().anyMatch(this::impliesMissingListing);
  }

  private @Nullable Listing findUnknownWithdrawal(Listing listing) {
    List<Long> knownKeys = listing.statement().knownWithdrawalKeys();
    return retractions.stream()
        .filter(other -> other.isWithdrawn() && other.statement().remainingListingKeys().isEmpty())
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
        && !statement.remainingListingKeys().stream().allMatch(this::hasStatement);
  }

  private boolean hasStatement(long statementKey) {
    return Arrays.stream(statementKeys).anyMatch(known -> known == statementKey);
  }
}
