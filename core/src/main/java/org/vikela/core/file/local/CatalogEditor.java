package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.AlertIndex;
import org.vikela.core.file.catalog.AlertStatement;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.CatalogSigner;
import org.vikela.core.file.catalog.FileDescriptor;
import org.vikela.core.file.catalog.Labels;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Signs a publisher's changes to the catalog. Any publisher may end or assign any title. */
public final class CatalogEditor {
  /** A listing that a new version ends. */
  private record Predecessor(Title title, Listing listing) {}

  private final Membership membership;
  private final Entropy entropy;
  private final Catalog catalog;
  private final Audiences audiences;
  private final TitleScopes scopes;
  private final EndedVersions endedVersions;

  CatalogEditor(Membership membership, Entropy entropy, Catalog catalog, Audiences audiences) {
    this.membership = membership;
    this.entropy = entropy;
    this.catalog = catalog;
    this.audiences = audiences;
    scopes = new TitleScopes(catalog);
    endedVersions = new EndedVersions(catalog, this::isOwnListing);
  }

  /** Ends the known listings of {@code id} under {@code name}, or under any name if null. */
  public void withdrawTitle(FileId id, @Nullable String name, String reason) {
    requirePublishingRight();
    Arguments.validateText("reason", reason, Alert.MAX_TEXT_LENGTH);
    Title title = getTitle(id);
    List<Listing> listings = new ArrayList<>(title.getListings());
    listings.removeIf(listing -> name != null && !listing.hasName(name));
    if (listings.isEmpty()) {
      throw new RequestRejectedException(
          Reason.NOT_FOUND, "sha256 " + id + " is not published under name '" + name + "'");
    }
    Map<FileId, VillageSet> laterVillages = getLaterVillages(id, Scope.NATION);
    laterVillages.keySet().removeIf(laterId -> !isLive(laterId));
    CatalogSigner signer = catalog.getSigner();
    for (Listing listing : listings) {
      if (!listing.isWithdrawn() || (name == null && title.isListingMissing())) {
        signer.withdrawListing(listing, reason);
      } else if (!signer.hasWithdrawn(listing)) {
        // A cut may suspend the other handset's withdrawal.
        if (name == null) {
          signer.withdrawListing(listing, reason);
        } else {
          signer.withdrawEndedName(listing, reason);
        }
      }
    }
    // An assignment that release 0.4.0 signed does not pass through a withdrawn version.
    laterVillages.forEach(
        (laterId, villages) -> catalog.getSigner().assignTitle(Scope.NATION, laterId, villages));
  }

