package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The rumor records of one session: 4-byte ids are offered, a bitmap requests some, and those are
 * sent.
 */
final class RumorRecords {
  /** Twice what a receipt costs, so that a page delays notes by half a batch at most. */
  private static final int BATCH_BYTES_PER_RUMOR = 52;

  private RumorRecords() {}

  static int computePageSize(Session session) {
    return Math.min(OfferSender.MAX_PAGE_SIZE, session.getBatchBytes() / BATCH_BYTES_PER_RUMOR);
  }

  /** {@code tokenCounter} returns the tokens that a peer gets who already has a rumor. */
  static ByteWriter encodeOffer(
      Topic topic, List<Rumor> rumors, ToIntFunction<Rumor> tokenCounter) {
    ByteWriter offer = createMessage(MessageType.RUMOR_OFFER, topic).writeVarint(rumors.size());
    for (Rumor rumor : rumors) {
      offer.writeInt(IdIndex.getPrefix(rumor.getId())).writeByte(tokenCounter.applyAsInt(rumor));
    }
    return offer;
  }

  static void answerOffer(Session session, Topic topic, ByteReader message) {
    RumorLog log = topic.getLog();
    BitSet missing = new BitSet();
    int count = message.readBounded(OfferSender.MAX_PAGE_SIZE);
    for (int index = 0; index < count; index++) {
      Rumor known = log.findByPrefix(message.readInt());
      int tokenCount = message.readBounded(Rumor.MAX_TOKENS);
      if (known == null || topic.mayHaveSuccessor(known)) {
        missing.set(index);
      } else {
        known.markKnownBy(session.getPeer().index());
        log.addTokens(known, tokenCount);
      }
    }
    session.send(
        Channel.MESSAGE,
        createMessage(MessageType.RUMOR_REQUEST, topic).writeBytes(missing.toByteArray()));
  }

  /** Returns which of {@code offeredCount} rumors the peer asks for. */
  static BitSet readRequest(ByteReader message, int offeredCount) {
    BitSet missing = BitSet.valueOf(message.readBytes());
    if (missing.length() > offeredCount) {
      throw new MalformedDataException(
          "rumor " + missing.length() + " was requested, but " + offeredCount + " were offered");
    }
    return missing;
  }

  static ByteWriter encodeRumors(Topic topic, List<Rumor> rumors) {
    return encodeRumors(topic, rumors, Rumor::getPeerTokenCount);
  }

  static ByteWriter encodeRumors(
      Topic topic, List<Rumor> rumors, ToIntFunction<Rumor> tokenCounter) {
    ByteWriter message = createMessage(MessageType.RUMORS, topic).writeVarint(rumors.size());
    for (Rumor rumor : rumors) {
      rumor.writeForPeer(message, tokenCounter.applyAsInt(rumor));
      topic.writeAge(rumor, message);
    }
    return Holding.writeTrailer(message, rumors, Rumor::getHolding);
  }

  static void acceptRumors(
      Session session, Membership membership, Topic topic, ByteReader message) {
    RumorLog log = topic.getLog();
    List<Rumor> rumors = new ArrayList<>();
    int[] agesSeconds = new int[message.readBounded(OfferSender.MAX_PAGE_SIZE)];
    for (int index = 0; index < agesSeconds.length; index++) {
      rumors.add(Rumor.read(message));
      agesSeconds[index] = topic.readAgeSeconds(message);
    }
    Holding.readTrailer(message, rumors, Rumor::setHolding);
    for (int index = 0; index < agesSeconds.length; index++) {
      Rumor rumor = rumors.get(index);
      rumor.markKnownBy(session.getPeer().index());
      if (membership.findMember(rumor.getTarget()) != null) {
        long endSerial = log.getEndSerial();
        topic.accept(rumor, agesSeconds[index]);
        if (log.getEndSerial() > endSerial) {
          session.recordProgress();
        }
      }
    }
  }

  private static ByteWriter createMessage(MessageType type, Topic topic) {
    return type.createMessage().writeVarint(topic.getCode());
  }
}
