package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.FormArchive;
import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.cache.Demand;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.file.storage.ContentWriter;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.file.storage.CopyRecovery;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;

/** Loads a device's files, and keeps copies and requests consistent with the catalog. */
public final class LocalFiles implements ContentWriter.Listener {
  private static final int MAX_ANNOUNCED_COUNT = 32;

  private final DeviceClock clock;
  private final Transaction transaction;
  private final Membership membership;
  private final Catalog catalog;
  private final Copies copies;
  private final CacheKnowledge knowledge;
  private final ContentReader reader;
  private final ContentWriter writer;
  private final Requests requests;
  private final AssignedTitles assignedTitles;
  private final AlertInbox alerts;
  private final CatalogEditor editor;
  private final Custody custody;
  private final VillageCache villageCache;
  private final Removals removals;
  private final EndedCopies endedCopies;
  private final SuspendedCopies suspendedCopies;
  private final DownloadPlanner planner;
  private final CacheSpace space;
  private final Publisher publisher;
  private final LibraryView view;
  private final Maintenance maintenance;
  private final ForeignTitles foreignTitles;

  /** The titles whose requests stay open until an entry, possibly of another title, arrives. */
  private final Set<Title> unresolvedTitles = new LinkedHashSet<>();

  /** See {@link Publisher#findRevivedListing}. Their copies stay until the catalog is confirmed. */
  private final Set<Title> revivedTitles = new LinkedHashSet<>();

  private int registeredTitleCount;
  private long changeCount;
  private long enrolledPublisherCount;

  public LocalFiles(
      Kernel kernel, Membership membership, FormArchive forms, CachePolicy.Factory policyFactory) {
    this.membership = membership;
    clock = kernel.getClock();
    transaction = kernel.getTransaction();
    int ownIndex = membership.getSelf().index();
    long cacheBytes = kernel.getSettings().cacheBytes();
    catalog = new Catalog(kernel, membership);
    copies = new Copies(kernel, catalog);
    knowledge = new CacheKnowledge(kernel.getClock(), membership, cacheBytes);
    CachePolicy policy = policyFactory.createPolicy(knowledge);
    reader = new ContentReader(copies);
    writer = new ContentWriter(kernel, copies, reader, this);
    requests = new Requests(kernel, catalog, ownIndex);
    Audiences audiences = new Audiences(membership);
    assignedTitles = new AssignedTitles(catalog, copies, reader, audiences);
    alerts = new AlertInbox(kernel, membership, catalog, audiences);
    editor = new CatalogEditor(membership, kernel.getEntropy(), catalog, audiences);
    BooleanSupplier isHub =
        () ->
            membership.getSettings().hubs().stream().anyMatch(hub -> hub.deviceIndex() == ownIndex);
    PinQuota quota = new PinQuota(copies, knowledge, cacheBytes);
    custody =
        new Custody(
            catalog, copies, knowledge.getEvidence(), quota, ownIndex, policy.usesCustody(), isHub);
    villageCache =
        new VillageCache(
            copies,
            knowledge.getVillageCopies(),
            quota,
            ownIndex,
            title ->
                policy.usesCustody()
                    && !isHub.getAsBoolean()
                    && !catalog.getScopes().isForeign(title));
    foreignTitles = new ForeignTitles(catalog, copies, requests, alerts);
    FormArchiver formArchiver = new FormArchiver(forms, reader);
    endedCopies = new EndedCopies(catalog, copies, requests, assignedTitles, alerts, formArchiver);
    removals = new Removals(kernel, copies, custody, assignedTitles);
    planner =
        new DownloadPlanner(
            catalog,
            copies,
            requests,
            assignedTitles,
            removals,
            endedCopies,
            policy,
            quota,
            cacheBytes);
    suspendedCopies = new SuspendedCopies(catalog.getLogs().getSuspensions(), copies);
    space =
        new CacheSpace(
            kernel,
            copies,
            requests,
            custody,
            planner,
            endedCopies,
            suspendedCopies,
            knowledge.getDemand());
    publisher = new Publisher(kernel, membership, catalog, copies, reader, space, editor);
    view =
        new LibraryView(membership, catalog, copies, requests, assignedTitles, space, cacheBytes);
    maintenance = new Maintenance(kernel, catalog, copies, reader, knowledge);

    Upload.deleteInterrupted(transaction, copies);
    suspendedCopies.deleteDiscarded();
    catalog.getTitles().forEach(this::registerTitle);
    maintenance.loadKnowledge();
    new CopyRecovery(transaction, catalog, copies, writer).recoverCopies();
    catalog.getTitles().stream()
        .filter(title -> publisher.findRevivedListing(title) != null)
        .forEach(revivedTitles::add);
    restateRevivedTitles();
    catalog.getTitles().forEach(this::onTitleChanged);
    catalog.setListener(this::onTitleChanged);
    // Another round fetches the pages that a new publisher's entry makes verifiable.
    membership.addListener(
        member -> enrolledPublisherCount += member.enrolment().publisher() ? 1 : 0);
  }

