package org.vikela.core.file.catalog;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Scope;

/** Signs this device's statements. Each states what its signer knows of the scope that gets it. */
public final class CatalogSigner {
  /**
   * Added to the revision of a statement that ends a listing, so that concurrent edits do not
   * revive it.
   */
  static final long END_REVISION_INCREMENT = 1_000;

  /** Bounds the size of a statement. A listing that it omits stays unordered. */
  private static final int MAX_EARLIER_LISTINGS = 16;

  private final Catalog catalog;
  private final PublisherLogs logs;
  private final AssignmentIndex assignments;
  private final int ownIndex;
  private final NameRevisions nameRevisions;
  private final Requirements requirements;

  CatalogSigner(
      Catalog catalog, int ownIndex, NameRevisions nameRevisions, Requirements requirements) {
    this.catalog = catalog;
    this.ownIndex = ownIndex;
    this.nameRevisions = nameRevisions;
    this.requirements = requirements;
    logs = catalog.getLogs();
    assignments = catalog.getAssignments();
  }

  /** Lists a title in this device's log of {@code scope} for {@code ttlMicros} from now. */
  public void publishTitle(
      Scope scope,
      FileDescriptor descriptor,
      Labels labels,
      long ttlMicros,
      List<String> requiredNames,
      int optionalNameCount) {
    List<Long> hashes = requiredNames.stream().map(Listing::hashName).collect(Collectors.toList());
    Title known = catalog.findTitle(descriptor.id());
    List<Long> earlierKeys = known == null ? List.of() : listOverriddenKeys(known, labels.name());
    appendListing(scope, descriptor, labels, ttlMicros, hashes, optionalNameCount, earlierKeys);
  }

  /** Repeats this device's {@code listing} as a live one, with {@code labels} of the same name. */
  public void relabelListing(Listing listing, Labels labels) {
    repeatListing(listing, labels, listing.getScope());
  }

  /** As {@link #relabelListing}, in {@code scope}. */
  public void repeatListing(Listing listing, Labels labels, Scope scope) {
    TitleStatement previous = listing.statement();
    appendListing(
        scope,
        previous.descriptor(),
        labels,
        catalog.getRemainingMicros(listing),
        previous.requiredNameHashes(),
        previous.optionalNameCount(),
        listing.isLive() ? previous.earlierListingKeys() : List.of());
  }

  /** Withdraws any publisher's {@code listing}. */
  public void withdrawListing(Listing listing, String reason) {
    retractListing(listing, null, "", reason);
  }

  /** Replaces any publisher's {@code listing} with this device's listing of another title. */
  public void replaceListing(Listing listing, FileId successorId, String successorName) {
    retractListing(listing, successorId, listing.hasName(successorName) ? "" : successorName, "");
  }

  /** Returns whether this handset's own statements keep {@code listing} withdrawn. */
  public boolean hasWithdrawn(Listing listing) {
    Title title = catalog.getTitle(listing);
    return listing.isWithdrawn()
        && listOwnEnds(title.getEffectiveListing(listing)).anyMatch(Listing::isWithdrawn);
  }

  /** Returns whether {@code listing} would be live again if another handset's entries were cut. */
  public boolean isEndedOnlyByOthers(Listing listing) {
    return listing.isRetracted()
        && !listing.signer().isVersion1()
        && listOwnEnds(listing).count() == 0
        && !hasWithdrawn(listing);
  }

  /**
   * Replaces a listing that another handset has {@code ended}. The statement is ordered just before
   * that handset's, so it ends no concurrent reinstatement, and shows only once a cut suspends
   * that.
   */
  public void replaceEndedListing(Listing ended, FileId successorId, String successorName) {
    retractEndedListing(
        ended, successorId, ended.hasName(successorName) ? "" : successorName, "", List.of());
  }

