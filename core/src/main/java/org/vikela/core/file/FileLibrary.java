package org.vikela.core.file;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.FormArchive;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.discovery.Neighborhood;
import org.vikela.core.file.catalog.ChangeListing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.local.CacheSpace;
import org.vikela.core.file.local.LibraryView;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Publisher;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.LibraryStatus;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.file.transfer.AlertRelay;
import org.vikela.core.file.transfer.FileProtocol;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Sessions;

/** The app's interface to files. A refused call throws a {@code RequestRejectedException}. */
public final class FileLibrary {
  public static final List<Parameter> PARAMETERS = List.of(CacheSpace.FLASH_RESERVE_BYTES);
  public static final long DEFAULT_REQUEST_TTL_MICROS = 7 * Micros.DAY;

  private final LocalFiles files;
  private final LibraryView view;
  private final FileProtocol protocol;
  private final Neighborhood neighborhood;
  private final Alerts alerts;
  private final SeenTitles seenTitles;
  private final ChangeListing changes;
  private final TitleExporter exporter;
  private final TitleImporter importer;

  public FileLibrary(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      FormArchive forms,
      CachePolicy.Factory caching) {
    // A device must load on a full disk. The next load repeats whatever was not committed.
    files =
        kernel
            .getTransaction()
            .callDeferred(() -> new LocalFiles(kernel, membership, forms, caching));
    view = files.getView();
    neighborhood = sessions.getNeighborhood();
    protocol =
        new FileProtocol(
            files,
            sessions,
            membership,
            kernel.getSettings().fileScale(),
            discovery::getSpareJoules);
    sessions.register(Channel.FILE, protocol);
    sessions.register(
        Channel.ALERT,
        session ->
            new AlertRelay(
                session, files.getCatalog(), kernel.getClock(), protocol::announceChange));
    files.getCatalog().getAlerts().setChangeListener(sessions.getNarrowband()::pollAll);
    files.getAlerts().setArrivalListener(discovery::recordAlert);
    alerts = new Alerts(files.getEditor(), files.getAlerts(), protocol, kernel.getClock());
    seenTitles = new SeenTitles(kernel.getTransaction());
    changes = new ChangeListing(files.getCatalog(), membership, kernel.getClock());
    exporter = new TitleExporter(kernel, membership, files.getCatalog(), files.getReader());
    importer = new TitleImporter(kernel, membership, files, protocol::announceChange);
  }

  /** Starts an upload and returns its id. A restart discards unfinished uploads. */
  public long beginPublish(PublishOptions options) {
    return files.getPublisher().beginUpload(options);
  }

  /** Appends stored bytes; keep each call to a few megabytes. After a refusal, abort the upload. */
  public void appendPublish(long uploadId, byte[] bytes) {
    files.getPublisher().appendBytes(uploadId, bytes);
  }

  /** Signs and saves the title. After a refusal, abort the upload. */
  public FileInfo finishPublish(long uploadId) {
    return finishPublish(uploadId, 0);
  }

  /** Saves a title whose time to live is {@code extensionMicros} longer than requested. */
  public FileInfo finishPublish(long uploadId, long extensionMicros) {
    Publisher.Publication publication =
        files.getPublisher().finishUpload(uploadId, extensionMicros);
    files.onCopyCompleted(files.getCopies().getOrCreateCopy(publication.title()));
    protocol.announceChange();
    return view.getNamedFile(publication.title().getId(), publication.name());
  }

  /** Deletes what an upload has stored; does nothing for an unknown {@code uploadId}. */
  public void abortPublish(long uploadId) {
    files.getPublisher().abortUpload(uploadId);
  }

  /** Withdraws any publisher's title under all its names, with no reason. */
  public FileInfo withdrawFile(FileId id) {
    return withdrawFile(id, null, "");
  }

  /**
   * Withdraws any publisher's title under {@code name}, or under all names if null. The devices
   * that held it show {@code reason}, which may be empty.
   */
  public FileInfo withdrawFile(FileId id, @Nullable String name, String reason) {
    files.getEditor().withdrawTitle(id, name, reason);
    protocol.announceChange();
    return name == null ? view.getFile(id) : view.getNamedFile(id, name);
  }

