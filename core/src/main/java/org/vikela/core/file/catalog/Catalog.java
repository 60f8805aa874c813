package org.vikela.core.file.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;

/** The titles that a device knows of. An ended title stays, so that old news cannot revive it. */
public final class Catalog {
  private final Kernel kernel;
  private final int ownIndex;
  private final PublisherLogs logs;
  private final Suspensions suspensions;
  private final RetractionCounts retractionCounts;
  private final WithdrawnTitles withdrawnTitles;
  private final Confirmation confirmation;
  private final CatalogSigner signer;
  private final Timers.Timer expiryTimer;
  private final List<Title> titles = new ArrayList<>();
  private final KeyOrder keyOrder = new KeyOrder();
  private final AssignmentIndex assignments = new AssignmentIndex();
  private final AlertIndex alerts = new AlertIndex();
  private final VersionChains versions = new VersionChains(this::findTitle);
  private final NameRevisions nameRevisions = new NameRevisions();
  private final OwnVersions ownVersions = new OwnVersions(this::getTitle, this::isOwnLog);
  private final Requirements requirements = new Requirements(titles, versions);
  private final Map<ScopeSet, TitleIndex> indexes = new HashMap<>();
  private final Map<FileId, List<HashedEntry>> pendingCopies = new HashMap<>();

  /** The id and the district of each version that a replacement names. */
  private final Set<List<Object>> districtSuccessors = new HashSet<>();

  private final Set<Scope> removedScopes = new HashSet<>();
  private long changeCount;
  private Consumer<Title> listener = title -> {};

  private long nextExpiryMicros = Long.MAX_VALUE;