  public DeviceClock getClock() {
    return clock;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Copies getCopies() {
    return copies;
  }

  public CacheKnowledge getKnowledge() {
    return knowledge;
  }

  public ContentReader getReader() {
    return reader;
  }

  public ContentWriter getWriter() {
    return writer;
  }

  public Requests getRequests() {
    return requests;
  }

  public Custody getCustody() {
    return custody;
  }

  public VillageCache getVillageCache() {
    return villageCache;
  }

  public Removals getRemovals() {
    return removals;
  }

  public CacheSpace getSpace() {
    return space;
  }

  public DownloadPlanner getPlanner() {
    return planner;
  }

  public Publisher getPublisher() {
    return publisher;
  }

  public CatalogEditor getEditor() {
    return editor;
  }

  public AlertInbox getAlerts() {
    return alerts;
  }

  public List<AssignedItem> listAssignedItems() {
    List<AssignedItem> items = new ArrayList<>(alerts.listItems());
    items.addAll(assignedTitles.listItems());
    return items;
  }

  /** Returns the titles that are assigned to this device, and that it lacks and has room for. */
  public List<Title> listAwaitedAssignments() {
    List<Title> titles = assignedTitles.listMissingTitles();
    titles.removeIf(title -> space.findObstacle(title) != null);
    return titles;
  }

  /**
   * Returns the oldest open requests and then the awaited assignments, as news for a peer.
   *
   * @param withRepairs whether the damaged and missing pinned copies follow
   */
  public List<Demand> listDemands(boolean withRepairs) {
    List<Demand> demands = requests.listDemands();
    int ownIndex = membership.getSelf().index();
    Set<Title> titles = new LinkedHashSet<>(listAwaitedAssignments());
    if (withRepairs) {
      copies.getAll().stream()
          .filter(copy -> copy.isPinned() && !copy.isWhole())
          .forEach(copy -> titles.add(copy.getTitle()));
    }
    for (Title title : titles) {
      demands.add(Demand.createOwn(title.getSlot(), title.getKey(), ownIndex, 0, Long.MAX_VALUE));
    }
    if (demands.size() > MAX_ANNOUNCED_COUNT) {
      demands.removeIf(demand -> space.findObstacle(catalog.getTitle(demand.slot())) != null);
    }
    if (demands.size() > MAX_ANNOUNCED_COUNT) {
      // The oldest may be for titles that no peer has, so the others take turns by the hour.
      int fixedCount = MAX_ANNOUNCED_COUNT / 2;
      List<Demand> others = demands.subList(fixedCount, demands.size());
      long hourCount = clock.getAgeMicros() / Micros.HOUR;
      Collections.rotate(others, (int) -(hourCount * fixedCount % others.size()));
    }
    return new ArrayList<>(demands.subList(0, Math.min(MAX_ANNOUNCED_COUNT, demands.size())));
  }

  public LibraryView getView() {
    return view;
  }

  /**
   * Returns how many copies were completed, titles requested and publishers enrolled since
   * start-up.
   */
  public long getChangeCount() {
    return changeCount + enrolledPublisherCount;
  }

  public long getEnrolledPublisherCount() {
    return enrolledPublisherCount;
  }

  /** Opens a request. A whole copy completes it only if it still verifies. */
  public void openRequest(FileId id, long ttlMicros) {
    Arguments.validateTtl(ttlMicros);
    removals.cancelRemoval(id);
    Title title = catalog.findTitle(id);
    if (title != null && copies.isWhole(title)) {
      reader.verifyChunks(copies.getOrCreateCopy(title));
    }
    requests.openRequest(id, ttlMicros);
    if (title != null) {
      settleRequest(title);
    }
    changeCount += requests.isOpen(id) ? 1 : 0;
  }

  /** Exempts a title from eviction and downloads it, or ends that. */
  public void setKept(FileId id, boolean kept) {
    Title title = catalog.findTitle(id);
    if (title == null) {
      throw Arguments.createNotFound(id);
    }
    Copy copy = kept && title.isLive() ? copies.getOrCreateCopy(title) : copies.findCopy(title);
    if (copy != null) {
      changeCount += kept && !copy.isWhole() ? 1 : 0;
      copies.commitFlag(copy, Copy.Flag.KEPT, kept);
    }
  }

  /** Cancels the request for a title, and deletes its copy as soon as custody allows. */
  public void removeCopy(FileId id) {
    Title title = catalog.findTitle(id);
    if (title == null) {
      throw Arguments.createNotFound(id);
    }
    removals.removeTitle(title);
    requests.endRequest(id, RequestState.CANCELLED);
    changeCount++;
  }

  /** Reads verified content for the app, or returns null if its chunk is corrupt. */
  public byte @Nullable [] readContent(FileId id, long offset, int maxLength) {
    Title title = catalog.findTitle(id);
    if (title == null || !copies.isWhole(title)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "the file is not whole on this device; its state is "
              + view.getFile(id).state().name().toLowerCase(Locale.ROOT));
    }
    FileLayout layout = title.getLayout();
    Arguments.validateRange(offset, maxLength, layout.getContentBytes());
    if (offset == layout.getContentBytes()) {
      return new byte[0];
    }
    knowledge.getDemand().recordAppUse(title.getSlot());
    int chunkIndex = layout.findChunkAt(offset);
    int start = (int) (offset - layout.getStoredOffset(chunkIndex));
    byte[] chunk =
        reader.readChunk(
            title, chunkIndex, maxLength < layout.getStoredChunkBytes(chunkIndex) - start);
    return chunk == null
        ? null
        : Arrays.copyOfRange(chunk, start, start + Math.min(maxLength, chunk.length - start));
  }