  /** Refuses with the code {@code title_replaced} if a live version has taken {@code name}. */
  public void requireUnreplaced(FileId id, String name) {
    files.getEditor().requireUnreplaced(id, name);
  }

  /** Sets the devices that fetch and keep any publisher's live title, and its later versions. */
  public FileInfo assignFile(FileId id, Audience audience) {
    files.getEditor().assignTitle(id, audience);
    protocol.announceChange();
    return view.getFile(id);
  }

  /** Sets the {@code course} and {@code language}, unless null, of this device's live title. */
  public FileInfo labelFile(
      FileId id, String name, @Nullable String course, @Nullable String language) {
    files.getEditor().labelTitle(id, name, course, language);
    protocol.announceChange();
    return view.getNamedFile(id, name);
  }

  /** Sets the {@code contentKey} of this device's live listings of title {@code id}. */
  public void setContentKey(FileId id, String contentKey) {
    files.getEditor().setContentKey(id, contentKey);
    protocol.announceChange();
  }

  /** Returns the active alerts and the live versions that are assigned to any device. */
  public List<AssignedItem> listAssignedItems() {
    return files.listAssignedItems();
  }

  public Alerts getAlerts() {
    return alerts;
  }

  /** Returns each name of each title in the catalog, and the titles that were requested by hash. */
  public List<FileInfo> listFiles() {
    return view.listFiles();
  }

  /** Returns each name of each title in the catalog, once for each publisher that listed it. */
  public List<FileInfo> listPublications() {
    return view.listPublications();
  }

  public @Nullable FileInfo findFile(FileId id) {
    return view.findFile(id);
  }

  /** Returns the withdrawal of a title with {@code contentKey}, unless that title is live again. */
  public FileInfo.@Nullable Withdrawal findWithdrawal(String contentKey) {
    return view.findWithdrawal(contentKey);
  }

  /** Returns the live titles that the live listings of {@code id} require. */
  public List<FileId> listRequiredIds(FileId id) {
    Title title = files.getCatalog().findTitle(id);
    return title == null
        ? List.of()
        : files.getCatalog().listRequiredTitles(title).stream()
            .map(Title::getId)
            .collect(Collectors.toList());
  }

  /** Returns false from an old, empty or damaged disk until a peer has updated the catalog. */
  public boolean isCatalogConfirmed() {
    return files.getCatalog().getConfirmation().isConfirmed();
  }

  /** Opens a request, or extends the open one. The catalog entry may arrive later. */
  public FileInfo requestFile(FileId id, long ttlMicros) {
    files.openRequest(id, ttlMicros);
    return announceIfMissing(id);
  }

  /** Cancels the open request, if there is one. */
  public FileInfo cancelRequest(FileId id) {
    files.getRequests().endRequest(id, RequestState.CANCELLED);
    return view.getFile(id);
  }

  /** Downloads a title in the catalog and each of its later versions, and never evicts them. */
  public FileInfo keepFile(FileId id) {
    files.setKept(id, true);
    return announceIfMissing(id);
  }

  /** Reverses {@link #keepFile}. */
  public FileInfo releaseFile(FileId id) {
    files.setKept(id, false);
    return view.getFile(id);
  }

  /**
   * Returns 1 to {@code maxLength} verified bytes from {@code offset}, up to the end of one chunk,
   * or no bytes at the end of the content. Refuses with {@code CONFLICT} until the file is whole.
   *
   * @return null if the chunk is corrupt; the file is then partial until it is repaired
   */
  public byte @Nullable [] readContent(FileId id, long offset, int maxLength) {
    return files.readContent(id, offset, maxLength);
  }

  /** Deletes this device's copy once another is known to be kept. A request reverses it. */
  public FileInfo removeFile(FileId id) {
    files.removeCopy(id);
    protocol.announceChange();
    return view.getFile(id);
  }

