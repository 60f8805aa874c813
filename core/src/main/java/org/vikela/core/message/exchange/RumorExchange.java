package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** One topic in one session: 4-byte ids are offered, a bitmap requests some, and those are sent. */
final class RumorExchange {
  /** A rumor this recent follows a live path to its target with or without tokens. */
  private static final long PUSH_WINDOW_MICROS = 30 * Micros.MINUTE;

  /** Twice what a receipt costs, so that a page delays notes by half a batch at most. */
  private static final int BATCH_BYTES_PER_RUMOR = 52;

  /** A rumor whose offer was answered, and the session's sent count once it was handed over. */
  private record Handover(Rumor rumor, int tokenCount, long sentCount) {}

  private final Session session;
  private final Membership membership;
  private final PeerRoute route;
  private final IntPredicate isNextHop;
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

  /** {@code isNextHop} accepts the devices to which the peer is the next hop of a live path. */
  RumorExchange(
      Session session,
      Membership membership,
      PeerRoute route,
      IntPredicate isNextHop,
      Topic topic) {
    this.session = session;
    this.membership = membership;
    this.route = route;
    this.isNextHop = isNextHop;
    this.topic = topic;
    log = topic.getLog();
    peerIndex = session.getPeer().index();
    pushRecentAlongPaths();
  }

  int getTopicCode() {
    return topic.getCode();
  }

  void pushRecentAlongPaths() {
    pushAlongPaths(log.listLearnedWithin(PUSH_WINDOW_MICROS));
  }

  /** Queues those of {@code rumors} that are of this topic and whose live path the peer is on. */
  void pushAlongPaths(List<Rumor> rumors) {
    for (Rumor rumor : rumors) {
      if (!rumor.hasArrived()
          && !rumor.isKnownBy(peerIndex)
          && isNextHop.test(rumor.getTarget())
          && rumor.equals(log.find(rumor.getId()))
          && selected.add(rumor)) {
        pushed.add(rumor);
      }
    }
  }

  /** Sends the requested rumors, then the next offers. */
  void sendPage() {
    if (requested != null) {
      sendRequested(requested);
      requested = null;
    }
    if (!unansweredPage.isEmpty() || (nextSerial == log.getEndSerial() && pushed.isEmpty())) {
      return;
    }
    int pageSize =
        Math.min(OfferSender.MAX_PAGE_SIZE, session.getBatchBytes() / BATCH_BYTES_PER_RUMOR);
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
      ByteWriter offer = createMessage(MessageType.RUMOR_OFFER).writeVarint(unansweredPage.size());
      for (Rumor rumor : unansweredPage) {
        offer.writeInt(IdIndex.getPrefix(rumor.getId())).writeByte(rumor.getPeerTokenCount());
      }
      session.send(Channel.MESSAGE, offer);
    }
  }

  void onOffer(ByteReader message) {
    BitSet missing = new BitSet();
    int count = message.readBounded(OfferSender.MAX_PAGE_SIZE);
    for (int index = 0; index < count; index++) {
      Rumor known = log.findByPrefix(message.readInt());
      int tokenCount = message.readBounded(Rumor.MAX_TOKENS);
      if (known == null || topic.mayHaveSuccessor(known)) {
        missing.set(index);
      } else {
        known.markKnownBy(peerIndex);
        log.addTokens(known, tokenCount);
      }
    }
    session.send(
        Channel.MESSAGE,
        createMessage(MessageType.RUMOR_REQUEST).writeBytes(missing.toByteArray()));
  }

  void onRequest(ByteReader message) {
    BitSet missing = BitSet.valueOf(message.readBytes());
    if (missing.length() > unansweredPage.size()) {
      throw new MalformedDataException(
          "rumor "
              + missing.length()
              + " was requested, but "
              + unansweredPage.size()
              + " were offered");
    }
    requested = missing;
  }

  private void sendRequested(BitSet missing) {
    if (!missing.isEmpty()) {
      sendRumors(missing.stream().mapToObj(unansweredPage::get).collect(Collectors.toList()));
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

  void sendRumors(List<Rumor> rumors) {
    session.send(Channel.MESSAGE, encodeRumors(topic, rumors));
  }

  static ByteWriter encodeRumors(Topic topic, List<Rumor> rumors) {
    ByteWriter message =
        MessageType.RUMORS.createMessage().writeVarint(topic.getCode()).writeVarint(rumors.size());
    for (Rumor rumor : rumors) {
      rumor.writeForPeer(message);
      topic.writeAge(rumor, message);
    }
    return Holder.writeTrailer(message, rumors, Rumor::getHolder);
  }

  void onRumors(ByteReader message) {
    List<Rumor> rumors = new ArrayList<>();
    int[] agesSeconds = new int[message.readBounded(OfferSender.MAX_PAGE_SIZE)];
    for (int index = 0; index < agesSeconds.length; index++) {
      rumors.add(Rumor.read(message));
      agesSeconds[index] = topic.readAgeSeconds(message);
    }
    Holder.readTrailer(message, rumors, Rumor::setHolder);
    for (int index = 0; index < agesSeconds.length; index++) {
      Rumor rumor = rumors.get(index);
      rumor.markKnownBy(peerIndex);
      if (membership.findMember(rumor.getTarget()) != null) {
        long endSerial = log.getEndSerial();
        topic.accept(rumor, agesSeconds[index]);
        if (log.getEndSerial() > endSerial) {
          session.recordProgress();
        }
      }
    }
  }

  /** Records what the peer now has. Tokens in doubt are taken back, as they only bound traffic. */
  void onClosed() {
    for (Handover handover : handovers) {
      Rumor rumor = handover.rumor();
      if (handover.sentCount() <= session.getAcknowledgedCount()) {
        rumor.markKnownBy(peerIndex);
      } else if (rumor.equals(log.find(rumor.getId()))) {
        log.addTokens(rumor, handover.tokenCount());
      }
    }
  }

  private ByteWriter createMessage(MessageType type) {
    return type.createMessage().writeVarint(topic.getCode());
  }
}
