package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** One topic in one session: 4-byte ids are offered, a bitmap requests some, and those are sent. */
final class RumorExchange {
  private final Session session;
  private final PeerRoute route;
  private final ExchangeContext context;
  private final Topic topic;
  private final int topicCode;
  private final RumorLog log;
  private final int peerIndex;
  private final List<Rumor> unansweredPage = new ArrayList<>();
  private final List<Rumor> answered = new ArrayList<>();
  private long nextSerial;
  private boolean logOffered;

  RumorExchange(
      ExchangeContext context, Session session, PeerRoute route, Topic topic, int topicCode) {
    this.session = session;
    this.route = route;
    this.context = context;
    this.topic = topic;
    this.topicCode = topicCode;
    log = topic.getLog();
    peerIndex = session.getPeer().index();
  }

  /** In a crowd, later rumors wait, or overlapping sessions would keep each other open. */
  void sendPage() {
    logOffered |= nextSerial == log.getEndSerial();
    if (!unansweredPage.isEmpty()
        || nextSerial == log.getEndSerial()
        || (logOffered && context.isInCrowd())) {
      return;
    }
    nextSerial =
        log.fillPage(
            unansweredPage,
            OfferSender.MAX_PAGE_SIZE,
            nextSerial,
            peerIndex,
            topic::isSpreading,
            rumor -> topic.shouldForward(rumor, session.getPeer(), route));
    logOffered |= nextSerial == log.getEndSerial();
    if (!unansweredPage.isEmpty()) {
      ByteWriter offer = createMessage(MessageType.RUMOR_OFFER);
      unansweredPage.forEach(
          rumor ->
              offer
                  .writeInt(IdIndex.getPrefix(rumor.getId()))
                  .writeByte(rumor.getPeerTokenCount()));
      session.send(Channel.MESSAGE, offer);
    }
  }

  void onOffer(ByteReader message) {
    BitSet missing = new BitSet();
    for (int index = 0; index < OfferSender.MAX_PAGE_SIZE && message.hasRemaining(); index++) {
      Rumor known = log.findByPrefix(message.readInt());
      int tokenCount = message.readBounded(Rumor.MAX_TOKENS);
      if (known == null) {
        missing.set(index);
      } else {
        known.markKnownBy(peerIndex);
        log.addTokens(known, tokenCount);
      }
    }
    session.send(
        Channel.MESSAGE, createMessage(MessageType.RUMOR_REQUEST).writeRaw(missing.toByteArray()));
  }

  void onRequest(ByteReader message) {
    BitSet missing = BitSet.valueOf(message.readRaw(message.getRemainingBytes()));
    if (missing.length() > unansweredPage.size()) {
      throw new MalformedDataException(
          "rumor "
              + missing.length()
              + " was requested, but "
              + unansweredPage.size()
              + " were offered");
    }
    if (!missing.isEmpty()) {
      ByteWriter rumors = createMessage(MessageType.RUMORS);
      missing.stream().forEach(index -> unansweredPage.get(index).writeForPeer(rumors));
      session.send(Channel.MESSAGE, rumors);
    }
    unansweredPage.forEach(rumor -> rumor.addTokens(-rumor.getPeerTokenCount()));
    answered.addAll(unansweredPage);
    unansweredPage.clear();
  }

  void onRumors(ByteReader message) {
    for (int count = 0; count < OfferSender.MAX_PAGE_SIZE && message.hasRemaining(); count++) {
      Rumor rumor = Rumor.read(message);
      rumor.markKnownBy(peerIndex);
      if (context.membership().findMember(rumor.getTarget()) != null) {
        topic.accept(rumor);
      }
    }
  }

  /** Records what the peer now has. After a cut, a target is offered its rumors again. */
  void onCompleted() {
    answered.forEach(rumor -> rumor.markKnownBy(peerIndex));
  }

  private ByteWriter createMessage(MessageType type) {
    return type.createMessage().writeVarint(topicCode);
  }
}