  /** Withdraws one name that another handset has {@code ended}, and none of the title's others. */
  public void withdrawEndedName(Listing ended, String reason) {
    Title title = catalog.getTitle(ended);
    List<Long> remainingKeys =
        title.getListings().stream()
            .filter(other -> !other.hasName(ended.name()) && isEndedOnlyByOthers(other))
            .filter(other -> other.getScope().coversScope(ended.getScope()))
            .map(title::findPublication)
            .filter(Objects::nonNull)
            .map(Listing::getStatementKey)
            .collect(Collectors.toList());
    if (remainingKeys.isEmpty()) {
      withdrawListing(ended, reason);
    } else {
      retractEndedListing(ended, null, "", reason, remainingKeys);
    }
  }

  /** Signs an assignment even if an equal one is in force, since a cut may suspend that one. */
  public void stateAssignment(Scope scope, FileId id, VillageSet villages) {
    if (assignments.hasAssignments(id) || !villages.equals(VillageSet.EMPTY)) {
      logs.appendStatement(scope, assignments.createAssignment(id, villages));
    }
  }

  /** Withdraws alert {@code id}, unless this handset has done so. */
  public void withdrawAlert(Scope scope, long id, String reason) {
    if (!catalog.getAlerts().isWithdrawnBy(id, catalog.getOwnHandset())) {
      logs.appendStatement(scope, new AlertStatement(id, reason, VillageSet.EMPTY, 0, 0, 0));
    }
  }

  /** Signs an assignment, unless an equal one is in force in {@code scope}. */
  public void assignTitle(Scope scope, FileId id, VillageSet villages) {
    if (!assignments.getVillages(id, scope).equals(villages)) {
      logs.appendStatement(scope, assignments.createAssignment(id, villages));
    }
  }

  /** Appends {@code alert}, which expires {@code extensionMicros} after its signed lifetime. */
  public void publishAlert(Scope scope, AlertStatement alert, long extensionMicros) {
    logs.appendStatement(scope, alert, extensionMicros);
  }

  private void appendListing(
      Scope scope,
      FileDescriptor descriptor,
      Labels labels,
      long ttlMicros,
      List<Long> nameHashes,
      int optionalNameCount,
      List<Long> earlierListingKeys) {
    Title title = catalog.findTitle(descriptor.id());
    Listing previous = title == null ? null : title.findListing(ownIndex, labels.name(), scope);
    logs.appendStatement(
        scope,
        new TitleStatement(
            descriptor,
            labels,
            getNextRevision(descriptor),
            ttlMicros,
            null,
            nameHashes,
            "",
            null,
            getWithdrawalCount(descriptor, scope),
            previous == null ? 0 : previous.retractionCount(),
            "",
            List.of(),
            title == null ? List.of() : title.listWithdrawalKeys(scope),
            getNextNameRevision(descriptor.id(), labels.name()),
            optionalNameCount,
            earlierListingKeys));
  }

  private void retractListing(
      Listing listing, @Nullable FileId replacedBy, String successorName, String reason) {
    TitleStatement previous = listing.statement();
    FileDescriptor descriptor = previous.descriptor();
    boolean own = listing.getPublisherIndex() == ownIndex;
    Scope scope = listing.getScope();
    List<Long> remainingKeys =
        catalog.getTitle(listing).getListings().stream()
            .filter(other -> other.isLive() && !other.equals(listing))
            .filter(other -> other.getScope().coversScope(scope))
            .map(Listing::getStatementKey)
            .collect(Collectors.toList());
    boolean titleWithdrawn = replacedBy == null && remainingKeys.isEmpty();
    logs.appendRetraction(
        scope,
        new TitleStatement(
            descriptor,
            listing.labels(),
            (own ? getNextRevision(descriptor) : listing.revision() + 1) + END_REVISION_INCREMENT,
            replacedBy == null ? 0 : catalog.getRemainingMicros(listing),
            replacedBy,
            // The listing's publisher needs these if it must list it again to break a cycle.
            own || replacedBy == null ? List.of() : previous.requiredNameHashes(),
            reason,
            own ? null : listing.log(),
            getWithdrawalCount(descriptor, scope) + (titleWithdrawn ? 1 : 0),
            listing.retractionCount() + 1,
            successorName,
            remainingKeys,
            catalog.getTitle(listing).listWithdrawalKeys(scope),
            // A live listing of release 0.4.0 has no revision that orders it after the ended ones.
            own && listing.isLive() && replacedBy == null
                ? getNextNameRevision(descriptor.id(), listing.name())
                : 0,
            own || replacedBy == null ? 0 : previous.optionalNameCount(),
            !own && listing.isLive() ? listEarlierVersionKeys(listing) : List.of()));
  }