  /** Acts on a catalog that has all of a peer's entries. */
  public void onCatalogReconciled() {
    if (catalog.getConfirmation().isConfirmed()) {
      endedCopies.listRetainedTitles().forEach(publisher::breakReplacementCycle);
    }
    restateRevivedTitles().forEach(this::onTitleChanged);
  }

  /** Returns the titles that no longer wait. A peer's entries may have ended their old names. */
  private List<Title> restateRevivedTitles() {
    if (!catalog.getConfirmation().isConfirmed()) {
      return List.of();
    }
    List<Title> titles = new ArrayList<>(revivedTitles);
    revivedTitles.clear();
    for (Title title : titles) {
      Listing revived = publisher.findRevivedListing(title);
      if (revived != null) {
        catalog.getSigner().relabelListing(revived, revived.labels());
      }
    }
    return titles;
  }

  /** Commits partial downloads, and acts on the evidence that the session brought. */
  public void onSessionClosed() {
    writer.commitProgress();
    reader.clearCache();

    copies.getAll().forEach(custody::reviewCopy);
    suspendedCopies.deleteDiscarded();
    space.evictExcess();
    maintenance.runDueTasks();
    foreignTitles.releaseTitles();
  }

  @Override
  public void onChunkVerified(Title title, long nominalBytes) {
    requests.countReceivedBytes(title.getId(), nominalBytes);
    knowledge.getDemand().recordReference(title.getSlot());
  }

