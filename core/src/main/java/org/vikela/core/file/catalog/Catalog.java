package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;

/** The titles that a device knows of. An ended title stays, so that old news cannot revive it. */
public final class Catalog {
  /**
   * Added to the revision of a statement that ends a listing, so that concurrent edits do not
   * revive it.
   */
  static final long END_REVISION_INCREMENT = 1_000;

  /** Bounds the size of a statement. A listing that it omits stays unordered. */
  private static final int MAX_EARLIER_LISTINGS = 16;

  private final Kernel kernel;
  private final int ownIndex;
  private final PublisherLogs logs;
  private final RetractionCounts retractionCounts;
  private final WithdrawnTitles withdrawnTitles;
  private final Confirmation confirmation;
  private final Timers.Timer expiryTimer;
  private final List<Title> titles = new ArrayList<>();
  private final KeyOrder keyOrder = new KeyOrder();
  private final AssignmentIndex assignments = new AssignmentIndex();
  private final AlertIndex alerts = new AlertIndex();
  private final VersionChains versions = new VersionChains(this::findTitle);
  private final NameRevisions nameRevisions = new NameRevisions();
  private final OwnVersions ownVersions = new OwnVersions(this::getTitle, this::isOwnLog);
  private final Requirements requirements = new Requirements(titles, versions);
  private long changeCount;
  private Consumer<Title> listener = title -> {};
  private @Nullable TitleIndex index;
  private long nextExpiryMicros = Long.MAX_VALUE;

  public Catalog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    retractionCounts = new RetractionCounts(kernel);
    Suspensions suspensions = new Suspensions(kernel.getClock(), membership);
    withdrawnTitles = new WithdrawnTitles(kernel, suspensions, this::findWithdrawal);
    expiryTimer = kernel.getTimers().createTimer(this::expireTitles);
    logs =
        new PublisherLogs(
            kernel, membership, suspensions, this::applyEntries, retractionCounts::addSuspended);
    kernel.addAgeListener(this::onDowntimeProved);
    ownIndex = membership.getSelf().index();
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

  /** Returns every title, by slot. */
  public List<Title> getTitles() {
    return Collections.unmodifiableList(titles);
  }

  public Title getTitle(int slot) {
    return titles.get(slot);
  }

