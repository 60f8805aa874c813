package org.vikela.core.file.transfer;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The file part of one session: catalogs are reconciled, both ends agree on a numbering of titles,
 * exchange summaries, and then each fetches what it wants.
 */
final class FileConversation implements Conversation {
  /** A peer with another catalog is told the keys of this many live titles at most. */
  private static final int MAX_LISTED_KEYS = 1 << 16;

  private final TransferContext context;
  private final Catalog catalog;
  private final FileChannel channel;
  private final CatalogSync catalogSync;
  private final ChunkSender sender;
  private final IntConsumer closeListener;
  private TitleIndex index;
  private boolean reconciled;
  private @Nullable SummaryExchange summaries;
  private @Nullable ChunkReceiver receiver;

  /** {@code closeListener} gets the number of copies that the session made whole. */
  FileConversation(TransferContext context, Session session, IntConsumer closeListener) {
    this.context = context;
    this.closeListener = closeListener;
    catalog = context.getFiles().getStore().catalog();
    channel = new FileChannel(session);
    catalogSync = new CatalogSync(catalog.getLogs(), channel);
    sender = new ChunkSender(context, channel);
    index = catalog.getIndex();
    if (session.isInitiator()) {
      sendDigest();
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    switch (MessageType.read(message)) {
      case DIGEST -> onDigest(message.readLong(), message.readBoolean());
      case BUCKETS -> catalogSync.onBuckets(message);
      case HEADS -> catalogSync.onHeads(message);
      case PAGE -> catalog.getLogs().importPage(message);
      case PULL -> {
        catalogSync.onPull(message);
        sendDigest();
      }
      case KEYS -> setIndex(TitleIndex.readKeys(message, catalog));
      case SUMMARY -> onSummary(message);
      case EVIDENCE -> requireStarted(summaries).onEvidence(message);
      case CUSTODY -> requireStarted(summaries).onCustody(message);
      case FETCH -> sender.onFetch(Fetch.read(message, index, catalog));
      case MANIFEST -> requireStarted(receiver).onManifest(message);
      case CHUNK -> requireStarted(receiver).onChunk(message);
      case BLOCK -> requireStarted(receiver).onBlock(message);
      case DONE -> requireStarted(receiver).onDone(message);
      case PING -> channel.sendControl(MessageType.PONG.createMessage());
      case PONG -> channel.onPong();
    }
  }

  @Override
  public boolean sendBulk() {
    return sender.sendBatch(use -> receiver != null && receiver.isReceivingAbove(use));
  }

  /** An idle receiver would acknowledge each batch, which costs the sender a step. */
  @Override
  public boolean isBusy() {
    return receiver != null && receiver.isWaiting();
  }

  @Override
  public void onClosed(boolean acknowledged) {
    if (receiver != null) {
      receiver.onClosed();
    }
    closeListener.accept(receiver == null ? 0 : receiver.getCompletedCount());
  }

  private void sendDigest() {
    setIndex(catalog.getIndex());
    channel.sendControl(
        MessageType.DIGEST
            .createMessage()
            .writeLong(catalog.getLogs().getDigest())
            .writeBoolean(needsSummaries()));
  }

  private boolean needsSummaries() {
    return context.getGate().needsSummaries(channel.getSession());
  }

  private void onDigest(long peerDigest, boolean peerNeedsSummaries) {
    boolean equal = peerDigest == catalog.getLogs().getDigest();
    if (!equal && !reconciled) {
      reconciled = true;
      catalogSync.sendBuckets();
    } else if (!catalog.getTitles().isEmpty() && (peerNeedsSummaries || needsSummaries())) {
      if (equal) {
        setIndex(catalog.getIndex());
      } else {
        sendKeys();
      }
      startSummaries().sendOpening();
    }
  }

  /** Catalogs still differ if one changed meanwhile, or if an end could not verify a page. */
  private void sendKeys() {
    ByteWriter writer = new ByteWriter();
    catalog.getTitles().stream()
        .filter(Title::isLive)
        .limit(MAX_LISTED_KEYS)
        .forEach(title -> writer.writeLong(title.getKey()));
    byte[] keys = writer.toByteArray();
    setIndex(TitleIndex.readKeys(new ByteReader(keys), catalog));
    channel.sendControl(MessageType.KEYS.createMessage().writeRaw(keys));
  }

  private void setIndex(TitleIndex agreed) {
    if (summaries != null) {
      throw new MalformedDataException("the peer renumbers titles after the summaries");
    }
    index = agreed;
  }

  private SummaryExchange startSummaries() {
    summaries = new SummaryExchange(context, channel, index);

    return summaries;
  }

  private void onSummary(ByteReader message) {
    if (receiver != null) {
      throw new MalformedDataException("the peer sent a second file summary");
    }
    SummaryExchange exchange = summaries != null ? summaries : startSummaries();
    receiver = new ChunkReceiver(context, channel, index, sender, exchange.onSummary(message));
  }

  private static <T> T requireStarted(@Nullable T stage) {
    if (stage == null) {
      throw new MalformedDataException("a file message arrived before the summaries");
    }
    return stage;
  }
}
