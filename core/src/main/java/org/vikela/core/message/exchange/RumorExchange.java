package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;

/** Offers a local peer the rumors of one topic that it should relay, with half of their tokens. */
final class RumorExchange implements RumorSender {
  /** A rumor this recent follows a live path to its target with or without tokens. */
  private static final long PUSH_WINDOW_MICROS = 30 * Micros.MINUTE;

  /** A rumor whose offer was answered, and the session's sent count once it was handed over. */
  private record Handover(Rumor rumor, int tokenCount, long sentCount) {}

  private final Session session;
  private final PeerRoute route;
  private final Predicate<Rumor> isNextHop;
  private final Topic topic;
  private final RumorLog log;
  private final int peerIndex;
  private final Set<Rumor> selected = new HashSet<>();
  private final Deque<Rumor> pushed = new ArrayDeque<>();
  private final List<Rumor> unansweredPage = new ArrayList<>();
  private final List<Handover> handovers = new ArrayList<>();
  private long nextSerial;

  /** Which rumors of {@link #unansweredPage} the peer has asked for, until they are sent. */
  private @Nullable BitSet requested;

  /** {@code isNextHop} accepts the rumors for whose targets the peer starts a live path. */
  RumorExchange(Session session, PeerRoute route, Predicate<Rumor> isNextHop, Topic topic) {
    this.session = session;
    this.route = route;
    this.isNextHop = isNextHop;
    this.topic = topic;
    log = topic.getLog();
    peerIndex = session.getPeer().index();
    pushRecentAlongPaths();
  }

  @Override
  public Topic getTopic() {
    return topic;
  }

  void pushRecentAlongPaths() {
    pushAlongPaths(log.listLearnedWithin(PUSH_WINDOW_MICROS));
  }

  /** Queues those of {@code rumors} that are of this topic and whose live path the peer is on. */
  void pushAlongPaths(List<Rumor> rumors) {
    for (Rumor rumor : rumors) {
      if (!rumor.hasArrived()
          && !rumor.isKnownBy(peerIndex)
          && isNextHop.test(rumor)
          && rumor.equals(log.find(rumor.getId()))
          && selected.add(rumor)) {
        pushed.add(rumor);
      }
    }
  }

  @Override
  public void sendPage() {
    if (requested != null) {
      sendRequested(requested);
      requested = null;
    }
    if (!unansweredPage.isEmpty() || (nextSerial == log.getEndSerial() && pushed.isEmpty())) {
      return;
    }
    int pageSize = RumorRecords.computePageSize(session);
    while (!pushed.isEmpty() && unansweredPage.size() < pageSize) {
      unansweredPage.add(pushed.remove());
    }
    nextSerial =
        log.fillPage(
            unansweredPage,
            pageSize,
            nextSerial,
            peerIndex,
            topic::isSpreading,
            rumor ->
                (rumor.getTarget() == peerIndex
                        || topic.shouldForward(rumor, session.getPeer(), route))
                    && selected.add(rumor));
    if (!unansweredPage.isEmpty()) {
      session.send(
          Channel.MESSAGE,
          RumorRecords.encodeOffer(topic, unansweredPage, Rumor::getPeerTokenCount));
    }
  }

  @Override
  public void onRequest(ByteReader message) {
    requested = RumorRecords.readRequest(message, unansweredPage.size());
  }

  private void sendRequested(BitSet missing) {
    if (!missing.isEmpty()) {
      session.send(
          Channel.MESSAGE,
          RumorRecords.encodeRumors(
              topic, missing.stream().mapToObj(unansweredPage::get).collect(Collectors.toList())));
    }
    for (int index = 0; index < unansweredPage.size(); index++) {
      Rumor rumor = unansweredPage.get(index);
      handovers.add(
          new Handover(
              rumor, rumor.getPeerTokenCount(), missing.get(index) ? session.getSentCount() : 0));
      rumor.addTokens(-rumor.getPeerTokenCount());
    }
    unansweredPage.clear();
  }

  /** Records what the peer now has. Tokens in doubt are taken back, as they only bound traffic. */
  @Override
  public void onClosed() {
    for (Handover handover : handovers) {
      Rumor rumor = handover.rumor();
      if (handover.sentCount() <= session.getAcknowledgedCount()) {
        rumor.markKnownBy(peerIndex);
      } else if (rumor.equals(log.find(rumor.getId()))) {
        log.addTokens(rumor, handover.tokenCount());
      }
    }
  }
}