  private Title getTitle(Listing listing) {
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

  /** Returns whether this device started {@code log} after it was last fenced. */
  public boolean isOwnLog(LogId log) {
    return log.publisherIndex() == ownIndex && log.incarnation() == kernel.getIncarnation();
  }

  /** Returns the current titles in key order, which devices with equal logs agree on. */
  public TitleIndex getIndex() {
    if (index == null) {
      index = new TitleIndex(keyOrder.listSlots(), titles.size());
    }
    return index;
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
    if (listing.state() != FileState.REPLACED || getTitle(listing).isWithdrawnAfter(listing)) {
      return false;
    }
    Listing latest = versions.findLatest(listing);
    return latest == null
        || latest.state() == FileState.EXPIRED
        || !listSuccessors(listing).stream().allMatch(isWhole);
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

  /** Lists a title in this device's log for {@code ttlMicros} from now. */
  public void publishTitle(
      FileDescriptor descriptor,
      Labels labels,
      long ttlMicros,
      List<String> requiredNames,
      int optionalNameCount) {
    List<Long> hashes = requiredNames.stream().map(Listing::hashName).collect(Collectors.toList());
    Title known = findTitle(descriptor.id());
    List<Long> earlierKeys = known == null ? List.of() : listOverriddenKeys(known, labels.name());
    appendListing(descriptor, labels, ttlMicros, hashes, optionalNameCount, earlierKeys);
  }

  /** Repeats this device's {@code listing} as a live one, with {@code labels} of the same name. */
  public void relabelListing(Listing listing, Labels labels) {
    TitleStatement previous = listing.statement();
    appendListing(
        previous.descriptor(),
        labels,
        getRemainingMicros(listing),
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

  /** Signs an assignment, unless an equal one is in force. */
  public void assignTitle(FileId id, VillageSet villages) {
    if (!assignments.getVillages(id).equals(villages)) {
      logs.appendStatement(assignments.createAssignment(id, villages));
    }
  }

  /** Appends {@code alert}, which expires {@code extensionMicros} after its signed lifetime. */
  public void publishAlert(AlertStatement alert, long extensionMicros) {
    logs.appendStatement(alert, extensionMicros);
  }

  /** Returns at least 1, or {@link PublishOptions#NO_EXPIRY}. */
  public long getRemainingMicros(Listing listing) {
    return listing.expiryMicros() == PublishOptions.NO_EXPIRY
        ? PublishOptions.NO_EXPIRY
        : Math.max(1, listing.expiryMicros() - kernel.getClock().getAgeMicros());
  }

  private void appendListing(
      FileDescriptor descriptor,
      Labels labels,
      long ttlMicros,
      List<Long> nameHashes,
      int optionalNameCount,
      List<Long> earlierListingKeys) {
    Title title = findTitle(descriptor.id());
    Listing previous = title == null ? null : title.findListing(ownIndex, labels.name());
    logs.appendStatement(
        new TitleStatement(
            descriptor,
            labels,
            getNextRevision(descriptor),
            ttlMicros,
            null,
            nameHashes,
            "",
            null,
            getWithdrawalCount(descriptor),
            previous == null ? 0 : previous.retractionCount(),
            "",
            List.of(),
            title == null ? List.of() : title.listWithdrawalKeys(),
            getNextNameRevision(descriptor.id(), labels.name()),
            optionalNameCount,
            earlierListingKeys));
  }

  private void retractListing(
      Listing listing, @Nullable FileId replacedBy, String successorName, String reason) {
    TitleStatement previous = listing.statement();
    FileDescriptor descriptor = previous.descriptor();
    boolean own = listing.getPublisherIndex() == ownIndex;
    List<Long> remainingKeys =
        getTitle(listing).getListings().stream()
            .filter(other -> other.isLive() && !other.equals(listing))
            .map(Listing::getStatementKey)
            .collect(Collectors.toList());
    boolean titleWithdrawn = replacedBy == null && remainingKeys.isEmpty();
    logs.appendStatement(
        new TitleStatement(
            descriptor,
            listing.labels(),
            (own ? getNextRevision(descriptor) : listing.revision() + 1) + END_REVISION_INCREMENT,
            replacedBy == null ? 0 : getRemainingMicros(listing),
            replacedBy,
            // The listing's publisher needs these if it must list it again to break a cycle.
            own || replacedBy == null ? List.of() : previous.requiredNameHashes(),
            reason,
            own ? null : listing.log(),
            getWithdrawalCount(descriptor) + (titleWithdrawn ? 1 : 0),
            listing.retractionCount() + 1,
            successorName,
            remainingKeys,
            getTitle(listing).listWithdrawalKeys(),
            // A live listing of release 0.4.0 has no revision that orders it after the ended ones.
            own && listing.isLive() && replacedBy == null
                ? getNextNameRevision(descriptor.id(), listing.name())
                : 0,
            own || replacedBy == null ? 0 : previous.optionalNameCount(),
            !own && listing.isLive() ? listEarlierVersionKeys(listing) : List.of()));
  }

  private void addRequiredTitles(Listing dependent, List<Title> required) {
    requirements.listLiveFiles(dependent).forEach(listing -> required.add(getTitle(listing)));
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
            listNamedListings(live.getPublisherIndex(), live.name()).stream()
                .filter(listing -> !listing.isLive() && listing.replacedBy() == null));
  }

  private long getWithdrawalCount(FileDescriptor descriptor) {
    Title title = findTitle(descriptor.id());
    return title == null ? 0 : Listing.getMaxWithdrawalCount(title.getListings());
  }

  private long getNextRevision(FileDescriptor descriptor) {
    Title title = findTitle(descriptor.id());
    long revision = 0;
    for (Listing listing : title == null ? List.<Listing>of() : title.getListings()) {
      if (isOwnLog(listing.log())) {
        revision = Math.max(revision, listing.revision());
      }
    }
    return revision + 1;
  }

  private long getNextNameRevision(FileId id, String name) {
    return listNamedListings(ownIndex, name).stream()
        .filter(listing -> !listing.statement().descriptor().id().equals(id))
        .mapToLong(listing -> Math.min(Integer.MAX_VALUE, nameRevisions.getRevision(listing) + 1))
        .max()
        .orElse(0);
  }

  private List<Listing> listNamedListings(int publisherIndex, String name) {
    long nameHash = Listing.hashName(name);
    return titles.stream()
        .flatMap(title -> title.getListings().stream())
        .filter(
            listing ->
                listing.getPublisherIndex() == publisherIndex && listing.nameHash() == nameHash)
        .collect(Collectors.toList());
  }

  private void onDowntimeProved() {
    if (nextExpiryMicros != Long.MAX_VALUE) {
      List<HashedEntry> entries = new ArrayList<>();
      logs.getHeads().keySet().forEach(log -> entries.addAll(logs.listEntries(log)));
      entries.removeIf(
          entry -> logs.getSuspensions().isSuspended(entry.log(), entry.getSequence()));
      applyEntries(entries);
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
      if (listing.isRetracted()) {
        withdrawnTitles.onListingRetracted(listing, hashed.getHash());
      }
      if (listing.getPublisherIndex() == ownIndex) {
        ownVersions.addListing(listing, hashed.getSequence(), entry.expiryMicros());
      }
      applyListing(listing, changed);
    } else if (entry.statement() instanceof Assignment assignment) {
      assignments.addAssignment(log, assignment);
    } else if (entry.statement() instanceof AlertStatement alert) {
      alerts.addEntry(new AlertIndex.Entry(alert, log.publisherIndex(), entry.expiryMicros()));
      if (alert.ttlMicros() == 0) {
        withdrawnTitles.onAlertWithdrawn(alert.id(), log, hashed.getHash());
      }
    }
  }

  private void applyListing(Listing listing, Set<Title> changed) {
    FileDescriptor descriptor = listing.statement().descriptor();
    Title known = findTitle(descriptor.id().word0());
    Title title = known != null ? known : addTitle(descriptor);
    if (title.getDescriptor().hasSameContent(descriptor)) {
      int previousCount = title.getRetractionCount();
      title.addListing(listing.applyExpiry(kernel.getClock().getAgeMicros()));
      nameRevisions.addListing(listing);
      retractionCounts.addRetractions(title, title.getRetractionCount() - previousCount);
      withdrawnTitles.onTitleChanged(title);
      scheduleExpiry(title);
      changed.add(title);
      assignments.addListing(title, listing);
    }
  }

  private Title addTitle(FileDescriptor descriptor) {
    Title title = new Title(titles.size(), descriptor, kernel.getSettings().fileScale());
    titles.add(title);
    keyOrder.addKey(title.getKey(), title.getSlot());
    index = null;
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