  @Override
  public void onCopyCompleted(Copy copy) {
    changeCount++;
    knowledge.getDemand().recordReference(copy.getTitle().getSlot());
    custody.onCopyCompleted(copy);
    villageCache.reviewCopy(copy);
    alerts.recordHeld(copy.getTitle());
    settleRequest(copy.getTitle());
    endedCopies.reviewCopies(copy.getTitle());
  }

  @Override
  public void onHashMismatch(Copy copy) {
    planner.markInconsistent(copy.getTitle());
    copies.deleteCopy(copy, FileEvent.LossReason.CORRUPT);
    settleRequest(copy.getTitle());
  }

  private void onTitleChanged(Title title) {
    while (registeredTitleCount < catalog.getTitles().size()) {
      registerTitle(catalog.getTitle(registeredTitleCount));
    }
    if (revivedTitles.contains(title) && publisher.findRevivedListing(title) != null) {
      return;
    }
    if (catalog.mayHaveEnded(title)) {
      // Custodians may have deleted their copies, even if the title is live again.
      knowledge.clearHolders(title.getSlot());
    }
    copies.attachUnlistedCopy(title);
    Copy copy = copies.findCopy(title);
    Listing own = title.findListing(membership.getSelf().index());
    if (own != null && own.isLive()) {
      // A publisher that lost its disk learns its titles from peers, and downloads them again.
      copies.commitFlag(copies.getOrCreateCopy(title), Copy.Flag.PUBLISHED, true);
      copies.commitFlag(copies.getOrCreateCopy(title), Copy.Flag.CUSTODY, true);
    } else if (own != null && copy != null && copy.isPublished()) {
      copies.commitFlag(copy, Copy.Flag.PUBLISHED, false);
      transaction.audit(new FileEvent.PublicationEnded(title.getId(), own.state()));
    }
    if (title.isLive()
        && requests.takeRetractedDelivery(title.getId())
        && !copies.isWhole(title)
        && catalog.hasSuspendedRetraction(title)) {
      copies.commitFlag(copies.getOrCreateCopy(title), Copy.Flag.NEEDED, true);
    }
    endedCopies.reviewCopies(title);
    List<Title> unsettled = new ArrayList<>(unresolvedTitles);
    unresolvedTitles.clear();
    unsettled.add(title);
    unsettled.forEach(this::settleRequest);
  }

  /**
   * Ends the open request for {@code title} if its file is whole, was replaced or cannot be
   * obtained.
   */
  private void settleRequest(Title title) {
    if (!requests.isOpen(title.getId())) {
      return;
    }
    DemandTable demand = knowledge.getDemand();
    demand.countRequester(
        Demand.createOwn(title.getSlot(), title.getKey(), membership.getSelf().index(), 0, 0));
    if (copies.isWhole(title)) {
      requests.endRequest(title.getId(), RequestState.COMPLETE);
      demand.recordAppUse(title.getSlot());
    } else if (!planner.isObtainable(title) && catalog.isUnresolved(title)) {
      unresolvedTitles.add(title);
    } else if (!planner.isObtainable(title)) {
      Title latest = title.isLive() ? null : catalog.getVersions().findLiveVersion(title);
      if (latest == null) {
        requests.endRequest(title.getId(), RequestState.UNDELIVERABLE);
      } else {
        removals.cancelRemoval(latest.getId());
        requests.redirectRequest(title.getId(), latest.getId());
        settleRequest(latest);
        changeCount++;
      }
    }
  }

  private void registerTitle(Title title) {
    registeredTitleCount++;
    copies.attachUnlistedCopy(title);
    knowledge.addTitle(title.getSlot(), title.getSizeBytes());
    Member origin = membership.findMember(title.getMainListing().getPublisherIndex());
    if (origin != null && membership.isOfOwnVillage(origin)) {
      knowledge.getReplicas().markPublishedInVillage(title.getSlot());
    }
  }
}
