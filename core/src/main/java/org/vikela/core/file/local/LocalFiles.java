package org.vikela.core.file.local;

import org.vikela.core.cache.Demand;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.storage.ContentWriter;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;

/** Loads a device's files, and keeps copies and requests consistent with the catalog. */
public final class LocalFiles implements ContentWriter.Listener {
  private final FileStore store;
  private final Requests requests;
  private final Custody custody;
  private final CacheSpace space;
  private final DownloadPlanner planner;
  private final ContentWriter writer;
  private final Publisher publisher;
  private final Maintenance maintenance;
  private int registeredTitleCount;
  private long completedCopyCount;

  public LocalFiles(Kernel kernel, Membership membership) {
    store = FileStore.load(kernel, membership);
    requests = new Requests(store);
    custody = new Custody(store);
    space = new CacheSpace(store, requests, custody);
    planner = new DownloadPlanner(store, requests);
    writer = new ContentWriter(store.copies(), store.reader(), this);
    publisher = new Publisher(store, space);
    maintenance = new Maintenance(store, space);
    store.catalog().getTitles().forEach(this::onTitleChanged);
    store.catalog().setListener(this::onTitleChanged);
    maintenance.loadKnowledge();
  }

  public FileStore getStore() {
    return store;
  }

  public Requests getRequests() {
    return requests;
  }

  public Custody getCustody() {
    return custody;
  }

  public CacheSpace getSpace() {
    return space;
  }

  public DownloadPlanner getPlanner() {
    return planner;
  }

  public ContentWriter getWriter() {
    return writer;
  }

  public Publisher getPublisher() {
    return publisher;
  }

  public Maintenance getMaintenance() {
    return maintenance;
  }

  /** Returns how many downloads have completed since start-up. */
  public long getCompletedCopyCount() {
    return completedCopyCount;
  }

  public void openRequest(FileId id, long ttlMicros) {
    Arguments.validateTtl(ttlMicros);
    requests.openRequest(id, ttlMicros);
    settleRequest(id);
  }

  /** Ends the open request for {@code id} if its file is whole or cannot be obtained. */
  public void settleRequest(FileId id) {
    Title title = requests.isOpen(id) ? store.catalog().findTitle(id) : null;
    if (title == null) {
      return;
    }
    DemandTable demand = store.knowledge().getDemand();
    demand.countRequester(
        Demand.createOwn(title.getSlot(), title.getKey(), store.getOwnIndex(), 0, 0));
    if (store.copies().isWhole(title)) {
      requests.endRequest(id, RequestState.COMPLETE);
      demand.recordAppUse(title.getSlot());
    } else if (!planner.isObtainable(title)) {
      requests.endRequest(id, RequestState.UNDELIVERABLE);
    }
  }

  @Override
  public void onBytesStored(Title title, long nominalBytes) {
    requests.countReceivedBytes(title.getId(), nominalBytes);
    store.knowledge().getDemand().recordReference(title.getSlot());
  }

  @Override
  public void onCopyCompleted(Copy copy) {
    completedCopyCount++;
    custody.reviewCopy(copy);
    settleRequest(copy.getTitle().getId());
  }

  @Override
  public void onHashMismatch(Copy copy) {
    planner.markInconsistent(copy.getTitle());
    deleteCopy(copy, FileEvent.LossReason.CORRUPT);
    settleRequest(copy.getTitle().getId());
  }

  private void onTitleChanged(Title title) {
    if (title.getSlot() == registeredTitleCount) {
      registerTitle(title);
    }
    Copy copy = store.copies().findCopy(title);
    Title.Listing own = title.findListing(store.getOwnIndex());
    if (own != null && own.isLive() && store.policy().usesCustody()) {
      // A publisher that lost its disk learns its titles from peers, and downloads them again.
      store.copies().setPinned(store.copies().markPublished(title), true);
    } else if (own != null && !own.isLive() && copy != null && copy.isPublished()) {
      store.copies().endPublication(copy, own.state());
    }
    if (copy != null && !title.isLive()) {
      deleteCopy(copy, FileEvent.LossReason.valueOf(title.getMainListing().state().name()));
    }
    settleRequest(title.getId());
  }

  private void registerTitle(Title title) {
    registeredTitleCount++;
    store.knowledge().addTitle(title.getSlot(), title.getSizeBytes());
    Member origin = store.membership().findMember(title.getMainListing().log().publisherIndex());
    boolean local =
        origin != null && origin.villageIndex() == store.membership().getSelf().villageIndex();
    if (local && store.policy().usesCustody()) {
      store.knowledge().getReplicas().markPublishedInVillage(title.getSlot());
    }
  }

  private void deleteCopy(Copy copy, FileEvent.LossReason reason) {
    store.copies().deleteCopy(copy, new FileEvent.CopyLost(copy.getTitle().getId(), reason, 0, 0));
  }
}
