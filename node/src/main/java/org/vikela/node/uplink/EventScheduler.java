package org.vikela.node.uplink;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Passes the uplinks' events to the device in batches, on a thread of its own. What arrives during
 * one step forms the next batch, which shares one commit, so a busier hub commits no more often.
 *
 * <p>A batch has one delivery at most from each link, and a share for each of five queues: links
 * that an urgent note waits for, links that answer the device's bulk data, links with a note or
 * two, links with a backlog, and new connections, whose sources take turns. So a lone note waits
 * for about one step, whatever floods the other queues, and a hospital drains the hub however many
 * senders fill it.
 */
final class EventScheduler implements AutoCloseable {
  /** Two typical notes. */
  private static final int MAX_INTERACTIVE_COST = 8 << 10;

  private static final int INTERACTIVE_COST_PER_BATCH = 512 << 10;
  private static final int BULK_COST_PER_BATCH = 256 << 10;
  private static final int URGENT_COST_PER_BATCH = 1 << 20;

  /** Divides the shares of the routine uploads while urgent links exceed theirs. */
  private static final int ROUTINE_DIVISOR = 8;

  /** Their curve operations share the cores, and take about as long as the other queues' events. */
  private static final int HANDSHAKES_PER_BATCH =
      Math.min(256, 24 * Runtime.getRuntime().availableProcessors());

  private final EventLoop loop;
  private final UplinkCounters counters;
  private final Supplier<List<AcceptedUplink>> commandApplier;
  private final ExecutorService deviceThread =
      Executors.newSingleThreadExecutor(new DaemonThreads("uplink-events"));

  // Each is in order of arrival.
  private final Set<AcceptedUplink> urgentLinks = new LinkedHashSet<>();
  private final Set<AcceptedUplink> answeringLinks = new LinkedHashSet<>();
  private final Set<AcceptedUplink> interactiveLinks = new LinkedHashSet<>();
  private final Set<AcceptedUplink> bulkLinks = new LinkedHashSet<>();

  private final Map<Long, Deque<AcceptedUplink>> newLinksBySource = new LinkedHashMap<>();
  private Consumer<List<RadioEvent>> listener = events -> {};
  private boolean batchPending;
  private volatile @Nullable Thread deliveringThread;

  /** {@code commandApplier} runs after each batch, and returns the links that have new output. */
  EventScheduler(
      EventLoop loop, UplinkCounters counters, Supplier<List<AcceptedUplink>> commandApplier) {
    this.commandApplier = commandApplier;
    this.loop = loop;
    this.counters = counters;
  }

  void setListener(Consumer<List<RadioEvent>> eventListener) {
    listener = eventListener;
  }

  /** Returns whether the caller, which may be any thread, is within a batch's step. */
  boolean isDeviceThread() {
    return Thread.currentThread().equals(deliveringThread);
  }

  /** Queues a link that has events, is known to the device and is not queued. */
  void addLink(AcceptedUplink link) {
    if (link.isAnswerExpected()) {
      answeringLinks.add(link);
    } else if (link.isUrgent()) {
      urgentLinks.add(link);
    } else {
      (link.getQueuedCost() <= MAX_INTERACTIVE_COST ? interactiveLinks : bulkLinks).add(link);
    }
    requestBatch();
  }

  /** Moves a queued link whose latest frame is urgent ahead of the routine uploads. */
  void promoteLink(AcceptedUplink link) {
    if (interactiveLinks.remove(link) || bulkLinks.remove(link)) {
      urgentLinks.add(link);
    }
  }

  /** Queues a link that has its first frame. */
  void addNewLink(AcceptedUplink link, long sourceKey) {
    newLinksBySource.computeIfAbsent(sourceKey, key -> new ArrayDeque<>()).add(link);
    requestBatch();
  }

  /** Removes a link that closed before its first delivery, so that such links cannot pile up. */
  void removeNewLink(AcceptedUplink link, long sourceKey) {
    Deque<AcceptedUplink> links = newLinksBySource.get(sourceKey);
    if (links != null && links.remove(link) && links.isEmpty()) {
      newLinksBySource.remove(sourceKey);
    }
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    deviceThread.shutdown();
  }

  private void requestBatch() {
    if (!batchPending) {
      batchPending = true;
      // The task runs after the other connections that are ready have been read.
      loop.execute(this::startBatch);
    }
  }

  private void startBatch() {
    List<AcceptedUplink> links = new ArrayList<>();
    takeLinks(answeringLinks, INTERACTIVE_COST_PER_BATCH, links);
    takeLinks(urgentLinks, URGENT_COST_PER_BATCH, links);
    int divisor = urgentLinks.isEmpty() ? 1 : ROUTINE_DIVISOR;
    takeLinks(interactiveLinks, INTERACTIVE_COST_PER_BATCH / divisor, links);
    takeLinks(bulkLinks, BULK_COST_PER_BATCH / divisor, links);
    for (int count = 0; count < HANDSHAKES_PER_BATCH && !newLinksBySource.isEmpty(); count++) {
      links.add(takeNewLink());
    }
    batchPending = !links.isEmpty() && !deviceThread.isShutdown();
    if (batchPending) {
      counters.deliveryCount += links.size();
      List<RadioEvent> events = new ArrayList<>();
      links.forEach(link -> link.moveEventsTo(events));
      Consumer<List<RadioEvent>> receiver = listener;
      deviceThread.execute(() -> deliverBatch(receiver, events, links));
    }
  }

  private static void takeLinks(
      Set<AcceptedUplink> queue, long maxCost, List<AcceptedUplink> taken) {
    Iterator<AcceptedUplink> iterator = queue.iterator();
    for (long cost = 0; cost < maxCost && iterator.hasNext(); ) {
      AcceptedUplink link = iterator.next();
      iterator.remove();
      cost += link.getQueuedCost();
      taken.add(link);
    }
  }

  private AcceptedUplink takeNewLink() {
    Map.Entry<Long, Deque<AcceptedUplink>> first = newLinksBySource.entrySet().iterator().next();
    Long sourceKey = first.getKey();
    Deque<AcceptedUplink> links = first.getValue();
    AcceptedUplink link = links.remove();
    newLinksBySource.remove(sourceKey);
    if (!links.isEmpty()) {
      newLinksBySource.put(sourceKey, links);
    }
    return link;
  }

  /** Runs on the device's thread. */
  private void deliverBatch(
      Consumer<List<RadioEvent>> receiver, List<RadioEvent> events, List<AcceptedUplink> links) {
    deliveringThread = Thread.currentThread();
    long startNanos = System.nanoTime();
    try {
      if (!events.isEmpty()) {
        receiver.accept(events);
      }
    } finally {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (!deviceThread.isShutdown()) {
        loop.execute(() -> finishBatch(links, elapsedNanos));
      }
    }
  }

  private void finishBatch(List<AcceptedUplink> links, long elapsedNanos) {
    counters.batchCount++;
    counters.batchNanos += elapsedNanos;
    List<AcceptedUplink> senders = commandApplier.get();
    // The next step runs during the writes.
    startBatch();
    senders.forEach(AcceptedUplink::writeOutput);
    links.forEach(AcceptedUplink::writeOutput);
  }
}
