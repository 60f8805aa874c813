package org.vikela.core.file.transfer;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.vikela.core.cache.DemandTable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.content.Piece;
import org.vikela.core.file.local.CacheSpace;
import org.vikela.core.file.local.Custody;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.DownloadPlanner;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Requests;
import org.vikela.core.file.storage.ContentWriter;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** Fetches one session's downloads, a whole file at a time, and stores what they bring. */
final class ChunkReceiver {
  /** The next file is fetched once less than this is outstanding, so that the peer never waits. */
  private static final long PIPELINE_BYTES = 4L * FileLayout.CHUNK_BYTES;

  /** After this many fetches with a corrupt chunk, the rest wait for another session. */
  private static final int MAX_REFETCHES = 4;

  private final FileChannel channel;
  private final Copies copies;
  private final ContentWriter writer;
  private final DownloadPlanner planner;
  private final CacheSpace space;
  private final Custody custody;
  private final Requests requests;
  private final DemandTable demand;
  private final BitSet claimedSlots;
  private final Deque<Download> planned = new ArrayDeque<>();
  private final Deque<Pending> outstanding = new ArrayDeque<>();
  private int completedCount;
  private int refetchCount;

  /** A fetch that has not had its {@code DONE}. */
  private static final class Pending {
    final Download download;
    long remainingBytes;
    boolean cancelled;
    boolean corrupt;

    Pending(Download download, long remainingBytes) {
      this.download = download;
      this.remainingBytes = remainingBytes;
    }
  }

  /**
   * {@code claimedSlots} is shared by all sessions, so that no title comes from two peers at once.
   */
  ChunkReceiver(FileChannel channel, LocalFiles files, BitSet claimedSlots) {
    this.channel = channel;
    this.claimedSlots = claimedSlots;
    copies = files.getCopies();
    writer = files.getWriter();
    planner = files.getPlanner();
    space = files.getSpace();
    custody = files.getCustody();
    requests = files.getRequests();
    demand = files.getKnowledge().getDemand();
  }

  boolean isWaiting() {
    return !outstanding.isEmpty();
  }

  /** Returns whether the current fetch is of a class above {@code use}; never true at both ends. */
  boolean isReceivingAbove(EnergyUse use) {
    return isWaiting() && getOldest().download.valuation().use().compareTo(use) < 0;
  }

  /** Returns how many copies this session has made whole. */
  int getCompletedCount() {
    return completedCount;
  }

  private long getBacklogBytes() {
    long byteCount = 0;
    for (Pending pending : outstanding) {
      byteCount += pending.cancelled ? 0 : Math.max(0, pending.remainingBytes);
    }
    return byteCount;
  }

  /** Replaces the plan. A download for the app interrupts the fetches of lower classes. */
  void setPlan(List<Download> downloads) {
    planned.clear();
    planned.addAll(downloads);
    if (channel.getSession().getPlan().betweenSites()) {
      // An uplink's bytes are paid for, so it fills no cache.
      BitSet awaitedSlots = demand.listAwaitedByOthers(channel.getSession().getPeer().index());
      planned.removeIf(
          download ->
              download.title().isLive()
                  && !planner.isNeeded(download.title())
                  && !awaitedSlots.get(download.title().getSlot()));
      planned.removeIf(download -> requests.isImporting(download.title().getId()));
    }
    if (isWaiting()
        && downloads.stream()
            .anyMatch(
                download ->
                    download.valuation().use() == EnergyUse.REQUESTED_FILES
                        && canStart(download, 0))) {
      outstanding.stream()
          .filter(pending -> pending.download.valuation().use() != EnergyUse.REQUESTED_FILES)
          .forEach(this::cancelFetch);
    }
    fillPipeline();
  }

  void onManifest(ByteReader record) {
    Download download = getOldest().download;
    Title title = download.title();
    if (planner.isStillUseful(download)) {
      Copy copy = copies.getOrCreateCopy(title);
      if (channel.getSession().getPlan().betweenSites() && !planner.isNeeded(title)) {
        copies.commitFlag(copy, Copy.Flag.IN_TRANSIT, true);
      }
    }
    if (writer.storeManifest(title, new Manifest(record.readBytes()))
        == ContentWriter.Result.CORRUPT) {
      throw new MalformedDataException("the manifest does not have the signed hash");
    }
  }