  private Stream<Listing> listOwnEnds(Listing listing) {
    return catalog.getTitle(listing).listEnds(listing).stream()
        .filter(end -> end.signer().getHandset().equals(catalog.getOwnHandset()));
  }

  private void retractEndedListing(
      Listing ended,
      @Nullable FileId replacedBy,
      String successorName,
      String reason,
      List<Long> remainingKeys) {
    TitleStatement end = ended.statement();
    Listing publication = catalog.getTitle(ended).findPublication(ended);
    Listing source = publication != null ? publication : ended;
    // A withdrawal of the whole title also ends the listings that it does not name.
    boolean named = end.ttlMicros() == 0 || end.replacedBy() != null;
    logs.appendRetraction(
        ended.getScope(),
        new TitleStatement(
            end.descriptor(),
            source.labels(),
            named ? Math.max(1, end.revision() - 1) : end.revision() + END_REVISION_INCREMENT,
            replacedBy == null ? 0 : catalog.getRemainingMicros(source),
            replacedBy,
            List.of(),
            reason,
            ended.log(),
            Math.max(
                0,
                source.statement().withdrawalCount()
                    - (source.statement().withdrawsTitle() ? 1 : 0)),
            ended.retractionCount() + (named ? 0 : 1),
            successorName,
            remainingKeys,
            source.statement().knownWithdrawalKeys(),
            0,
            0,
            List.of()));
  }

  private static List<Long> listCatalogKeys(Stream<Listing> listings) {
    return listings
        .limit(MAX_EARLIER_LISTINGS)
        .map(Listing::getCatalogKey)
        .collect(Collectors.toList());
  }

  /** The renewal of a live name overrides no replacement that a live listing still requires. */
  private List<Long> listOverriddenKeys(Title title, String name) {
    Listing own = title.findListing(ownIndex, name);
    return listCatalogKeys(
        title.getListings().stream()
            .filter(other -> other.replacedBy() != null && !other.hasName(name))
            .filter(
                other ->
                    own == null
                        || !own.isLive()
                        || own.followsListing(other)
                        || !requirements.isNameRequired(other)));
  }

  /** Returns the keys that order another publisher's {@code live} listing, if no revision does. */
  private List<Long> listEarlierVersionKeys(Listing live) {
    return nameRevisions.getRevision(live) > 0
        ? List.of()
        : listCatalogKeys(
            catalog.listNamedListings(live.getPublisherIndex(), live.name()).stream()
                .filter(listing -> !listing.isLive() && listing.replacedBy() == null));
  }

  private long getWithdrawalCount(FileDescriptor descriptor, Scope scope) {
    Title title = catalog.findTitle(descriptor.id());
    return title == null ? 0 : Listing.getMaxWithdrawalCount(title.getListings(), scope);
  }

  private long getNextRevision(FileDescriptor descriptor) {
    Title title = catalog.findTitle(descriptor.id());
    long revision = 0;
    for (Listing listing : title == null ? List.<Listing>of() : title.getListings()) {
      if (catalog.isOwnLog(listing.log())) {
        revision = Math.max(revision, listing.revision());
      }
    }
    return revision + 1;
  }

  private long getNextNameRevision(FileId id, String name) {
    return catalog.listNamedListings(ownIndex, name).stream()
        .filter(listing -> !listing.statement().descriptor().id().equals(id))
        .mapToLong(listing -> Math.min(Integer.MAX_VALUE, nameRevisions.getRevision(listing) + 1))
        .max()
        .orElse(0);
  }
}
