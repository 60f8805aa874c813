package org.vikela.core.file.transfer;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.session.Session;

/**
 * Divides the downloads planned for one session into fetches. Each fetch is checked against the
 * current energy, space and requests, and no title is fetched from two peers at once.
 */
final class FetchQueue {
  private static final int MAX_FETCH_CHUNKS = 24;

  /** A fetch that was sent; its blocks are cleared as they arrive. */
  record Pending(Download download, Fetch fetch) {}

  private final TransferContext context;
  private final LocalFiles files;
  private final Session session;
  private final Deque<Download> downloads;
  private final BitSet claimedSlots = new BitSet();

  /** The blocks of the first download that no fetch has named, or null if it has not started. */
  private @Nullable BitSet unfetchedBlocks;

  FetchQueue(TransferContext context, Session session, List<Download> downloads) {
    this.context = context;
    this.session = session;
    this.downloads = new ArrayDeque<>(downloads);
    files = context.getFiles();
  }

  /** Returns the next fetch, given the bytes of earlier ones that have not arrived. */
  @Nullable Pending pollFetch(long outstandingBytes) {
    while (!downloads.isEmpty()) {
      Download download = downloads.element();
      long affordableBytes =
          context.getReceivableBytes(download.valuation().use()) - outstandingBytes;
      boolean affordable =
          affordableBytes >= Math.min(FileLayout.CHUNK_BYTES, download.title().getSizeBytes());
      if (affordable && isStillUseful(download)) {
        BitSet remaining =
            unfetchedBlocks != null ? unfetchedBlocks : startDownload(download, outstandingBytes);
        if (remaining != null) {
          long chunkCount =
              context.isLinkSlow()
                  ? 1
                  : Math.min(MAX_FETCH_CHUNKS, affordableBytes / FileLayout.CHUNK_BYTES);
          return createFetch(download, remaining, (int) Math.max(1, chunkCount));
        }
      }
      dropFirstDownload();
    }
    return null;
  }

  void dropDownloads(Predicate<Download> filter) {
    if (!downloads.isEmpty() && filter.test(downloads.element())) {
      dropFirstDownload();
    }
    downloads.removeIf(filter);
  }

  /** Lets other sessions download the titles that this one has started. */
  void releaseClaims() {
    context.getDownloadingSlots().andNot(claimedSlots);
    claimedSlots.clear();
  }

  private boolean isStillUseful(Download download) {
    Title title = download.title();
    return title.isLive()
        && !files.getStore().copies().isWhole(title)
        && (download.valuation().use() != EnergyUse.REQUESTED_FILES
            || files.getRequests().isOpen(title.getId()));
  }

  private @Nullable BitSet startDownload(Download download, long outstandingBytes) {
    int slot = download.title().getSlot();
    if (context.getDownloadingSlots().get(slot)
        || !files.getSpace().canFit(download, outstandingBytes)
        || !context
            .getGate()
            .shouldDownload(session, files.getPlanner().describeDownload(download))) {
      return null;
    }
    claimedSlots.set(slot);
    context.getDownloadingSlots().set(slot);
    return files.getStore().copies().listMissingBlocks(download.title());
  }

  private Pending createFetch(Download download, BitSet remaining, int chunkCount) {
    Title title = download.title();
    boolean withManifest = unfetchedBlocks == null && !files.getStore().copies().hasManifest(title);
    int firstChunk = FileLayout.getChunkIndex(Math.max(0, remaining.nextSetBit(0)));
    BitSet blocks = remaining.get(0, FileLayout.getFirstBlock(firstChunk + chunkCount));
    remaining.andNot(blocks);
    unfetchedBlocks = remaining;
    if (remaining.isEmpty()) {
      dropFirstDownload();
    }

    return new Pending(
        download,
        new Fetch(title, download.valuation().use(), withManifest, context.isLinkSlow(), blocks));
  }

  private void dropFirstDownload() {
    downloads.remove();
    unfetchedBlocks = null;
  }
}
