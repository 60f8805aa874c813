package org.vikela.core.file.transfer;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.session.Conversation;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The file part of one session. In a round, the catalogs are reconciled, both ends agree on a
 * numbering of titles and exchange summaries; each then fetches what it needs. A change at either
 * end starts another round, so a long transfer delays neither a withdrawal nor a request.
 */
final class FileConversation implements Conversation {
  /** A peer with another catalog is told the keys of this many live titles at most. */
  private static final int MAX_LISTED_KEYS = 1 << 16;

  /** What a conversation leaves for other sessions. */
  @FunctionalInterface
  interface CloseListener {
    /**
     * Reports the end of a local session, or of a round or a download of a metered one.
     *
     * @param peerMissedChange whether this end changed after its last summary
     * @param gainedNews whether the session brought a whole copy or a catalog entry
     */
    void onClosed(boolean peerMissedChange, boolean gainedNews);
  }

  private final LocalFiles files;
  private final Catalog catalog;
  private final FileChannel channel;
  private final SharedScopes scopes;
  private final CatalogSync catalogSync;
  private final SummaryExchange summaries;
  private final ChunkSender sender;
  private final ChunkReceiver receiver;
  private final CloseListener closeListener;
  private final @Nullable MeteredRounds meteredRounds;
  private TitleIndex index;
  private boolean roundOpen = true;
  private boolean reconciled;
  private boolean refreshRequested;
  private boolean peerLagged;

  /** Whether a page of this round has overtaken the roster entry of its publisher. */
  private boolean pageUnverified;

  /** How much this session's pages have changed the catalog's digest. */
  private long importedDigest;

  private long reportedDigest;
  private int reportedCount;
  private long statedVersion;

  FileConversation(
      LocalFiles files,
      FileChannel channel,
      SummaryExchange summaries,
      BitSet claimedSlots,
      @Nullable MeteredRounds meteredRounds,
      CloseListener closeListener) {
    this.files = files;
    this.meteredRounds = meteredRounds;
    this.channel = channel;
    this.closeListener = closeListener;
    catalog = files.getCatalog();
    scopes = new SharedScopes(catalog.getScopes(), channel);
    catalogSync = new CatalogSync(catalog.getLogs(), channel, scopes, this::onPageExported);
    this.summaries = summaries;
    sender = new ChunkSender(channel, files.getReader(), files.getCustody());
    receiver = new ChunkReceiver(channel, files, claimedSlots);
    index = getSharedIndex();
    statedVersion = computeVersion();
    if (channel.getSession().isInitiator()) {
      sendDigest();
    }
  }

  @Override
  public void onMessage(ByteReader record) {
    RecordType type = RecordType.findType(record.readByte());
    if (type == null) {
      return;
    }
    switch (type) {
      case DIGEST ->
          onDigest(
              record.readLong(),
              record.readBoolean(),
              record.hasRemaining() && record.readBoolean());
      case SCOPES -> {
        scopes.onPeerScopes(record);
        updateScopes();
      }
      case BUCKETS -> catalogSync.onBuckets(record);
      case HEADS -> catalogSync.onHeads(record);
      case PAGE -> importPage(record);
      case PULL -> catalogSync.onPull(record, this::sendDigest);
      case KEYS -> index = TitleIndex.readKeys(record.readSection(), catalog);
      case NO_TITLES -> {
        closeRound(record.readBoolean());
        reportRound(false);
      }
      case SUMMARY -> {
        closeRound(record.readBoolean());
        receiver.setPlan(summaries.onSummary(record, index));
        reportRound(true);
      }
      case EVIDENCE -> summaries.onEvidence(record);
      case REFRESH -> refreshRequested = true;
      case FETCH -> sender.onFetch(Fetch.read(record, catalog));
      case CANCEL -> sender.onCancel(record.readLong());
      case MANIFEST -> receiver.onManifest(record);
      case PIECE -> receiver.onPiece(record);
      case DONE -> {
        receiver.onDone(record);
        reportNews();
      }
      case CUSTODY -> summaries.onCustody(record.readLong());
    }
  }

  @Override
  public boolean sendBulk() {
    if (!roundOpen
        && (refreshRequested
            || statedVersion != computeVersion()
            || (meteredRounds != null && meteredRounds.isRoundDue(receiver.isWaiting())))) {
      openRound();
    }
    return catalogSync.sendPages() || sender.sendBatch(receiver::isReceivingAbove);
  }

  /** An idle receiver would acknowledge each batch, which costs the sender a step. */
  @Override
  public boolean isBusy() {
    return receiver.isWaiting();
  }

  @Override
  public long getBacklogBytes() {
    return sender.getBacklogBytes();
  }

