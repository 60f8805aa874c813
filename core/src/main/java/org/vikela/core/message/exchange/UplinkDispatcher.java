package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.session.Session;
import org.vikela.core.uplink.Interest;
import org.vikela.core.uplink.Reach;
import org.vikela.core.uplink.UplinkNeed;
import org.vikela.core.uplink.UplinkPeer;
import org.vikela.core.uplink.UplinkRoutes;
import org.vikela.core.uplink.Uplinks;

/**
 * Passes each new copy and rumor to the metered sessions that lead to its destination, in a time
 * that does not depend on the number of sessions or held copies. With no such session, it asks for
 * one.
 */
final class UplinkDispatcher implements UplinkRoutes.Listener {
  private final Kernel kernel;
  private final Uplinks uplinks;
  private final UplinkRoutes routes;
  private final Relay relay;
  private final List<Topic> topics;
  private final InterestIndex index;
  private final UplinkCheckpoints checkpoints;
  private final Map<UplinkPeer, UplinkExchange> exchanges = new LinkedHashMap<>();

  /** For each topic, the serial of the first rumor that has not been dispatched. */
  private final long[] serials;

  UplinkDispatcher(Kernel kernel, Membership membership, Uplinks uplinks, Relay relay) {
    this.kernel = kernel;
    this.uplinks = uplinks;
    this.relay = relay;
    routes = uplinks.getRoutes();
    topics = relay.listTopics();
    index = new InterestIndex(membership, relay);
    checkpoints = new UplinkCheckpoints(kernel.getClock());
    serials = topics.stream().mapToLong(topic -> topic.getLog().getEndSerial()).toArray();
    routes.setListener(this);
    if (relay.buffer().getUrgentCount() > 0) {
      uplinks.requestSession(UplinkNeed.URGENT);
    }
  }

  UplinkRoutes getRoutes() {
    return routes;
  }

  InterestIndex getIndex() {
    return index;
  }

  UplinkCheckpoints getCheckpoints() {
    return checkpoints;
  }

  long[] getSerials() {
    return serials.clone();
  }

  boolean isPersistent() {
    return uplinks.isPersistent();
  }

  UplinkExchange addExchange(Session session, OfferSender offers, TransferSender transfers) {
    UplinkPeer peer = Objects.requireNonNull(routes.findPeer(session.getPeer().index()));
    UplinkExchange exchange =
        new UplinkExchange(this, kernel, relay, session, peer, offers, transfers);
    exchanges.put(peer, exchange);
    return exchange;
  }

  void removeExchange(UplinkPeer peer) {
    exchanges.remove(peer);
  }

  /** Dispatches the changed {@code copies}, which are in the buffer's order. */
  void dispatchCopies(List<Copy> copies) {
    for (Copy copy : copies) {
      index.addCopy(copy);
      if (uplinks.canDial()
          && !routes.isHub(copy.getSourceIndex())
          && !checkpoints.isUploaded(copy)) {
        uplinks.requestSession(classifyNeed(copy));
      }
    }
    if (routes.isEmpty()) {
      return;
    }
    Map<UplinkPeer, List<Copy>> copiesByPeer = new LinkedHashMap<>();
    for (Copy copy : copies) {
      for (UplinkPeer peer : routes.selectPeers(copy.getDestination())) {
        if (peer.getIndex() != copy.getSourceIndex()
            && !(routes.isHub(copy.getSourceIndex())
                && routes.findReach(peer, copy.getDestination()) == Reach.UPSTREAM)) {
          copiesByPeer.computeIfAbsent(peer, absent -> new ArrayList<>()).add(copy);
        }
      }
    }
    copiesByPeer.forEach(
        (peer, routed) -> withExchange(peer, exchange -> exchange.offerChangedCopies(routed)));
  }

  /** Offers each of {@code copies} to the peers that are beside a recipient now. */
  void offerAlongLivePaths(List<Copy> copies) {
    for (Copy copy : copies) {
      for (UplinkPeer peer : routes.selectPeers(copy.getDestination())) {
        if (routes.findReach(peer, copy.getDestination()) == Reach.LIVE_PATH) {
          withExchange(peer, exchange -> exchange.offerCopies(List.of(copy)));
        }
      }
    }
  }

  /** Dispatches the rumors that were learned since the last call. */
  void dispatchRumors() {
    for (int topicIndex = 0; topicIndex < serials.length; topicIndex++) {
      RumorLog log = topics.get(topicIndex).getLog();
      if (serials[topicIndex] < log.getEndSerial()) {
        for (Rumor rumor : log.listFrom(serials[topicIndex])) {
          dispatchRumor(topicIndex, rumor);
        }
        serials[topicIndex] = log.getEndSerial();
      }
    }
  }

  /** Returns whether an upstream peer may lack {@code rumor}, and can bring it to its target. */
  boolean isWorthUploading(Topic topic, Rumor rumor) {
    return !routes.isHub(rumor.getInformedPeer())
        && topic.getLog().isForwardable(rumor)
        && (topic.isForEveryVillage(rumor)
            || (!rumor.hasArrived() && (rumor.isUrgent() || topic.isSpreading(rumor))));
  }

  @Override
  public void onInterestStarted(UplinkPeer peer, Interest interest) {
    withExchange(peer, exchange -> exchange.onInterestStarted(interest));
  }

  @Override
  public void onInterestEnded(Interest interest) {
    for (int destination : index.listDestinations(interest)) {
      List<Copy> copies = new ArrayList<>(relay.buffer().getCopies(destination));
      routes
          .selectPeers(destination)
          .forEach(peer -> withExchange(peer, exchange -> exchange.offerCopies(copies)));
    }
  }

  @Override
  public void onFailover(UplinkPeer peer) {
    withExchange(peer, UplinkExchange::resync);
  }

  private void dispatchRumor(int topicIndex, Rumor rumor) {
    Topic topic = topics.get(topicIndex);
    index.addRumor(topicIndex, rumor);
    if (uplinks.canDial() && isWorthUploading(topic, rumor)) {
      uplinks.requestSession(UplinkNeed.ROUTINE);
    }
    if (!routes.isEmpty()) {
      for (UplinkPeer peer :
          topic.isForEveryVillage(rumor)
              ? exchanges.keySet()
              : routes.selectPeers(rumor.getTarget())) {
        withExchange(peer, exchange -> exchange.sendNewRumor(topicIndex, rumor));
      }
    }
  }

  private UplinkNeed classifyNeed(Copy copy) {
    if (!copy.isUrgent() || copy.isFragment() || relay.receipts().isDelivered(copy)) {
      return UplinkNeed.ROUTINE;
    }
    return relay.buffer().isOwn(copy) && copy.getSourceIndex() == Rumor.NO_PEER
        ? UplinkNeed.OWN_URGENT
        : UplinkNeed.URGENT;
  }

  /** A peer whose message channel is closed, or has yet to open, has no exchange. */
  private void withExchange(UplinkPeer peer, Consumer<UplinkExchange> action) {
    UplinkExchange exchange = exchanges.get(peer);
    if (exchange != null) {
      action.accept(exchange);
    }
  }
}