  public Catalog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    retractionCounts = new RetractionCounts(kernel);
    suspensions = new Suspensions(kernel.getClock(), membership);
    withdrawnTitles = new WithdrawnTitles(kernel, suspensions, this::findWithdrawal);
    expiryTimer = kernel.getTimers().createTimer(this::expireTitles);
    logs =
        new PublisherLogs(
            kernel, membership, suspensions, this::applyEntries, this::onEntrySuspended);
    kernel.addAgeListener(this::onDowntimeProved);
    ownIndex = membership.getSelf().index();
    signer = new CatalogSigner(this, ownIndex, nameRevisions, requirements);
    boolean entriesLost = !logs.loadPages() || kernel.isFencedAtBoot();
    withdrawnTitles.finishLoad();
    confirmation = new Confirmation(kernel, retractionCounts, withdrawnTitles, entriesLost);
  }

  /** Sets what is called when a title is added, in slot order, or one of its listings changes. */
  public void setListener(Consumer<Title> listener) {
    this.listener = listener;
  }

  public PublisherLogs getLogs() {
    return logs;
  }

  public CatalogSigner getSigner() {
    return signer;
  }

  public CatalogScopes getScopes() {
    return logs.getScopes();
  }

  /** Returns every title, by slot. */
  public List<Title> getTitles() {
    return Collections.unmodifiableList(titles);
  }

  public Title getTitle(int slot) {
    return titles.get(slot);
  }

  Title getTitle(Listing listing) {
    return Objects.requireNonNull(findTitle(listing.statement().descriptor().id()));
  }

  public @Nullable Title findTitle(long key) {
    int slot = keyOrder.findSlot(key);
    return slot == TitleIndex.ABSENT ? null : titles.get(slot);
  }

  public @Nullable Title findTitle(FileId id) {
    Title title = findTitle(id.word0());
    return title != null && title.getId().equals(id) ? title : null;
  }

  public AssignmentIndex getAssignments() {
    return assignments;
  }

  public VersionChains getVersions() {
    return versions;
  }

  public AlertIndex getAlerts() {
    return alerts;
  }

  /** Returns a number that increases with each applied entry and each expiry. */
  public long getChangeCount() {
    return changeCount;
  }

  public Confirmation getConfirmation() {
    return confirmation;
  }

  LogId.Handset getOwnHandset() {
    return new LogId.Handset(ownIndex, Member.getGenerationOf(kernel.getIncarnation()));
  }

  /** Returns whether this device started {@code log} after it was last fenced. */
  public boolean isOwnLog(LogId log) {
    return log.publisherIndex() == ownIndex && log.incarnation() == kernel.getIncarnation();
  }

  /** Returns the titles of {@code scopes} in key order, which devices with equal logs agree on. */
  public TitleIndex getIndex(ScopeSet scopes) {
    return indexes.computeIfAbsent(
        scopes,
        key ->
            new TitleIndex(
                Arrays.stream(keyOrder.listSlots())
                    .filter(slot -> scopes.containsAny(titles.get(slot).getScopes()))
                    .toArray(),
                titles.size()));
  }

  /**
   * Deletes the logs of {@code scope} with this step's commit, and reloads. Other sessions can read
   * them until then.
   */
  public void removeScope(Scope scope) {
    if (kernel.hasSpareSpace() && removedScopes.add(scope)) {
      kernel.getTransaction().runBeforeNextCommit(() -> deleteLogs(scope));
      kernel.requestReload();
    }
  }

  /** Lowers the counter's records too, so that no retraction looks forgotten. */
  private void deleteLogs(Scope scope) {
    retractionCounts.includeCopies(scope);
    for (Title title : titles) {
      if (title.getRetractionCount(scope) > 0) {
        retractionCounts.addRetractions(title, -title.getRetractionCount(scope));
        withdrawnTitles.removeTitle(title);
      }
    }
    logs.getHeads().keySet().stream()
        .filter(log -> log.getScope().equals(scope))
        .flatMap(log -> logs.listEntries(log).stream())
        .filter(entry -> logs.getSuspensions().isSuspended(entry.log(), entry.getSequence()))
        .forEach(retractionCounts::removeSuspended);
    logs.deletePages(scope);
  }

  /**
   * Returns the live titles that take the place of {@code replaced}: its latest version, then the
   * files that this requires. Returns none if that version is unknown or has ended.
   */
  public List<Title> listSuccessors(Listing replaced) {
    Listing latest = replaced.isLive() ? null : versions.findLatest(replaced);
    if (latest == null || !latest.isLive()) {
      return List.of();
    }
    List<Title> successors = new ArrayList<>();
    successors.add(getTitle(latest));
    addRequiredTitles(latest, successors);
    return successors;
  }

  /** Returns the successors of all the listings of {@code title}. */
  public List<Title> listSuccessors(Title title) {
    List<Title> successors = new ArrayList<>();
    title.getListings().forEach(listing -> successors.addAll(listSuccessors(listing)));
    return successors;
  }

  /**
   * Returns whether a whole copy is still served under {@code listing}: it was replaced, neither it
   * nor its latest version was withdrawn, and no successors that satisfy {@code isWhole} exist.
   */
  public boolean isOutdated(Listing listing, Predicate<Title> isWhole) {
    if (listing.state() != FileState.REPLACED
        || getTitle(listing).isWithdrawnAfter(listing)
        || isPublicationSuspended(listing)) {
      return false;
    }
    Listing latest = versions.findLatest(listing);
    return latest == null
        || latest.state() == FileState.EXPIRED
        || !listSuccessors(listing).stream().allMatch(isWhole);
  }

  /** A replacement repeats the listing that it ends, but does not vouch for its content. */
  private boolean isPublicationSuspended(Listing replaced) {
    return !suspensions.getCut(replaced.log().getHandset()).keepsAllEntries()
        && getTitle(replaced).findPublication(replaced) == null;
  }

  /** Returns whether some device may have seen {@code title} end, even if it is live here. */
  public boolean mayHaveEnded(Title title) {
    return title.hasRetractions() || title.hadLifetime() || hasSuspendedRetraction(title);
  }

  public boolean hasSuspendedRetraction(Title title) {
    return suspensions.countRetractions(title.getId()) > 0;
  }

  /** Returns whether a later entry must tell if, or in favour of what, {@code title} has ended. */
  public boolean isUnresolved(Title title) {
    return title.isListingMissing()
        || VersionChains.listEffectiveListings(title).stream()
            .allMatch(listing -> versions.findLatest(listing) == null);
  }

  /** Returns the live files that the live listings of {@code title} require. */
  public List<Title> listRequiredTitles(Title title) {
    List<Title> required = new ArrayList<>();
    title.getListings().stream()
        .filter(Listing::isLive)
        .forEach(listing -> addRequiredTitles(listing, required));
    return required;
  }

  /** Returns the live listings that the required names of {@code dependent} stand for. */
  public List<Listing> listRequiredListings(Listing dependent) {
    return requirements.listLiveFiles(dependent);
  }

  /** Returns whether {@code title} is unusable because a file that it requires has ended. */
  public boolean hasEndedRequirement(Title title) {
    return requirements.hasEndedRequirement(title);
  }

  /** Returns the withdrawal of an ended {@code title} or of its latest version, if there is one. */
  public @Nullable Listing findWithdrawal(Title title) {
    return title.isLive()
        ? null
        : VersionChains.listEffectiveListings(title).stream()
            .map(versions::findLatest)
            .filter(latest -> latest != null && latest.isWithdrawn())
            .findFirst()
            .orElse(null);
  }

  /** Returns the titles that this device's publisher listed last under {@code name}. */
  public List<Title> listLatestTitles(String name) {
    return ownVersions.selectLatest(listNamedListings(ownIndex, name), nameRevisions);
  }

  /** Returns whether this device published the live {@code listing} after its other live ones. */
  public boolean isPublishedLast(Listing listing) {
    return listing.getPublisherIndex() == ownIndex
        && ownVersions.isPublishedLast(listing, listNamedListings(ownIndex, listing.name()));
  }

  /** Returns at least 1, or {@link PublishOptions#NO_EXPIRY}. */
  public long getRemainingMicros(Listing listing) {
    return listing.expiryMicros() == PublishOptions.NO_EXPIRY
        ? PublishOptions.NO_EXPIRY
        : Math.max(1, listing.expiryMicros() - kernel.getClock().getAgeMicros());
  }

  private void addRequiredTitles(Listing dependent, List<Title> required) {
    requirements.listLiveFiles(dependent).forEach(listing -> required.add(getTitle(listing)));
  }

  List<Listing> listNamedListings(int publisherIndex, String name) {
    long nameHash = Listing.hashName(name);
    return titles.stream()
        .flatMap(title -> title.getListings().stream())
        .filter(
            listing ->
                listing.getPublisherIndex() == publisherIndex && listing.nameHash() == nameHash)
        .collect(Collectors.toList());
  }

  private void onDowntimeProved() {
    boolean titlesExpire = nextExpiryMicros != Long.MAX_VALUE;
    if (titlesExpire || !alerts.listLiveLengths(kernel.getClock().getAgeMicros()).isEmpty()) {
      List<HashedEntry> entries = new ArrayList<>();
      logs.getHeads().keySet().forEach(log -> entries.addAll(logs.listEntries(log)));
      entries.removeIf(
          entry ->
              suspensions.isSuspended(entry.log(), entry.getSequence())
                  || entry.entry().statement() instanceof RetractionCopy
                  || !(titlesExpire || entry.entry().statement() instanceof AlertStatement));
      applyEntries(entries);
    }
  }

  private void onEntrySuspended(HashedEntry suspended) {
    retractionCounts.addSuspended(suspended);
    if (suspended.entry().statement() instanceof TitleStatement statement) {
      Title title = findTitle(statement.descriptor().id());
      if (title != null) {
        title.setSuspendedListings(
            suspensions.listListings(title.getId()), kernel.getClock().getAgeMicros());
        changeCount++;
        scheduleExpiry(title);
        withdrawnTitles.onTitleChanged(title);
        listener.accept(title);
      }
    }
  }

  private void applyEntries(List<HashedEntry> entries) {
    Set<Title> changed = new LinkedHashSet<>();
    entries.forEach(entry -> applyEntry(entry, changed));
    changed.forEach(listener);
  }

  private void applyEntry(HashedEntry hashed, Set<Title> changed) {
    LogEntry entry = hashed.entry();
    LogId log = hashed.log();
    changeCount++;
    if (entry.statement() instanceof TitleStatement statement) {
      Listing listing = Listing.fromStatement(log, statement, entry.expiryMicros());
      applyStatement(listing, hashed, hashed.getSequence(), changed);
      retractionCounts.includeOriginal(listing);
      applyCopies(listing.getId(), changed);
      if (listing.replacedBy() != null) {
        applyCopies(listing.replacedBy(), changed);
      }
    } else if (entry.statement() instanceof RetractionCopy copy) {
      FileId id = copy.retraction().descriptor().id();
      pendingCopies.computeIfAbsent(id, key -> new ArrayList<>()).add(hashed);
      applyCopies(id, changed);
    } else if (entry.statement() instanceof Assignment assignment) {
      assignments.addAssignment(log, assignment);
    } else if (entry.statement() instanceof AlertStatement alert) {
      alerts.addEntry(
          new AlertIndex.Entry(alert, log.publisherIndex(), log.getScope(), entry.expiryMicros()),
          log,
          hashed.getSequence());
      if (alert.ttlMicros() == 0) {
        withdrawnTitles.onAlertWithdrawn(alert.id(), log, hashed.getHash());
      }
    }
  }

  /**
   * Applies the copied retractions of title {@code firstId} and of its later versions, if their
   * district lists the title on this device or names it as a successor.
   */
  private void applyCopies(FileId firstId, Set<Title> changed) {
    Deque<FileId> ids = new ArrayDeque<>(List.of(firstId));
    while (!ids.isEmpty()) {
      FileId id = ids.pop();
      List<HashedEntry> pending = pendingCopies.getOrDefault(id, List.of());
      for (int index = 0; index < pending.size(); index++) {
        HashedEntry hashed = pending.get(index);
        RetractionCopy copy = (RetractionCopy) Objects.requireNonNull(hashed.entry().statement());
        Listing listing = copy.toListing(hashed.log(), hashed.entry().expiryMicros());
        Title title = findTitle(id);
        if ((title != null && title.getScopes().contains(listing.getScope()))
            || districtSuccessors.contains(List.of(id, listing.getScope()))) {
          pending.remove(index--);
          if (title == null || !title.hasStatement(listing.getStatementKey())) {
            if (applyStatement(listing, hashed, Integer.MAX_VALUE, changed)) {
              retractionCounts.excludeCopy(listing);
            }
            if (listing.replacedBy() != null) {
              ids.add(listing.replacedBy());
            }
          }
        }
      }
    }
  }

  /** Returns whether the statement was added to a title. */
  private boolean applyStatement(
      Listing listing, HashedEntry hashed, int sequence, Set<Title> changed) {
    if (!listing.getScope().equals(listing.signer().getScope())) {
      // The listing's devices would disagree on it, as only some of them replicate this log.
      return false;
    }
    if (listing.replacedBy() != null && !listing.getScope().isNational()) {
      districtSuccessors.add(List.of(listing.replacedBy(), listing.getScope()));
    }
    if (listing.isRetracted()) {
      withdrawnTitles.onListingRetracted(listing, hashed.getHash());
    }
    if (listing.getPublisherIndex() == ownIndex) {
      ownVersions.addListing(listing, sequence, hashed.entry().expiryMicros());
    }
    return applyListing(listing, changed);
  }

  private boolean applyListing(Listing listing, Set<Title> changed) {
    FileDescriptor descriptor = listing.statement().descriptor();
    Title known = findTitle(descriptor.id().word0());
    Title title = known != null ? known : addTitle(descriptor);
    if (title.getDescriptor().hasSameContent(descriptor)) {
      int previousCount = title.getRetractionCount();
      if (!title.getScopes().contains(listing.getScope())) {
        indexes.clear();
      }
      title.addListing(listing.applyExpiry(kernel.getClock().getAgeMicros()));
      nameRevisions.addListing(listing);
      retractionCounts.addRetractions(title, title.getRetractionCount() - previousCount);
      withdrawnTitles.onTitleChanged(title);
      scheduleExpiry(title);
      changed.add(title);
      assignments.addListing(title, listing);
      return true;
    }
    return false;
  }

  private Title addTitle(FileDescriptor descriptor) {
    Title title = new Title(titles.size(), descriptor, kernel.getSettings().fileScale());
    title.setSuspendedListings(
        suspensions.listListings(title.getId()), kernel.getClock().getAgeMicros());
    titles.add(title);
    keyOrder.addKey(title.getKey(), title.getSlot());

    return title;
  }

  private void expireTitles() {
    long ageMicros = kernel.getClock().getAgeMicros();
    nextExpiryMicros = Long.MAX_VALUE;
    for (Title title : titles) {
      if (title.getNextExpiryMicros() <= ageMicros) {
        title.expireListings(ageMicros);
        changeCount++;
        listener.accept(title);
      }
      scheduleExpiry(title);
    }
  }

  private void scheduleExpiry(Title title) {
    if (title.getNextExpiryMicros() < nextExpiryMicros) {
      nextExpiryMicros = title.getNextExpiryMicros();
      expiryTimer.scheduleAtAge(nextExpiryMicros);
    }
  }
}
