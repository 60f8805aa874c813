package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.CursorReport;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** Both directions of the message channel, from when the router has judged the peer. */
final class PeerExchange {
  private final ExchangeContext context;
  private final Session session;
  private final BatchTimer batchTimer;
  private final TransferSender transfers;
  private final OfferSender offers;
  private final TransferReceiver receiver;
  private final List<RumorExchange> topics = new ArrayList<>();
  private final int startSerial;
  private final boolean directOnly;
  private boolean batchSentInStep;

  PeerExchange(ExchangeContext context, Session session, Start peerStart) {
    this.context = context;
    this.session = session;
    startSerial = context.relay().buffer().getOfferLog().getLastSerial();
    PeerRoute route = context.routing().getRoute(session);
    batchTimer = new BatchTimer(context, session);
    transfers = new TransferSender(context, session, route, batchTimer);
    Start mode = context.createStart(session).mergeFlags(peerStart);
    directOnly = mode.directOnly();
    offers = new OfferSender(context, session, route, transfers, mode);
    receiver = new TransferReceiver(context, session);
    for (Topic topic : List.of(context.relay().receipts(), context.relay().notices())) {
      topics.add(new RumorExchange(context, session, route, topic, topics.size()));
    }
    long knownIncarnation = peerStart.knownIncarnation();
    if (knownIncarnation < context.kernel().getIncarnation()) {
      receiver.sendAnnouncement(context.membership().getSelf().index(), knownIncarnation);
    }
    sendOffers();
  }

  void onMessage(MessageType type, ByteReader message) {
    switch (type) {
      case START -> throw new MalformedDataException("the message channel was started twice");
      case OFFER -> receiver.onOffer(message);
      case ANSWER -> onAnswer(message);
      case TRANSFER -> receiver.onTransfer(message);
      case RESULT -> transfers.onResult(message);

      case ANNOUNCEMENT -> context.relay().notices().acceptAnnouncement(Announcement.read(message));
      case CURSORS -> context.relay().cursorCache().acceptReport(CursorReport.read(message));
      case RUMOR_OFFER -> readTopic(message).onOffer(message);
      case RUMOR_REQUEST -> readTopic(message).onRequest(message);
      case RUMORS -> readTopic(message).onRumors(message);
    }
  }

  /** Returns whether more notes follow this batch; if not, file chunks may share the step. */
  boolean sendBulk() {
    boolean batchSent = batchSentInStep || transfers.sendBatch();
    batchSentInStep = false;
    receiver.sendOwnReports();
    sendOffers();
    return batchSent && transfers.getQueueSize() > 0;
  }

  void onCopyAvailable(Copy copy) {
    if (offers.onCopyAvailable(copy)) {
      session.requestPoll();
    }
  }

  boolean isBusy() {
    return transfers.getRetry().isPending();
  }

  void onClosed(boolean acknowledged) {
    transfers.getRetry().cancel();
    batchTimer.reportIfEnded(true);
    if (acknowledged) {
      topics.forEach(RumorExchange::onCompleted);
    }
    if (acknowledged && !directOnly && context.isInCrowd()) {
      context.relay().buffer().getOfferLog().recordOffer(session.getPeer().index(), startSerial);
    }
  }

  /** The first batch does not wait for another channel's bulk data to leave the radio. */
  private void onAnswer(ByteReader message) {
    offers.onAnswer(message);
    batchSentInStep |= transfers.sendBatch();
  }

  private void sendOffers() {
    offers.sendPage();
    topics.forEach(RumorExchange::sendPage);
  }

  private RumorExchange readTopic(ByteReader message) {
    return topics.get(message.readBounded(topics.size() - 1));
  }
}
