package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Sends one feed to another member, a page at a time: summaries, the items that it asks for, then a
 * checkpoint, so that a cut repeats little. A member that is far behind gets the recent changes
 * first, and the history before them as backlog.
 *
 * <p>A checkpoint is the number up to which every change was sent, the number up to which the
 * recent ones were, the epoch of the latter change, and a version. One without a version is from
 * before this member's upgrade, which gave her records facts that no change lists.
 */
final class FeedSender {
  static final List<TrafficClass> CLASSES =
      List.of(TrafficClass.URGENT, TrafficClass.ROUTINE, TrafficClass.BACKLOG);

  /** The changes that count as recent: over a week of a busy clinic. */
  private static final int MAX_RECENT_COUNT = 8_192;

  private static final int CHECKPOINT_VERSION = 1;
  private static final int MAX_PAGE_SIZE = 256;

  /** A page of typical notes takes about two batches, which an urgent note may wait for. */
  private static final int BATCH_BYTES_PER_ITEM = 1 << 10;

  private final Session session;
  private final ChangeLog log;
  private final Feed feed;
  private final SharedItems items;
  private final long historyEndNumber;
  private final ChangeWindow recent;
  private final ChangeWindow history;
  private final List<byte[]> offeredKeys = new ArrayList<>();
  private final Deque<byte[]> neededKeys = new ArrayDeque<>();
  private TrafficClass pageClass = TrafficClass.URGENT;
  private boolean checkpointDue;
  private long offeredCount;
  private long sentBytes;

  FeedSender(Session session, ChangeLog log, Feed feed, SharedItems items, byte[] checkpoint) {
    this.session = session;
    this.log = log;
    this.feed = feed;
    this.items = items;
    long completeNumber = 0;
    long recentNumber = 0;
    if (checkpoint.length > 0) {
      ByteReader reader = new ByteReader(checkpoint);
      long statedComplete = reader.readVarint();
      long statedRecent = reader.readVarint();
      ChangeLog.Change last = log.getChange(feed, statedRecent);
      if (!last.isLost()
          && last.epoch() == reader.readVarint()
          && (feed.itemCode() != SharedItems.ENTRY_CODE || reader.hasRemaining())) {
        completeNumber = statedComplete;
        recentNumber = statedRecent;
      }
    }
    historyEndNumber = Math.max(recentNumber, log.getChangeCount(feed) - MAX_RECENT_COUNT);
    recent = new ChangeWindow(log, feed, items, historyEndNumber);
    history = new ChangeWindow(log, feed, items, completeNumber);
  }

  void onAnswer(BitSet needed) {
    if (needed.length() > offeredKeys.size()) {
      throw new MalformedDataException(
          "item "
              + needed.length()
              + " was requested, but "
              + offeredKeys.size()
              + " were offered");
    }
    needed.stream().mapToObj(offeredKeys::get).forEach(neededKeys::add);
    offeredKeys.clear();
  }

  boolean isAwaitingAnswer(TrafficClass trafficClass) {
    return !offeredKeys.isEmpty() && pageClass == trafficClass;
  }

  /** Sends what is due in {@code trafficClass}, and returns whether that included an item. */
  boolean sendBatch(TrafficClass trafficClass) {
    recent.extendTo(log.getChangeCount(feed), MAX_RECENT_COUNT);
    if (recent.hasUrgentItem()) {
      // The present page may hold its predecessors.
      pageClass = TrafficClass.URGENT;
    }
    boolean itemSent = pageClass == trafficClass && sendItems();
    while (offeredKeys.isEmpty() && neededKeys.isEmpty()) {
      sendCheckpoint();
      if (!hasItem(trafficClass)) {
        break;
      }
      offerPage(trafficClass);
    }
    return itemSent;
  }

  /** Extrapolates from the items that the peer has needed so far. */
  long estimateBacklogBytes() {
    long unsentCount =
        neededKeys.size()
            + recent.getUnsentCount()
            + Math.max(0, historyEndNumber - history.getCompletedNumber());
    return checkpointDue ? unsentCount * sentBytes / Math.max(1, offeredCount) : 0;
  }

  private boolean hasItem(TrafficClass trafficClass) {
    if (trafficClass != TrafficClass.BACKLOG) {
      return trafficClass == TrafficClass.URGENT
          ? recent.hasUrgentItem()
          : recent.getUnsentCount() > 0;
    }
    history.extendTo(historyEndNumber, MAX_PAGE_SIZE);
    return history.getUnsentCount() > 0;
  }

  private void offerPage(TrafficClass trafficClass) {
    ChangeWindow window = trafficClass == TrafficClass.BACKLOG ? history : recent;
    int pageSize = Math.min(MAX_PAGE_SIZE, 1 + session.getBatchBytes() / BATCH_BYTES_PER_ITEM);
    ByteWriter summaries = new ByteWriter();
    while (offeredKeys.size() < pageSize && hasItem(trafficClass)) {
      byte[] key = window.takeItem().key();
      byte[] summary = items.summarizeItem(key);
      if (summary != null) {
        offeredKeys.add(key);
        summaries.writeBytes(summary);
      }
    }
    pageClass = trafficClass;
    checkpointDue = true;
    offeredCount += offeredKeys.size();
    if (!offeredKeys.isEmpty()) {
      session.send(
          Channel.MESSAGE,
          createMessage(MessageType.SYNC_OFFER)
              .writeVarint(offeredKeys.size())
              .writeContent(summaries));
    }
  }

  private boolean sendItems() {
    long startBytes = sentBytes;
    while (!neededKeys.isEmpty()
        && sentBytes - startBytes
            < Math.min(TransferSender.MAX_BATCH_BYTES, session.getBatchBytes())) {
      byte[] item = items.exportItem(neededKeys.remove());
      if (item != null) {
        session.send(
            Channel.MESSAGE, createMessage(MessageType.SYNC_ITEM).writeBytes(item), item.length, 0);
        sentBytes += item.length;
      }
    }
    return sentBytes > startBytes;
  }

  private void sendCheckpoint() {
    if (!checkpointDue) {
      return;
    }
    checkpointDue = false;
    long recentNumber = recent.getCompletedNumber();
    long historyNumber = history.getCompletedNumber();
    ByteWriter checkpoint =
        new ByteWriter()
            .writeVarint(historyNumber < historyEndNumber ? historyNumber : recentNumber)
            .writeVarint(recentNumber)
            .writeVarint(log.getChange(feed, recentNumber).epoch())
            .writeVarint(CHECKPOINT_VERSION);
    session.send(
        Channel.MESSAGE, createMessage(MessageType.SYNC_CHECKPOINT).writeSection(checkpoint));
  }

  private ByteWriter createMessage(MessageType type) {
    return feed.write(type.createMessage());
  }
}