  /** Refuses if a new version has taken {@code name} from title {@code id}. */
  public void requireUnreplaced(FileId id, String name) {
    List<Listing> named = new ArrayList<>(getTitle(id).getListings());
    named.removeIf(listing -> !listing.hasName(name));
    if (named.stream().noneMatch(Listing::isLive)
        && named.stream().anyMatch(listing -> !catalog.listSuccessors(listing).isEmpty())) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "title_replaced",
          "sha256 " + id + " has been replaced under name '" + name + "'");
    }
  }

  /** Replaces the audience of a live title. */
  public void assignTitle(FileId id, Audience audience) {
    requirePublishingRight();
    if (!getTitle(id).isLive()) {
      throw new RequestRejectedException(
          Reason.CONFLICT, "sha256 " + id + " has expired, or was withdrawn or replaced");
    }
    VillageSet villages = audiences.toVillageSet(audience);
    List<Scope> titleScopes = scopes.listAssignmentScopes(getTitle(id));
    audiences.requireReachable(villages, titleScopes);
    titleScopes.forEach(scope -> catalog.getSigner().stateAssignment(scope, id, villages));
  }

  /** Changes this device's live listing; a null {@code course} or {@code language} stays. */
  public void labelTitle(
      FileId id, String name, @Nullable String course, @Nullable String language) {
    requirePublishingRight();
    Arguments.validateLabels(course, language);
    Listing listing = getTitle(id).findListing(membership.getSelf().index(), name);
    if (listing == null || !listing.isLive()) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "this device does not publish sha256 " + id + " under name '" + name + "'");
    }
    Labels labels =
        listing
            .labels()
            .applyChanges(listing.name(), course, language, listing.labels().contentKey());
    if (!labels.equals(listing.labels())) {
      catalog.getSigner().relabelListing(listing, labels);
    }
  }

  /** Sets the {@code contentKey} of this device's live listings of title {@code id}. */
  public void setContentKey(FileId id, String contentKey) {
    requirePublishingRight();
    for (Listing listing : new ArrayList<>(getTitle(id).getListings())) {
      if (listing.isLive() && listing.getPublisherIndex() == membership.getSelf().index()) {
        catalog
            .getSigner()
            .relabelListing(
                listing, listing.labels().applyChanges(listing.name(), null, null, contentKey));
      }
    }
  }

  /** Returns the id of the new alert, or of an equal one with the same {@code idempotencyKey}. */
  public long sendAlert(
      String text,
      Audience audience,
      long ttlMicros,
      long extensionMicros,
      @Nullable String idempotencyKey,
      long wallMillis) {
    requirePublishingRight();
    Arguments.validateAlert(text, audience, ttlMicros);
    VillageSet villages = audiences.toVillageSet(audience);
    byte[] idBytes =
        idempotencyKey == null
            ? entropy.nextBytes(Long.BYTES)
            : Hashes.computeSha256(
                new ByteWriter()
                    .writeVarint(membership.getSelf().index())
                    .writeString(idempotencyKey)
                    .toByteArray());
    long id = new ByteReader(idBytes).readLong();
    AlertIndex.Entry first = catalog.getAlerts().findAlert(id);
    if (first == null) {
      catalog
          .getSigner()
          .publishAlert(
              selectAlertScope(villages),
              new AlertStatement(
                  id,
                  text,
                  villages,
                  ttlMicros,
                  Math.max(0, wallMillis),
                  Math.max(wallMillis, findMaxOrderKey() + 1)),
              extensionMicros);
    } else if (!first.statement().text().equals(text)
        || !first.statement().villages().hasSameIndexes(villages)
        || first.statement().ttlMicros() != ttlMicros) {
      throw new RequestRejectedException(
          Reason.CONFLICT,
          "Idempotency-Key was used for an alert with another text, assigned_to or ttl_s");
    }
    return id;
  }

  /** An alert stays in this device's district only if all of its villages are there. */
  private Scope selectAlertScope(VillageSet villages) {
    Scope ownScope = catalog.getScopes().getOwnScope();
    return ownScope.isNational()
        ? ownScope
        : ownScope.computeJoin(audiences.computeScope(villages));
  }

  private long findMaxOrderKey() {
    AlertIndex alerts = catalog.getAlerts();
    return alerts.getIds().stream()
        .mapToLong(id -> Objects.requireNonNull(alerts.findAlert(id)).statement().orderKey())
        .max()
        .orElse(0);
  }

  /** Does nothing if this handset has already withdrawn the alert. */
  public void withdrawAlert(long id, String reason) {
    requirePublishingRight();
    Arguments.validateText("reason", reason, Alert.MAX_TEXT_LENGTH);
    AlertIndex.Entry alert = catalog.getAlerts().findAlert(id);
    if (alert == null) {
      throw Arguments.createAlertNotFound(id);
    }
    catalog.getSigner().withdrawAlert(alert.scope(), id, reason);
  }

  /** Refuses {@code options} before any content is uploaded. */
  void validatePublication(PublishOptions options) {
    requirePublishingRight();
    Arguments.validateOptions(options);
    if (options.replaces() != null) {
      getTitle(options.replaces());
    }
    findStatedVillages(options);
  }

  /** Lists a title, with the labels of its name or predecessor unless {@code options} has them. */
  Title listTitle(Scope scope, FileDescriptor descriptor, PublishOptions options, long ttlMicros) {
    Labels labels = getInheritedLabels(descriptor.id(), options);
    catalog
        .getSigner()
        .publishTitle(
            scope,
            descriptor,
            labels.applyChanges(
                options.name(), options.course(), options.language(), options.contentKey()),
            ttlMicros,
            options.requiredNames(),
            options.optionalNameCount());

    Title title = getTitle(descriptor.id());
    Listing listing = title.findListing(membership.getSelf().index(), options.name(), scope);
    if (listing != null) {
      scopes.extendRequirements(listing);
    }
    return title;
  }

  /**
   * Returns the scope of a publication. Refuses an audience outside it, and a stale predecessor.
   */
  Scope selectScope(FileId id, PublishOptions options) {
    endedVersions.requireCurrentPredecessor(id, options);
    List<Listing> sources =
        listInheritanceSources(id, options).stream()
            .map(Predecessor::listing)
            .collect(Collectors.toCollection(ArrayList::new));
    Title known = catalog.findTitle(id);
    Listing renewed =
        known == null ? null : known.findListing(membership.getSelf().index(), options.name());
    if (sources.isEmpty() && renewed != null && renewed.isLive() && isOwnListing(renewed)) {
      sources.add(renewed);
    }
    Scope scope = scopes.selectListingScope(id, sources);
    VillageSet stated = findStatedVillages(options);
    if (stated != null) {
      audiences.requireReachable(stated, List.of(scope));
    }
    return scope;
  }

  /** Returns the stated audience, or else the predecessors' and that of the title's live names. */
  private VillageSet computeVillages(Scope scope, FileId id, PublishOptions options) {
    VillageSet stated = findStatedVillages(options);
    if (stated != null) {
      return stated;
    }
    List<Predecessor> sources = listInheritanceSources(id, options);
    Title known = catalog.findTitle(id);
    boolean keepsOwn = sources.isEmpty() || (known != null && known.isLive());
    return sources.stream()
        .map(source -> catalog.getAssignments().getVillages(source.title().getId(), scope))
        .reduce(
            keepsOwn ? catalog.getAssignments().getVillages(id, scope) : VillageSet.EMPTY,
            VillageSet::computeUnion);
  }

  /** Returns the audiences that must hold after {@code id} is published, which must follow. */
  Map<FileId, VillageSet> planAssignments(Scope scope, FileId id, PublishOptions options) {
    // Content that is published again has successors, which must not inherit from its predecessors.
    Map<FileId, VillageSet> planned = getLaterVillages(id, scope);
    planned.put(id, computeVillages(scope, id, options));
    return planned;
  }

  private Map<FileId, VillageSet> getLaterVillages(FileId id, Scope scope) {
    Map<FileId, VillageSet> villagesById = new TreeMap<>();
    for (FileId laterId : catalog.getAssignments().collectLaterVersions(id)) {
      villagesById.put(laterId, catalog.getAssignments().getVillages(laterId, scope));
    }
    return villagesById;
  }

  private boolean isLive(FileId id) {
    Title title = catalog.findTitle(id);
    return title != null && title.isLive();
  }

  /**
   * Ends the predecessors, and signs the {@code planned} audiences that are stated or not
   * inherited.
   */
  void replacePredecessors(
      Scope scope, FileId successorId, PublishOptions options, Map<FileId, VillageSet> planned) {
    List<Listing> live =
        listPredecessors(successorId, options).stream()
            .map(Predecessor::listing)
            .collect(Collectors.toList());
    List<Listing> ended = endedVersions.listEndedByOthers(scope, successorId, options, live);
    CatalogSigner signer = catalog.getSigner();
    live.forEach(listing -> signer.replaceListing(listing, successorId, options.name()));
    ended.forEach(listing -> signer.replaceEndedListing(listing, successorId, options.name()));
    planned.forEach(
        (id, villages) -> {
          if (id.equals(successorId) && options.assignedTo() != null) {
            signer.stateAssignment(scope, id, villages);
          } else if (isLive(id)) {
            signer.assignTitle(scope, id, villages);
          }
        });
  }

  /** Returns this device's other versions under the new name, and the explicitly replaced one. */
  private List<Predecessor> listPredecessors(FileId successorId, PublishOptions options) {
    List<Predecessor> predecessors = new ArrayList<>();
    for (Title title : catalog.getTitles()) {
      boolean explicit = title.getId().equals(options.replaces());
      List<Listing> live = new ArrayList<>(title.getListings());
      live.removeIf(
          listing ->
              !listing.isLive()
                  || title.getId().equals(successorId)
                  || (!explicit && !isOwnListing(listing)));
      boolean renamed =
          explicit && live.stream().noneMatch(listing -> listing.hasName(options.name()));
      for (Listing listing : live) {
        if (renamed || listing.hasName(options.name())) {
          predecessors.add(new Predecessor(title, listing));
        }
      }
    }
    List<FileId> otherIds =
        scopes.listOtherScopesTitles(
            successorId,
            options,
            predecessors.stream().map(Predecessor::listing).collect(Collectors.toList()),
            this::isOwnListing);
    predecessors.removeIf(predecessor -> otherIds.contains(predecessor.title().getId()));
    return predecessors;
  }

  /** What this device listed in a former district is no predecessor of what it lists now. */
  private boolean isOwnListing(Listing listing) {
    return listing.getPublisherIndex() == membership.getSelf().index()
        && catalog.getScopes().getRosterScopes().containsScope(listing.getScope());
  }

  private @Nullable VillageSet findStatedVillages(PublishOptions options) {
    return options.assignedTo() == null ? null : audiences.toVillageSet(options.assignedTo());
  }

  /**
   * Returns the predecessors, or else the ended titles that are named explicitly or were this
   * device's last under the name.
   */
  private List<Predecessor> listInheritanceSources(FileId id, PublishOptions options) {
    List<Predecessor> sources = listPredecessors(id, options);
    if (sources.isEmpty() && options.replaces() != null) {
      Title ended = getTitle(options.replaces());
      ended.getListings().forEach(listing -> sources.add(new Predecessor(ended, listing)));
    }
    Title known = catalog.findTitle(id);
    boolean isNewName =
        known == null
            || known.getListings().stream().noneMatch(listing -> listing.hasName(options.name()));
    return sources.isEmpty() && isNewName ? listEndedVersions(options.name()) : sources;
  }

  /** Returns several if the name's last titles have no order, so their villages are united. */
  private List<Predecessor> listEndedVersions(String name) {
    List<Predecessor> versions = new ArrayList<>();
    for (Title title : catalog.listLatestTitles(name)) {
      Listing listing = title.findListing(membership.getSelf().index(), name);
      if (listing != null && listing.replacedBy() == null && isOwnListing(listing)) {
        versions.add(new Predecessor(title, listing));
      }
    }
    return versions;
  }

  /** Prefers the same name, then a live listing, then this device's, and then the same content. */
  private Labels getInheritedLabels(FileId id, PublishOptions options) {
    Title known = catalog.findTitle(id);
    List<Listing> sources = new ArrayList<>(known == null ? List.of() : known.getListings());
    sources.removeIf(listing -> !listing.hasName(options.name()));
    listInheritanceSources(id, options).forEach(source -> sources.add(source.listing()));
    int ownIndex = membership.getSelf().index();
    sources.sort(
        Comparator.comparing((Listing listing) -> !listing.hasName(options.name()))
            .thenComparing(listing -> !listing.isLive())
            .thenComparing(listing -> listing.getPublisherIndex() != ownIndex));
    if (sources.isEmpty()) {
      return new Labels("", "", "", "");
    }
    Labels labels = sources.get(0).labels();
    if (known != null || options.replaces() != null || sources.get(0).isLive()) {
      return labels;
    }
    // These are ended versions with no order, so only their common labels are known to be the last.
    return labels.applyChanges(
        labels.name(),
        sources.stream().allMatch(other -> other.labels().course().equals(labels.course()))
            ? null
            : "",
        sources.stream().allMatch(other -> other.labels().language().equals(labels.language()))
            ? null
            : "",
        labels.contentKey());
  }

  private Title getTitle(FileId id) {
    Title title = catalog.findTitle(id);
    if (title == null) {
      throw Arguments.createNotFound(id);
    }
    return title;
  }

  boolean hasPublishingRight() {
    Member self = membership.getSelf();
    Member latest = Objects.requireNonNull(membership.findMember(self.index()));
    return latest.grantsPublishing(self.generation());
  }

  private void requirePublishingRight() {
    if (!hasPublishingRight()) {
      throw new RequestRejectedException(
          Reason.FORBIDDEN,
          "the roster does not grant device '"
              + membership.getSelf().enrolment().deviceId()
              + "' the right to publish");
    }
  }
}