  @Override
  public void onClosed(boolean acknowledged) {
    receiver.onClosed();
    reportToListener();
  }

  private void reportRound(boolean withSummaries) {
    if (meteredRounds != null) {
      meteredRounds.onRoundClosed(withSummaries);
      if (withSummaries || importedDigest != reportedDigest) {
        reportToListener();
      }
    }
  }

  private void reportNews() {
    if (meteredRounds != null) {
      if (receiver.getCompletedCount() > reportedCount) {
        meteredRounds.onDownloadCompleted();
      }
      reportToListener();
    }
  }

  private void reportToListener() {
    boolean gainedNews =
        receiver.getCompletedCount() > reportedCount || importedDigest != reportedDigest;
    reportedCount = receiver.getCompletedCount();
    reportedDigest = importedDigest;
    closeListener.onClosed(meteredRounds == null && statedVersion != computeVersion(), gainedNews);
  }

  /** Returns a value that changes with whatever the peer has not learned through this session. */
  private long computeVersion() {
    long changeCount =
        meteredRounds == null
            ? files.getChangeCount() - receiver.getCompletedCount()
            : files.getEnrolledPublisherCount();
    return getSharedDigest() - importedDigest + changeCount;
  }

  private long getSharedDigest() {
    return catalog.getLogs().getDigest(scopes.getScopes());
  }

  private TitleIndex getSharedIndex() {
    return catalog.getIndex(scopes.getScopes());
  }

  /**
   * The open round reconciles the new scopes, so their digest is no change that the peer missed.
   */
  private void updateScopes() {
    long previousDigest = getSharedDigest();
    scopes.updateScopes();
    statedVersion += getSharedDigest() - previousDigest;
  }

  private void openRound() {
    roundOpen = true;
    refreshRequested = false;
    statedVersion = computeVersion();
    if (channel.getSession().isInitiator()) {
      sendDigest();
    } else {
      channel.sendControl(RecordType.REFRESH.createRecord());
    }
  }

  private void closeRound(boolean peerConfirmed) {
    roundOpen = false;
    reconciled = false;
    if (pageUnverified) {
      pageUnverified = false;
      return;
    }
    catalog
        .getConfirmation()
        .recordReconciliation(
            channel.getSession().getPeer().index(),
            peerConfirmed && scopes.includesOwnScope(),
            importedDigest != 0 && !peerLagged);
    files.onCatalogReconciled();
  }

  /** Even the best-informed peer lacks what this device has published since its restore. */
  private void onPageExported(LogId log) {
    if (!catalog.isOwnLog(log)) {
      peerLagged = true;
      catalog.getConfirmation().recordLaggingPeer(channel.getSession().getPeer().index());
    }
  }

  private void importPage(ByteReader record) {
    long previousDigest = getSharedDigest();
    pageUnverified |= !catalog.getLogs().importPage(record, channel.getSession().getPeer());
    catalog.getConfirmation().recordReceivedPage();
    importedDigest += getSharedDigest() - previousDigest;
  }

  private void sendDigest() {
    updateScopes();
    index = getSharedIndex();
    ByteWriter record =
        RecordType.DIGEST
            .createRecord()
            .writeLong(getSharedDigest())
            .writeBoolean(catalog.getConfirmation().isConfirmed());
    channel.sendControl(
        meteredRounds == null ? record : record.writeBoolean(meteredRounds.needsSummaries()));
  }

  private void onDigest(long peerDigest, boolean peerConfirmed, boolean peerNeedsSummaries) {
    roundOpen = true;
    updateScopes();
    boolean equal = peerDigest == getSharedDigest();
    if (!equal && !reconciled) {
      reconciled = true;
      catalogSync.sendBuckets();
    } else if ((meteredRounds != null && !meteredRounds.needsSummaries() && !peerNeedsSummaries)
        || getSharedIndex().isEmpty()) {
      closeRound(peerConfirmed);
      reportRound(false);
      channel.sendControl(
          RecordType.NO_TITLES
              .createRecord()
              .writeBoolean(catalog.getConfirmation().isConfirmed()));
    } else {
      index = equal ? getSharedIndex() : sendKeys();
      summaries.sendOpening(index);
    }
  }

  /** Catalogs still differ if one changed meanwhile, or if an end could not verify a page. */
  private TitleIndex sendKeys() {
    ByteWriter keys = new ByteWriter();
    catalog.getTitles().stream()
        .filter(title -> title.isLive() && scopes.getScopes().containsAny(title.getScopes()))
        .limit(MAX_LISTED_KEYS)
        .forEach(title -> keys.writeLong(title.getKey()));
    channel.sendControl(RecordType.KEYS.createRecord().writeSection(keys));
    return TitleIndex.readKeys(new ByteReader(keys.toByteArray()), catalog);
  }
}
