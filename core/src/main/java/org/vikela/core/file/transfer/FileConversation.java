package org.vikela.core.file.transfer;

import java.util.BitSet;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.Title;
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

  /** What a conversation leaves for later sessions. */
  @FunctionalInterface
  interface CloseListener {
    /**
     * Reports the end of a session.
     *
     * @param peerMissedChange whether this end changed after its last summary
     * @param gainedNews whether the session brought a whole copy or a catalog entry
     */
    void onClosed(boolean peerMissedChange, boolean gainedNews);
  }

  private final LocalFiles files;
  private final Catalog catalog;
  private final FileChannel channel;
  private final CatalogSync catalogSync;
  private final SummaryExchange summaries;
  private final ChunkSender sender;
  private final ChunkReceiver receiver;
  private final CloseListener closeListener;
  private TitleIndex index;
  private boolean roundOpen = true;
  private boolean reconciled;
  private boolean refreshRequested;
  private boolean peerLagged;

  /** Whether a page of this round has overtaken the roster entry of its publisher. */
  private boolean pageUnverified;

  /** How much this session's pages have changed the catalog's digest. */
  private long importedDigest;

  private long statedVersion;

  FileConversation(
      LocalFiles files,
      FileChannel channel,
      SummaryExchange summaries,
      BitSet claimedSlots,
      CloseListener closeListener) {
    this.files = files;
    this.channel = channel;
    this.closeListener = closeListener;
    catalog = files.getCatalog();
    catalogSync = new CatalogSync(catalog.getLogs(), channel, this::onPageExported);
    this.summaries = summaries;
    sender = new ChunkSender(channel, files.getReader(), files.getCustody());
    receiver = new ChunkReceiver(channel, files, claimedSlots);
    index = catalog.getIndex();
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
      case DIGEST -> onDigest(record.readLong(), record.readBoolean());
      case BUCKETS -> catalogSync.onBuckets(record);
      case HEADS -> catalogSync.onHeads(record);
      case PAGE -> importPage(record);
      case PULL -> catalogSync.onPull(record, this::sendDigest);
      case KEYS -> index = TitleIndex.readKeys(record.readSection(), catalog);
      case NO_TITLES -> closeRound(record.readBoolean());
      case SUMMARY -> {
        closeRound(record.readBoolean());
        receiver.setPlan(summaries.onSummary(record, index));
      }
      case EVIDENCE -> summaries.onEvidence(record);
      case REFRESH -> refreshRequested = true;
      case FETCH -> sender.onFetch(Fetch.read(record, catalog));
      case CANCEL -> sender.onCancel(record.readLong());
      case MANIFEST -> receiver.onManifest(record);
      case PIECE -> receiver.onPiece(record);
      case DONE -> receiver.onDone(record);
      case CUSTODY -> summaries.onCustody(record.readLong());
    }
  }

  @Override
  public boolean sendBulk() {
    if (!roundOpen && (refreshRequested || statedVersion != computeVersion())) {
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
    closeListener.onClosed(
        statedVersion != computeVersion(), receiver.getCompletedCount() > 0 || importedDigest != 0);
  }

  /** Returns a value that changes with whatever the peer has not learned through this session. */
  private long computeVersion() {
    return catalog.getLogs().getDigest()
        - importedDigest
        + files.getChangeCount()
        - receiver.getCompletedCount();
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
            peerConfirmed,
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
    long previousDigest = catalog.getLogs().getDigest();
    pageUnverified |= !catalog.getLogs().importPage(record, channel.getSession().getPeer());
    catalog.getConfirmation().recordReceivedPage();
    importedDigest += catalog.getLogs().getDigest() - previousDigest;
  }

  private void sendDigest() {
    index = catalog.getIndex();
    channel.sendControl(
        RecordType.DIGEST
            .createRecord()
            .writeLong(catalog.getLogs().getDigest())
            .writeBoolean(catalog.getConfirmation().isConfirmed()));
  }

  private void onDigest(long peerDigest, boolean peerConfirmed) {
    roundOpen = true;
    boolean equal = peerDigest == catalog.getLogs().getDigest();
    if (!equal && !reconciled) {
      reconciled = true;
      catalogSync.sendBuckets();
    } else if (catalog.getTitles().isEmpty()) {
      closeRound(peerConfirmed);
      channel.sendControl(
          RecordType.NO_TITLES
              .createRecord()
              .writeBoolean(catalog.getConfirmation().isConfirmed()));
    } else {
      index = equal ? catalog.getIndex() : sendKeys();
      summaries.sendOpening(index);
    }
  }

  /** Catalogs still differ if one changed meanwhile, or if an end could not verify a page. */
  private TitleIndex sendKeys() {
    ByteWriter keys = new ByteWriter();
    catalog.getTitles().stream()
        .filter(Title::isLive)
        .limit(MAX_LISTED_KEYS)
        .forEach(title -> keys.writeLong(title.getKey()));
    channel.sendControl(RecordType.KEYS.createRecord().writeSection(keys));
    return TitleIndex.readKeys(new ByteReader(keys.toByteArray()), catalog);
  }
}
