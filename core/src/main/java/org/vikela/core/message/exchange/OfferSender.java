package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.buffer.OfferLog;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Offers copies to the peer in pages, and passes its answers to the {@link TransferSender}. */
final class OfferSender {
  /** The limit on the ids in one offer, of notes or of rumors. */
  static final int MAX_PAGE_SIZE = 1_024;

  private static final int MAX_UNANSWERED_PAGES = 2;

  private final ExchangeContext context;
  private final Session session;
  private final PeerRoute route;
  private final TransferSender transfers;
  private final int peerIndex;
  private final boolean wholeIds;
  private final ClassQueues<Copy> unoffered = new ClassQueues<>();
  private final Deque<List<Copy>> unansweredPages = new ArrayDeque<>();

  /** Copies that arrived during the session. Each is offered once, which stops forwarding loops. */
  private final Map<Long, TrafficClass> lateOffers = new HashMap<>();

  OfferSender(
      ExchangeContext context,
      Session session,
      PeerRoute route,
      TransferSender transfers,
      Start mode) {
    wholeIds = mode.largeBuffer();
    this.context = context;
    this.session = session;
    this.route = route;
    peerIndex = session.getPeer().index();
    this.transfers = transfers;
    CopyBuffer buffer = context.relay().buffer();
    int offeredSerial =
        context.isInCrowd()
            ? buffer.getOfferLog().getOfferedSerial(peerIndex)
            : OfferLog.NEVER_OFFERED;
    long nowMicros = context.getNowMicros();
    for (Copy copy :
        mode.directOnly() ? buffer.getCopies(peerIndex) : buffer.listUnexpiredCopies(nowMicros)) {
      boolean due = copy.getDestination() == peerIndex || copy.isNewTo(peerIndex, offeredSerial);
      if (due && copy.getExpiryMicros() > nowMicros && shouldOffer(copy)) {
        enqueue(copy);
      }
    }
  }

  /** Queues {@code copy} if the peer should be offered it, and returns whether it did. */
  boolean onCopyAvailable(Copy copy) {
    TrafficClass trafficClass = TrafficClass.of(copy, session);
    boolean queued =
        copy.getExpiryMicros() > context.getNowMicros()
            && shouldOffer(copy)
            && lateOffers.put(copy.getMessageId(), trafficClass) != trafficClass;
    if (queued) {
      enqueue(copy);
    }
    return queued;
  }

  /** Sends the next page. Routine notes are offered no faster than they can be sent. */
  void sendPage() {
    if (unoffered.size() == 0 || unansweredPages.size() >= MAX_UNANSWERED_PAGES) {
      return;
    }
    List<Copy> page = new ArrayList<>();
    ByteWriter message = MessageType.OFFER.createMessage().writeBoolean(wholeIds);
    for (TrafficClass trafficClass : TrafficClass.IN_ORDER) {
      boolean backlogged = !trafficClass.isUrgent() && transfers.getQueueSize() >= MAX_PAGE_SIZE;
      List<Copy> copies = takeCopies(trafficClass, backlogged ? 0 : MAX_PAGE_SIZE - page.size());
      message.writeVarint(copies.size());
      int previousPrefix = 0;
      for (Copy copy : copies) {
        if (wholeIds || trafficClass.isDirect()) {
          message.writeLong(copy.getMessageId());
        } else {
          int prefix = IdIndex.getPrefix(copy.getMessageId());
          IdPrefix.write(message, prefix, previousPrefix);
          previousPrefix = prefix;
        }
      }

      page.addAll(copies);
    }
    if (!page.isEmpty()) {
      unansweredPages.add(page);
      session.send(Channel.MESSAGE, message);
    }
  }

  void onAnswer(ByteReader message) {
    List<Copy> page = unansweredPages.poll();
    if (page == null) {
      throw new MalformedDataException("an answer arrived with no offer outstanding");
    }
    page.forEach(copy -> transfers.onOfferAnswered(copy, Reply.read(message)));
  }

  private List<Copy> takeCopies(TrafficClass trafficClass, int limit) {
    Deque<Copy> queue = unoffered.getQueue(trafficClass);
    if (!queue.isEmpty() && !context.hasEnergyFor(trafficClass)) {
      queue.clear();
    }
    List<Copy> copies = new ArrayList<>();
    while (copies.size() < limit && !queue.isEmpty()) {
      Copy copy = queue.remove();
      if (copy.getTokenCount() > 0) {
        copies.add(copy);
      }
    }
    return copies;
  }

  private boolean shouldOffer(Copy copy) {
    return copy.getDestination() == peerIndex
        ? copy.getStream().destinationIncarnation() == session.getPeerIncarnation()
        : transfers.getSpareTokenCount(copy) > 0 && route.shouldOffer(copy);
  }

  private void enqueue(Copy copy) {
    unoffered.getQueue(TrafficClass.of(copy, session)).add(copy);
  }
}