  /**
   * Returns the titles that {@link #removeFile} has not deleted yet, as they may be last copies.
   */
  public Set<FileId> listPendingRemovals() {
    return files.getCopies().getAll().stream()
        .map(Copy::getTitle)
        .filter(files.getRemovals()::isPending)
        .map(Title::getId)
        .collect(Collectors.toSet());
  }

  /** Returns the stored entries of every handset of {@code deviceId}, in their order of arrival. */
  public List<CatalogChange> listChanges(String deviceId) {
    return changes.listChanges(deviceId);
  }

  /** Returns the stored entries that their signers' cuts do not keep. */
  public List<CatalogChange> listSuspendedChanges() {
    return changes.listSuspendedChanges();
  }

  /** Returns a name under which a suspended entry lists {@code contentKey} for another title. */
  public @Nullable String findSuspendedName(String contentKey, FileId excludedId) {
    return files.getCatalog().getLogs().getSuspensions().findName(contentKey, excludedId);
  }

  public boolean isCatalogEmpty() {
    return files.getCatalog().getLogs().getHeads().isEmpty();
  }

  public SeenTitles getSeenTitles() {
    return seenTitles;
  }

  public TitleExporter getExporter() {
    return exporter;
  }

  public TitleImporter getImporter() {
    return importer;
  }

  public LibraryStatus getStatus() {
    return view.getStatus();
  }

  /**
   * Returns what each open request or assignment lacks, by the first 64 bits of its id; unbounded
   * if unknown.
   */
  public Map<Long, Long> getMissingBytesByKey() {
    Map<Long, Long> missingBytes = new LinkedHashMap<>();
    for (FileId id : files.getRequests().getOpenIds()) {
      Title title = files.getCatalog().findTitle(id);
      missingBytes.put(
          id.word0(), title == null ? Long.MAX_VALUE : files.getCopies().getMissingBytes(title));
    }
    for (Title title : files.listAwaitedAssignments()) {
      missingBytes.put(title.getKey(), files.getCopies().getMissingBytes(title));
    }
    return missingBytes;
  }

  /**
   * Returns the size of each title that peers can download whole, by the first 64 bits of its id,
   * if {@code keyFilter} accepts those.
   */
  public Map<Long, Long> getHeldBytesByKey(LongPredicate keyFilter) {
    Map<Long, Long> heldBytes = new HashMap<>();
    for (Copy copy : files.getCopies().listCopies(keyFilter)) {
      if (copy.isWhole() && copy.getTitle().isLive()) {
        heldBytes.put(copy.getTitle().getKey(), copy.getTitle().getSizeBytes());
      }
    }
    return heldBytes;
  }

  /** Returns the energy class of sending a title of {@link #getHeldBytesByKey} in a crowd. */
  public EnergyUse selectCrowdEnergyUse(long titleKey) {
    return files
        .getCustody()
        .selectCrowdEnergyUse(Objects.requireNonNull(files.getCatalog().findTitle(titleKey)));
  }

  /** Frees flash for the host system. See {@link CacheSpace#evictBytes}. */
  public long evictBytes(long requiredBytes) {
    return files.getSpace().evictBytes(requiredBytes);
  }

  /** Only the device calls this. See {@link CacheSpace#releaseFlash}. */
  public boolean releaseFlash(boolean essential, Collection<Long> replicatedKeys) {
    return files.getSpace().releaseFlash(essential, replicatedKeys);
  }

  /**
   * Returns the keys of the copies that have another known custodian, the safest to evict first.
   */
  public List<Long> listReplicatedKeys() {
    return files.getCustody().listReplicatedKeys(this::getHeardMicros);
  }

  private long getHeardMicros(int memberIndex) {
    Neighbor neighbor = neighborhood.findNeighbor(memberIndex);
    return neighbor == null ? Long.MIN_VALUE : neighbor.getLastSeenMicros();
  }

  private FileInfo announceIfMissing(FileId id) {
    FileInfo file = view.getFile(id);
    if (!file.state().isWhole()) {
      protocol.announceChange();
    }
    return file;
  }
}
