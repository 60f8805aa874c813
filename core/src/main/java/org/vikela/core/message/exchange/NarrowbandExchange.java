package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.narrowband.StationLink;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/**
 * What one narrowband session sends. Each batch has the urgent rumors that wait, and what the
 * {@link NarrowbandQueue} chooses. The next is chosen only when the peer has answered, so nothing
 * waits behind more than one batch.
 */
final class NarrowbandExchange {
  /** A new session offers the rumors of this period. Carriers have taken the earlier ones. */
  private static final long RUMOR_WINDOW_MICROS = Micros.DAY;

  private static final int MAX_REMEMBERED_IDS = 8_192;

  /** Under overload, the roster and alerts get a turn after this many batches of notes. */
  private static final int MAX_CONSECUTIVE_BATCHES = 4;

  private final DeviceClock clock;
  private final Session session;
  private final StationLink link;
  private final int peerIndex;
  private final Relay relay;
  private final GatewayPaths paths;
  private final TokenPolicy policy;
  private final OfferSender offers;
  private final TransferSender transfers;
  private final NarrowbandQueue queue;
  private final List<UplinkRumorSender> topics = new ArrayList<>();
  private final Set<Long> queuedRumorIds = new LinkedHashSet<>();
  private final Set<Long> broughtIds = new LinkedHashSet<>();
  private final Timers.Timer retryTimer;

  /** For each topic, the serial of the first rumor that has not been considered. */
  private final long[] serials;

  private boolean routesChanged = true;
  private int consecutiveCount;

  NarrowbandExchange(
      Kernel kernel,
      Session session,
      StationLink link,
      Relay relay,
      GatewayPaths paths,
      TokenPolicy policy,
      OfferSender offers,
      TransferSender transfers) {
    this.session = session;
    this.link = link;
    this.relay = relay;
    this.paths = paths;
    this.policy = policy;
    this.offers = offers;
    this.transfers = transfers;
    clock = kernel.getClock();
    peerIndex = session.getPeer().index();
    queue = new NarrowbandQueue(kernel.getClock(), this::isEligible, link::estimateTransferMicros);
    retryTimer = kernel.getTimers().createTimer(session::requestPoll);
    relay.listTopics().forEach(topic -> topics.add(new UplinkRumorSender(session, topic)));
    serials =
        topics.stream().mapToLong(sender -> sender.getTopic().getLog().getEndSerial()).toArray();
    transfers.setBodyGate(queue::markLacking);
    transfers.setSkipListener(queue::scheduleRetry);
  }

  List<UplinkRumorSender> getTopics() {
    return topics;
  }

  int getModemIndex() {
    return link.getModemIndex();
  }

  GatewayStatus.Link describeLink() {
    List<Copy> waiting = queue.listWaitingCopies();
    long nowMicros = clock.getAgeMicros();
    return new GatewayStatus.Link(
        session.getPeer(),
        !link.isStalled(),
        link.getOutageMicros(),
        link.getSilenceMicros(),
        link.getLossShare(),
        waiting.size(),
        link.getBacklogBytes() + waiting.stream().mapToLong(Copy::getSizeBytes).sum(),
        nowMicros
            - waiting.stream()
                .mapToLong(Copy::getPriorityStartMicros)
                .reduce(nowMicros, Math::min));
  }

  /** Queues those of the changed {@code copies} that should cross. */
  void addCopies(List<Copy> copies) {
    for (Copy copy : copies) {
      if (copy.getSourceIndex() == peerIndex && paths.mayCross(copy)) {
        addBounded(broughtIds, copy.getMessageId());
      }
      if (isEligible(copy)) {
        // Nobody else has an own note that has never left, so it needs no offer.
        queue.addCopy(copy, relay.buffer().isOwn(copy) && !copy.mayHaveLeft());
        session.requestPoll();
      }
    }
  }

