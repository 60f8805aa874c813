package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.CursorReport;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** The message channel of one session. */
final class PeerExchange implements Conversation {
  /** Up to this many copies, an id prefix rarely matches the wrong one. */
  private static final int MAX_SMALL_BUFFER_COPIES = 4_096;

  /** Without this delay, overlapping sessions would keep each other open with new paths. */
  private static final long MIN_PATH_INTERVAL_MICROS = 5 * Micros.SECOND;

  /** A long session repeats its paths after this time, before the peer's would expire. */
  private static final long MAX_PATH_INTERVAL_MICROS = Micros.MINUTE;

  /** What this device sends. It starts with the peer's {@code START}, which follows its advert. */
  private record Senders(
      OfferSender offers, TransferSender transfers, List<RumorExchange> topics) {}

  private final MessageProtocol protocol;
  private final Session session;
  private final int peerIndex;
  private final Relay relay;
  private final TransferReceiver receiver;
  private final boolean largeBuffer;
  private final Map<EnergyUse, Boolean> energyInStep = new EnumMap<>(EnergyUse.class);
  private @Nullable Senders senders;
  private long pathsSentMicros;
  private boolean pathsChanged;

  PeerExchange(MessageProtocol protocol, Session session) {
    this.protocol = protocol;
    this.session = session;
    peerIndex = session.getPeer().index();
    relay = protocol.relay;
    receiver = protocol.createReceiver(session, this::hasEnergyFor);
    largeBuffer =
        relay.buffer().getOwnCount() + relay.buffer().getRelayedCount() > MAX_SMALL_BUFFER_COPIES;
    long knownIncarnation = relay.incarnations().getIncarnation(session.getPeer());
    byte[] paths = writePaths(new ByteWriter()).toByteArray();
    session.send(
        Channel.MESSAGE,
        new Start(knownIncarnation, largeBuffer, session.getPlan().directOnly(), paths).encode());
    protocol.settlement.sendQueries(session);
  }

  @Override
  public void onMessage(ByteReader message) {
    if (protocol.routing.allowsRelaying()) {
      protocol.paths.recordLink(peerIndex);
    }
    switch (MessageType.read(message)) {
      case START -> onStart(Start.read(message));
      case OFFER -> receiver.onOffer(message);
      case ANSWER -> requireSenders().offers().onAnswer(message);
      case BODIES -> receiver.onBodies(message);
      case TOKENS -> receiver.onTokens(message);
      case RESULT -> requireSenders().transfers().onResult(message);
      case SETTLEMENT_QUERY -> protocol.settlement.onQuery(session, message);
      case SETTLEMENT -> onSettlement(message);
      case PATHS -> onPaths(message);
      case OLDEST_PENDING ->
          relay.inbox().acceptOldestPending(session.getPeer().index(), message.readLong());
      case ANNOUNCEMENT ->
          relay
              .notices()
              .acceptAnnouncement(
                  Announcement.read(message), message.readBounded(Integer.MAX_VALUE));
      case CURSORS -> relay.cursorCache().acceptReport(CursorReport.read(message));
      case RUMOR_OFFER -> dispatchToTopic(message, RumorExchange::onOffer);
      case RUMOR_REQUEST -> dispatchToTopic(message, RumorExchange::onRequest);
      case RUMORS -> dispatchToTopic(message, RumorExchange::onRumors);
      case UNKNOWN -> {}
    }
  }

  @Override
  public boolean sendBulk() {
    if (senders == null) {
      return false;
    }
    boolean batchSent = senders.transfers().sendBatch();
    receiver.sendOwnReports();
    sendOffers(senders);
    if (protocol.kernel.getClock().getMonotonicMicros() - pathsSentMicros
        > (pathsChanged ? MIN_PATH_INTERVAL_MICROS : MAX_PATH_INTERVAL_MICROS)) {
      session.send(Channel.MESSAGE, writePaths(MessageType.PATHS.createMessage()));
    }
    energyInStep.clear();
    return batchSent;
  }

  @Override
  public boolean isAwaitingReply() {
    return senders != null
        && (senders.offers().isAwaitingAnswer() || senders.transfers().isAwaitingResult());
  }

  @Override
  public boolean isBusy() {
    return senders != null && senders.transfers().isRetryPending();
  }