  void onPiece(ByteReader record) {
    Pending pending = getOldest();
    Download download = pending.download;
    Piece piece = Piece.read(record, download.title().getLayout());
    pending.remainingBytes -= piece.end() - piece.start();
    ContentWriter.Result result =
        writer.storePiece(
            download.title(), piece, byteCount -> space.allocateBytes(download, byteCount));
    pending.corrupt |= result == ContentWriter.Result.CORRUPT;
    if (result == ContentWriter.Result.STORED) {
      channel.getSession().recordProgress();
    }
    if (result == ContentWriter.Result.STORED && copies.isWhole(download.title())) {
      completedCount++;
    } else if (result == ContentWriter.Result.IGNORED
        || result == ContentWriter.Result.NOT_ADMITTED
        || !canContinue(download)) {
      cancelFetch(pending);
    }
    fillPipeline();
  }

  void onDone(ByteReader record) {
    Pending pending = getOldest();
    Title title = pending.download.title();
    if (record.readBoolean()) {
      // The peer cannot afford this energy class, nor any lower one.
      EnergyUse refusedUse = pending.download.valuation().use();
      planned.removeIf(download -> download.valuation().use().compareTo(refusedUse) >= 0);
    } else if (pending.corrupt && refetchCount++ < MAX_REFETCHES) {
      planned.addFirst(pending.download);
    }
    CustodianCodec.readCustodians(record, title.getSlot(), custody);
    Copy copy = copies.findCopy(title);
    if (copy != null) {
      custody.reviewCopy(copy);
      if (copy.isInCustody()) {
        channel.sendControl(RecordType.CUSTODY.createRecord().writeLong(title.getKey()));
      }
    }
    claimedSlots.clear(outstanding.remove().download.title().getSlot());
    fillPipeline();
  }

  void onClosed() {
    outstanding.forEach(pending -> claimedSlots.clear(pending.download.title().getSlot()));
  }

  /** Waits for cancelled fetches to end, since the plan may name their titles again. */
  private void fillPipeline() {
    long backlogBytes = getBacklogBytes();
    while (!planned.isEmpty()
        && backlogBytes < PIPELINE_BYTES
        && outstanding.size() < Fetch.MAX_OUTSTANDING
        && outstanding.stream().noneMatch(pending -> pending.cancelled)) {
      Download download = planned.remove();
      if (canStart(download, backlogBytes)) {
        backlogBytes += sendFetch(download);
      }
    }
  }

  private boolean canStart(Download download, long promisedBytes) {
    return !claimedSlots.get(download.title().getSlot())
        && canContinue(download)
        && channel
            .getSession()
            .getPlan()
            .byteBudget()
            .allowsTitle(promisedBytes + copies.getMissingBytes(download.title()))
        && planner.isWithinQuota(download.title(), promisedBytes)
        && space.canFit(download, promisedBytes);
  }

  private boolean canContinue(Download download) {
    return planner.isStillUseful(download) && channel.allowsContent(download.valuation().use());
  }

  private long sendFetch(Download download) {
    Title title = download.title();
    Copy copy = copies.findCopy(title);
    BitSet chunks = copies.listMissingChunks(title);
    Fetch fetch =
        new Fetch(
            title,
            download.valuation().use(),
            copy == null || !copy.hasManifest(),
            chunks,
            copy == null ? 0 : copy.getResumeOffset(chunks.nextSetBit(0)));
    claimedSlots.set(title.getSlot());
    outstanding.add(new Pending(download, fetch.countNominalBytes()));
    channel.sendControl(fetch.encode());
    return fetch.countNominalBytes();
  }

  private void cancelFetch(Pending pending) {
    if (!pending.cancelled) {
      pending.cancelled = true;
      channel.sendControl(
          RecordType.CANCEL.createRecord().writeLong(pending.download.title().getKey()));
    }
  }

  private Pending getOldest() {
    if (outstanding.isEmpty()) {
      throw new MalformedDataException("the peer sent file content that was not fetched");
    }
    return outstanding.element();
  }
}