  /**
   * Queues the rumors that were learned since the last call, if the peer leads to their targets.
   */
  void addNewRumors() {
    for (int index = 0; index < serials.length; index++) {
      UplinkRumorSender sender = topics.get(index);
      if (serials[index] < sender.getTopic().getLog().getEndSerial()) {
        sender
            .getTopic()
            .getLog()
            .listFrom(serials[index])
            .forEach(rumor -> addRumor(sender, rumor, true));
        serials[index] = sender.getTopic().getLog().getEndSerial();
      }
    }
  }

  void onRoutesChanged() {
    routesChanged = true;
    session.requestPoll();
  }

  /** Returns whether it sent a body. In an outage nothing is chosen, since it would go stale. */
  boolean sendBatch() {
    if (link.isStalled()) {
      return false;
    }
    if (routesChanged) {
      routesChanged = false;
      addRoutedItems();
    }
    topics.forEach(RumorSender::sendPage);
    // The tokens of staged bodies follow at once, and share a frame with the next batch.
    boolean sent = transfers.sendBatch(TrafficClass.BACKLOG);
    if (consecutiveCount >= MAX_CONSECUTIVE_BATCHES) {
      consecutiveCount = 0;
      if (session.sendBatchAfter(Channel.MESSAGE)) {
        return true;
      }
    }
    if (!sent && !offers.isAwaitingAnswer() && !transfers.hasUnansweredBodies()) {
      sent = sendQueuedCopies();
    }
    consecutiveCount += sent ? 1 : 0;
    return sent;
  }

  void onClosed() {
    retryTimer.cancel();
  }

  private boolean sendQueuedCopies() {
    queue.settleOffers();
    transfers.resetAllowances();
    offers.resetAllowances();
    NarrowbandQueue.Batch batch = queue.takeBatch();
    // A recipient that gets no token drops a body that it cannot show yet, and reports nothing.
    batch.bodies().stream()
        .filter(copy -> copy.getTokenCount() == 1 && policy.isDirect(copy))
        .forEach(queue::scheduleRetry);
    retryTimer.scheduleAt(queue.getNextRetryMicros());
    offers.addCopies(batch.offers());
    offers.sendPage();
    batch.bodies().forEach(transfers::enqueueChosenBody);
    boolean sent = transfers.sendBatch(TrafficClass.BACKLOG);
    if (!sent && !(batch.offers().isEmpty() && batch.bodies().isEmpty())) {
      session.requestPoll();
    }
    return sent;
  }

  private void addRoutedItems() {
    addCopies(relay.buffer().listCopies(paths::mayCross));
    for (UplinkRumorSender sender : topics) {
      for (Rumor rumor : sender.getTopic().getLog().listLearnedWithin(RUMOR_WINDOW_MICROS)) {
        addRumor(sender, rumor, false);
      }
    }
  }

  /** Sends an urgent rumor toward its target, and the receipt of a note that the peer brought. */
  private void addRumor(UplinkRumorSender sender, Rumor rumor, boolean likelyMissing) {
    boolean routed =
        rumor.isUrgent()
            && !rumor.hasArrived()
            && (rumor.getTarget() == peerIndex
                || (paths.findNextHop(rumor.getTarget()) == peerIndex
                    && sender.getTopic().getLog().isForwardable(rumor)));
    if ((broughtIds.remove(rumor.getId()) || routed)
        && !rumor.isKnownBy(peerIndex)
        && (addBounded(queuedRumorIds, rumor.getId()) || likelyMissing)) {
      sender.addRumor(rumor, likelyMissing);
    }
  }

  /**
   * Adds {@code id} to {@code ids}, in place of the oldest if need be. Returns whether it is new.
   */
  private static boolean addBounded(Set<Long> ids, long id) {
    if (ids.size() >= MAX_REMEMBERED_IDS) {
      ids.remove(ids.iterator().next());
    }
    return ids.add(id);
  }

  private boolean isEligible(Copy copy) {
    return paths.mayCross(copy)
        && policy.isLive(copy)
        && (policy.isDirect(copy) || policy.chooseTokenCount(copy, 0) > 0);
  }
}