  @Override
  public long getBacklogBytes() {
    return senders == null
        ? 0
        : senders.transfers().getQueuedBytes() + senders.offers().getDeferredBytes();
  }

  @Override
  public void onClosed(boolean acknowledged) {
    protocol.removeExchange(peerIndex, pathsChanged);
    receiver.onClosed(protocol.settlement);
    if (senders != null) {
      senders.transfers().onClosed(protocol.settlement);
      senders.topics().forEach(RumorExchange::onClosed);
    }
  }

  /** Offers the changes of one step at once, without waiting for bulk data to leave the radio. */
  void offerChanges(List<Copy> copies, List<Rumor> rumors) {
    if (senders == null) {
      return;
    }
    for (Copy copy : copies) {
      if (copy.getSourceIndex() != peerIndex) {
        senders.offers().onCopyChanged(copy);
      }
    }
    senders.topics().forEach(topic -> topic.pushAlongPaths(rumors));
    sendOffers(senders);
  }

  void markPathsChanged() {
    pathsChanged = true;
  }

  private ByteWriter writePaths(ByteWriter writer) {
    pathsSentMicros = protocol.kernel.getClock().getMonotonicMicros();
    pathsChanged = false;
    return protocol.paths.writePaths(writer, peerIndex);
  }

  private void onStart(Start start) {
    if (senders != null) {
      throw new MalformedDataException("the message channel was started twice");
    }
    protocol.paths.readPaths(new ByteReader(start.paths()), peerIndex, protocol::needsPathTo);
    Kernel kernel = protocol.kernel;
    PeerRoute route = protocol.routing.getRoute(session);
    boolean directOnly = session.getPlan().directOnly() || start.directOnly();
    TokenPolicy policy =
        new TokenPolicy(
            peerIndex, route, directOnly, protocol.paths, relay.buffer(), kernel.getClock());
    TransferSender transfers =
        new TransferSender(
            kernel, session, relay.buffer(), protocol.intake, policy, this::hasEnergyFor);
    OfferSender offers =
        new OfferSender(
            session, policy, transfers, this::hasEnergyFor, largeBuffer || start.largeBuffer());
    offers.addCopies(relay.buffer().listUnexpiredCopies(kernel.getClock().getAgeMicros()));
    List<RumorExchange> topics = new ArrayList<>();
    for (Topic topic : relay.listTopics()) {
      topics.add(new RumorExchange(session, protocol.membership, route, policy::isNextHop, topic));
    }
    senders = new Senders(offers, transfers, topics);
    receiver.sendAnnouncement(session.getPeer().index(), session.getPeerIncarnation());
    if (start.knownIncarnation() < kernel.getIncarnation()) {
      receiver.sendAnnouncement(protocol.membership.getSelf().index(), start.knownIncarnation());
    }
    sendOffers(senders);
  }

  private void onSettlement(ByteReader message) {
    OfferSender offers = requireSenders().offers();
    protocol
        .settlement
        .onAnswer(peerIndex, message)
        .forEach(debit -> offers.onCopyChanged(debit.copy()));
  }

  private void onPaths(ByteReader message) {
    Senders started = requireSenders();
    List<Integer> rerouted = protocol.paths.readPaths(message, peerIndex, protocol::needsPathTo);
    if (!rerouted.isEmpty()) {
      rerouted.forEach(
          deviceIndex -> started.offers().addCopies(relay.buffer().getCopies(deviceIndex)));
      started.topics().forEach(RumorExchange::pushRecentAlongPaths);
      sendOffers(started);
    }
  }

  private static void sendOffers(Senders started) {
    started.offers().sendPage();
    started.topics().forEach(RumorExchange::sendPage);
  }

  /** Skips a topic of a later version. */
  private void dispatchToTopic(ByteReader message, BiConsumer<RumorExchange, ByteReader> handler) {
    long code = message.readVarint();
    for (RumorExchange topic : requireSenders().topics()) {
      if (topic.getTopicCode() == code) {
        handler.accept(topic, message);
      }
    }
  }

  private Senders requireSenders() {
    if (senders == null) {
      throw new MalformedDataException("a record of the message channel arrived before START");
    }
    return senders;
  }

  private boolean hasEnergyFor(EnergyUse use) {

    return energyInStep.computeIfAbsent(use, key -> protocol.discovery.getSpareJoules(key) > 0);
  }
}
