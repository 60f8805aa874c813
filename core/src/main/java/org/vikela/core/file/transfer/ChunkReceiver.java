package org.vikela.core.file.transfer;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.vikela.core.cache.CustodyEvidence;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.local.Download;
import org.vikela.core.file.local.FileSettings;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.storage.ContentWriter;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** Keeps enough fetches outstanding that the peer never waits, and stores what they bring. */
final class ChunkReceiver {
  /** A fetch may queue behind one batch of this end, while two of the peer's are under way. */
  private static final int PIPELINE_BATCHES = 3;

  /** A link is slow if a chunk takes longer than this, since a cut then loses too much. */
  private static final long SLOW_CHUNK_MICROS = 8 * Micros.SECOND;

  /** After this many corrupt pieces from one peer, the rest wait for another session. */
  private static final int MAX_REFETCHES = 4;

  private final TransferContext context;
  private final LocalFiles files;
  private final DeviceClock clock;
  private final FileChannel channel;
  private final TitleIndex index;
  private final ChunkSender sender;
  private final FetchQueue queue;
  private final Deque<FetchQueue.Pending> outstanding = new ArrayDeque<>();
  private final double pipelineBytes;
  private final long startMicros;
  private long receivedBytes;
  private int completedCount;
  private int refetchCount;

  ChunkReceiver(
      TransferContext context,
      FileChannel channel,
      TitleIndex index,
      ChunkSender sender,
      List<Download> downloads) {
    this.sender = sender;
    this.context = context;
    this.channel = channel;
    this.index = index;
    files = context.getFiles();
    Kernel kernel = files.getStore().kernel();
    clock = kernel.getClock();
    queue = new FetchQueue(context, channel.getSession(), downloads);
    pipelineBytes =
        PIPELINE_BATCHES
            * kernel.getPolicies().getValue(FileSettings.BATCH_SECONDS)
            * kernel.getSettings().radio().link().bytesPerSecond();
    startMicros = clock.getMonotonicMicros();
    fillPipeline();
  }

  boolean isWaiting() {
    return !outstanding.isEmpty();
  }

  /** Returns whether the current fetch is of a class above {@code use}; never true at both ends. */
  boolean isReceivingAbove(EnergyUse use) {
    return isWaiting() && getOldest().fetch().use().compareTo(use) < 0;
  }

  /** Returns how many copies this session has made whole. */
  int getCompletedCount() {
    return completedCount;
  }

  void onManifest(ByteReader message) {
    Manifest manifest = new Manifest(message.readRaw(message.getRemainingBytes()));
    if (files.getWriter().storeManifest(getOldest().download().title(), manifest)
        == ContentWriter.Result.CORRUPT) {
      throw new MalformedDataException("the manifest does not have the signed hash");
    }
  }

  void onChunk(ByteReader message) {
    Title title = getOldest().download().title();
    FileLayout layout = title.getLayout();
    int chunkIndex = message.readBounded(layout.getChunkCount() - 1);
    byte[] chunk = message.readRaw(layout.getStoredChunkBytes(chunkIndex));
    onContent(
        files.getWriter().storeChunk(title, chunkIndex, chunk, this::allocateBytes),
        FileLayout.getFirstBlock(chunkIndex),
        layout.getEndBlock(chunkIndex));
  }

  void onBlock(ByteReader message) {
    Title title = getOldest().download().title();
    Block block = Block.read(message, title.getLayout());
    onContent(
        files.getWriter().storeBlock(title, block, this::allocateBytes),
        block.index(),
        block.index() + 1);
  }

  void onDone(ByteReader message) {
    Fetch fetch = getOldest().fetch();
    if (message.readBoolean()) {
      // The peer cannot afford this energy class, nor any lower one.
      queue.dropDownloads(download -> download.valuation().use().compareTo(fetch.use()) >= 0);
    }
    files
        .getStore()
        .knowledge()
        .getEvidence()
        .recordAnywhere(fetch.title().getSlot(), message.readBounded(CustodyEvidence.MAX_CODE));
    outstanding.remove();
    measureLink();
    fillPipeline();
    if (outstanding.isEmpty()) {
      queue.releaseClaims();
    }
  }

  void onClosed() {
    if (isWaiting()) {
      queue.releaseClaims();
      measureLink();
    }
  }

  private void onContent(ContentWriter.Result result, int firstBlock, int endBlock) {
    FetchQueue.Pending pending = getOldest();
    Title title = pending.download().title();
    pending.fetch().blocks().clear(firstBlock, endBlock);
    receivedBytes += title.getLayout().getNominalBytes(firstBlock, endBlock);
    if (result == ContentWriter.Result.CORRUPT) {
      refetchBlocks(pending, firstBlock, endBlock);
    } else if (result == ContentWriter.Result.NOT_ADMITTED) {
      queue.dropDownloads(pending.download()::equals);
    } else if (result == ContentWriter.Result.STORED && files.getStore().copies().isWhole(title)) {
      completedCount++;
    }
    fillPipeline();
  }

  private void refetchBlocks(FetchQueue.Pending pending, int firstBlock, int endBlock) {
    if (refetchCount++ < MAX_REFETCHES) {
      BitSet blocks = new BitSet();
      blocks.set(firstBlock, endBlock);
      Fetch failed = pending.fetch();
      sendFetch(
          new FetchQueue.Pending(
              pending.download(),
              new Fetch(failed.title(), failed.use(), false, failed.singleBlocks(), blocks)));
    }
  }

  private void sendFetch(FetchQueue.Pending pending) {
    outstanding.add(pending);
    channel.sendControl(pending.fetch().encode(index));
  }

  private boolean allocateBytes(long requiredBytes) {
    return files.getSpace().allocateBytes(getOldest().download(), requiredBytes);
  }

  private void fillPipeline() {
    long outstandingBytes = 0;
    for (FetchQueue.Pending pending : outstanding) {
      outstandingBytes += getRemainingBytes(pending.fetch());
    }
    double targetBytes = context.isLinkSlow() ? FileLayout.CHUNK_BYTES / 2.0 : pipelineBytes;
    if (outstandingBytes >= targetBytes) {
      return;
    }
    // Each frame of fetches costs the peer a step, so the pipeline is refilled to twice its size.
    while (outstandingBytes < 2 * targetBytes
        && outstanding.size() < Fetch.MAX_OUTSTANDING - MAX_REFETCHES) {
      FetchQueue.Pending next = queue.pollFetch(outstandingBytes);
      if (next == null) {
        return;
      }

      outstandingBytes += getRemainingBytes(next.fetch());
      sendFetch(next);
    }
  }

  /**
   * Counts both directions, since this one may have been waiting for the other. A link that was cut
   * before its first chunk counts as slow too.
   */
  private void measureLink() {
    double slowChunkCount = (clock.getMonotonicMicros() - startMicros) / (double) SLOW_CHUNK_MICROS;
    long movedBytes = receivedBytes + sender.getSentBytes();
    if (isWaiting() && movedBytes == 0) {
      context.setLinkSlow(true);
    } else if (slowChunkCount >= 1 || movedBytes >= FileLayout.CHUNK_BYTES) {
      context.setLinkSlow(movedBytes < slowChunkCount * FileLayout.CHUNK_BYTES);
    }
  }

  private FetchQueue.Pending getOldest() {
    if (outstanding.isEmpty()) {
      throw new MalformedDataException("the peer sent file content that was not fetched");
    }
    return outstanding.element();
  }

  private static long getRemainingBytes(Fetch fetch) {
    return fetch.title().getLayout().getNominalBytes(fetch.blocks());
  }
}
