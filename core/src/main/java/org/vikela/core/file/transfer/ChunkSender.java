package org.vikela.core.file.transfer;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Block;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.local.FileSettings;
import org.vikela.core.file.local.FileStore;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Answers one peer's fetches in batches that are sized to the measured rate of the link. */
final class ChunkSender {
  /** A batch is on the heap several times over, as rows, messages and frames. */
  private static final long MAX_STORED_BATCH_BYTES = 2L * FileLayout.CHUNK_BYTES;

  private final TransferContext context;
  private final FileStore store;
  private final FileChannel channel;
  private final ChunkCursor cursor;
  private final Deque<Fetch> fetches = new ArrayDeque<>();
  private boolean headStarted;
  private long sentBytes;
  private long lastBatchBytes;
  private long lastBatchMicros;
  private double measuredBytesPerSecond;

  ChunkSender(TransferContext context, FileChannel channel) {
    this.context = context;
    this.channel = channel;
    store = context.getFiles().getStore();
    cursor = new ChunkCursor(store.reader());
  }

  /** Returns the nominal size of the batches that have left the radio. */
  long getSentBytes() {
    return sentBytes;
  }

  void onFetch(Fetch fetch) {
    if (fetches.size() >= Fetch.MAX_OUTSTANDING) {
      throw new MalformedDataException(
          "more than " + Fetch.MAX_OUTSTANDING + " fetches are outstanding");
    }
    fetches.add(fetch);
  }

  /**
   * Sends the next batch, and returns whether it has any content.
   *
   * @param preempted whether a class must leave the shared channel to the opposite direction
   */
  boolean sendBatch(Predicate<EnergyUse> preempted) {
    long nowMicros = store.kernel().getClock().getMonotonicMicros();
    if (lastBatchBytes > 0) {
      measuredBytesPerSecond =
          (double) lastBatchBytes * Micros.SECOND / Math.max(1, nowMicros - lastBatchMicros);
    }
    sentBytes += lastBatchBytes;
    lastBatchBytes = 0;
    lastBatchMicros = nowMicros;
    if (fetches.isEmpty() || !channel.pollOtherChannelsIdle()) {
      return false;
    }
    long batchBytes = chooseBatchBytes(fetches.element());
    while (!fetches.isEmpty()
        && lastBatchBytes < batchBytes
        && !preempted.test(fetches.element().use())) {
      continueFetch(fetches.element());
    }
    return lastBatchBytes > 0;
  }

  private long chooseBatchBytes(Fetch first) {
    if (measuredBytesPerSecond == 0 && first.singleBlocks()) {
      return FileLayout.BLOCK_BYTES;
    }
    DeviceSettings settings = store.kernel().getSettings();
    int sessionCount = context.getSessionCount();
    double bytesPerSecond =
        measuredBytesPerSecond > 0
            ? measuredBytesPerSecond
            : settings.radio().link().bytesPerSecond() / (double) sessionCount;
    long batchBytes =
        (long) (bytesPerSecond * settings.policies().getValue(FileSettings.BATCH_SECONDS));
    return Math.max(
        1, Math.min(batchBytes, MAX_STORED_BATCH_BYTES * settings.fileScale() / sessionCount));
  }

  /** Sends one chunk or block of {@code fetch}, and ends it if it is answered or unaffordable. */
  private void continueFetch(Fetch fetch) {
    long nextBytes = Math.min(FileLayout.CHUNK_BYTES, fetch.title().getSizeBytes());
    boolean refused = context.getSendableBytes(fetch.use()) < lastBatchBytes + nextBytes;
    if (!refused) {
      if (!headStarted && fetch.withManifest()) {
        sendManifest(fetch.title());
      }
      headStarted = true;
      if (!fetch.blocks().isEmpty()) {
        sendNextPiece(fetch);
      }
    }
    if (refused || fetch.blocks().isEmpty()) {
      int evidenceCode = store.knowledge().getEvidence().encodeAnywhere(fetch.title().getSlot(), 1);
      channel.sendControl(
          MessageType.DONE.createMessage().writeBoolean(refused).writeVarint(evidenceCode));
      fetches.remove();
      headStarted = false;
    }
  }

  private void sendManifest(Title title) {
    Manifest manifest = store.reader().readManifest(title);
    if (manifest != null) {
      channel.sendControl(MessageType.MANIFEST.createMessage().writeRaw(manifest.bytes()));
    }
  }

  private void sendNextPiece(Fetch fetch) {
    BitSet blocks = fetch.blocks();
    FileLayout layout = fetch.title().getLayout();
    int firstBlock = blocks.nextSetBit(0);
    int chunkIndex = FileLayout.getChunkIndex(firstBlock);
    boolean wholeChunk = !fetch.singleBlocks() && layout.containsChunk(blocks, chunkIndex);
    int endBlock = wholeChunk ? layout.getEndBlock(chunkIndex) : firstBlock + 1;
    blocks.clear(firstBlock, endBlock);
    ByteWriter message =
        wholeChunk
            ? encodeChunk(fetch.title(), chunkIndex)
            : encodeBlock(fetch.title(), firstBlock);
    if (message != null) {
      int nominalBytes = layout.getNominalBytes(firstBlock, endBlock);
      channel.sendContent(message, nominalBytes, layout.getStoredBytes(firstBlock, endBlock));
      lastBatchBytes += nominalBytes;
    }
  }

  private @Nullable ByteWriter encodeChunk(Title title, int chunkIndex) {
    BlockTree tree = store.reader().readChunk(title, chunkIndex);
    return tree == null
        ? null
        : MessageType.CHUNK.createMessage().writeVarint(chunkIndex).writeRaw(tree.getChunk());
  }

  private @Nullable ByteWriter encodeBlock(Title title, int blockIndex) {
    Block block = cursor.readBlock(title, blockIndex);
    return block == null ? null : block.write(MessageType.BLOCK.createMessage());
  }
}
