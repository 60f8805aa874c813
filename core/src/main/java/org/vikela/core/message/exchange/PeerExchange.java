package org.vikela.core.message.exchange;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.CursorReport;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.relay.Relay;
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

  /** What this device sends. It starts with the peer's {@code START}, which follows its advert. */
  record Senders(OfferSender offers, TransferSender transfers, List<RumorExchange> topics) {}

  private final MessageProtocol protocol;
  private final Session session;
  private final int peerIndex;
  private final Relay relay;
  private final PathExchange paths;
  private final TransitExchange transit;
  private final MemberSync memberSync;
  private final Settlement settlement;
  private final AnnouncementSender announcements;
  private final TransferReceiver receiver;
  private final boolean largeBuffer;
  private final @Nullable Handover handover;
  private final Map<EnergyUse, Boolean> energyInStep = new EnumMap<>(EnergyUse.class);
  private @Nullable Senders senders;
  private @Nullable SessionScheduler scheduler;

  PeerExchange(
      MessageProtocol protocol,
      Session session,
      Relay relay,
      PathExchange paths,
      TransitExchange transit,
      MemberSync memberSync,
      Settlement settlement) {
    this.protocol = protocol;
    this.session = session;
    this.relay = relay;
    this.paths = paths;
    this.transit = transit;
    this.memberSync = memberSync;
    this.settlement = settlement;
    peerIndex = session.getPeer().index();
    announcements = new AnnouncementSender(session, relay.incarnations());
    receiver = protocol.createReceiver(session, announcements, this::hasEnergyFor);
    largeBuffer =
        relay.buffer().getOwnCount() + relay.buffer().getRelayedCount() > MAX_SMALL_BUFFER_COPIES;
    long knownIncarnation = relay.incarnations().getIncarnation(session.getPeer());
    byte[] encodedPaths = paths.writePaths(new ByteWriter()).toByteArray();
    session.send(
        Channel.MESSAGE,
        new Start(knownIncarnation, largeBuffer, session.getPlan().directOnly(), encodedPaths, true)
            .encode());
    settlement.sendQueries(session);
    handover = protocol.getHandovers().findActiveHandover(peerIndex);
    if (handover != null) {
      handover.onSessionOpened(session);
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    protocol.recordLink(peerIndex);
    switch (MessageType.read(message)) {
      case START -> onStart(Start.read(message));
      case OFFER -> receiver.onOffer(message, scheduler != null && scheduler.isReserved());
      case ANSWER -> requireSenders().offers().onAnswer(message);
      case BODIES -> receiver.onBodies(message);
      case TOKENS -> receiver.onTokens(message);
      case PLACEHOLDER -> receiver.onPlaceholder(message);
      case PIN -> receiver.onPin(message);
      case TRANSIT ->
          withTopic(
              relay.receipts().getCode(),
              receipts -> receiver.onTransit(message, transit, receipts));
      case RESULT -> requireSenders().transfers().onResult(message);
      case SETTLEMENT_QUERY -> settlement.onQuery(session, message);
      case SETTLEMENT -> onSettlement(message);
      case PATHS -> onPaths(message);
      case OLDEST_PENDING ->
          relay.inbox().acceptOldestPending(peerIndex, message.readLong(), SendOrder.NONE);
      case FACILITY_OLDEST_PENDING ->
          relay.inbox().acceptOldestPending(peerIndex, message.readLong(), SendOrder.read(message));
      case SYNC_REQUEST -> memberSync.onRequest(Feed.read(message), message);
      case SYNC_OFFER -> memberSync.onOffer(Feed.read(message), message, this::hasEnergyFor);
      case SYNC_ANSWER -> memberSync.onAnswer(Feed.read(message), message);
      case SYNC_ITEM -> memberSync.onItem(Feed.read(message), message);
      case SYNC_CHECKPOINT -> memberSync.onCheckpoint(Feed.read(message), message);
      case ANNOUNCEMENT ->
          relay
              .notices()
              .acceptAnnouncement(
                  Announcement.read(message), message.readBounded(Integer.MAX_VALUE));
      case CURSORS -> relay.cursorCache().acceptReport(CursorReport.read(message));
      case RUMOR_OFFER -> dispatchToTopic(message, RumorExchange::onOffer);
      case RUMOR_REQUEST -> dispatchToTopic(message, RumorExchange::onRequest);
      case RUMORS -> dispatchToTopic(message, RumorExchange::onRumors);
      case RELEASE -> receiver.getExpectation().onReleased();
      case UNKNOWN -> {}
    }
  }

  @Override
  public boolean sendBulk() {
    if (scheduler == null) {
      return false;
    }
    paths.sendPathsIfDue();
    boolean batchSent = scheduler.sendBatch();
    energyInStep.clear();
    return batchSent;
  }

  @Override
  public boolean isAwaitingReply() {
    return scheduler != null && scheduler.isAwaitingReply();
  }

  @Override
  public boolean hasUrgentWork() {
    return scheduler != null && scheduler.hasUrgentWork();
  }

  @Override
  public boolean isBusy() {
    return senders != null && senders.transfers().isRetryPending();
  }

  @Override
  public long getBacklogBytes() {
    return senders == null
        ? 0
        : senders.transfers().getQueuedBytes()
            + senders.offers().getDeferredBytes()
            + memberSync.getBacklogBytes();
  }

  @Override
  public void onClosed(boolean acknowledged) {
    protocol.removeExchange(peerIndex, paths.hasUnsentChange());
    if (senders != null && transit.hasUnsentBodies()) {
      protocol.requestPoll(peerIndex, false);
    }
    if (handover != null) {
      protocol.getHandovers().onSessionClosed(handover, senders != null && session.isComplete());
    }
    receiver.onClosed(settlement);
    memberSync.onClosed();
    if (senders != null) {
      senders.transfers().onClosed(settlement);
      senders.topics().forEach(RumorExchange::onClosed);
    }
  }

  /** Offers the changes of one step at once, without waiting for bulk data to leave the radio. */
  void offerChanges(List<Copy> copies, List<Rumor> rumors) {
    if (senders == null || scheduler == null) {
      return;
    }
    senders
        .offers()
        .onCopiesChanged(
            copies.stream()
                .filter(copy -> copy.getSourceIndex() != peerIndex)
                .collect(Collectors.toList()));
    senders.topics().forEach(topic -> topic.pushAlongPaths(rumors));
    scheduler.sendOffers();
  }

  /** Sends the next fragments, once no earlier channel has data. Returns whether it sent any. */
  boolean sendFragments() {
    boolean batchSent = scheduler != null && scheduler.sendFragments();
    energyInStep.clear();
    return batchSent;
  }

  void requestPoll() {
    session.requestPoll();
  }

  void markPathsChanged() {
    paths.markChanged();
  }

  private void onStart(Start start) {
    if (senders != null) {
      throw new MalformedDataException("the message channel was started twice");
    }
    paths.readPaths(new ByteReader(start.paths()));
    boolean directOnly = session.getPlan().directOnly() || start.directOnly();
    boolean wholeIds = largeBuffer || start.largeBuffer() || handover != null;
    senders = protocol.createSenders(session, directOnly, wholeIds, handover, this::hasEnergyFor);
    announcements.sendAnnouncement(peerIndex, session.getPeerIncarnation());
    protocol.announceOwnIncarnation(announcements, start.knownIncarnation());
    relay
        .notices()
        .listFencedSoleMembers()
        .forEach(member -> announcements.sendAnnouncement(member, 0));
    scheduler =
        new SessionScheduler(
            session,
            senders,
            start.releasesLink(),
            receiver,
            transit,
            memberSync,
            this::hasEnergyFor);
    scheduler.sendOpeningOffers();
  }

  private void onSettlement(ByteReader message) {
    OfferSender offers = requireSenders().offers();
    offers.onCopiesChanged(
        settlement.onAnswer(peerIndex, message).stream()
            .map(Debit::copy)
            .collect(Collectors.toList()));
  }

  private void onPaths(ByteReader message) {
    Senders started = requireSenders();
    List<Integer> rerouted = paths.readPaths(message);
    if (!rerouted.isEmpty()) {
      rerouted.stream()
          .flatMap(protocol::streamAddresses)
          .distinct()
          .forEach(address -> started.offers().addCopies(relay.buffer().getCopies(address)));
      started.topics().forEach(RumorExchange::pushRecentAlongPaths);
      Objects.requireNonNull(scheduler).sendOffers();
    }
  }

  /** Skips a topic of a later version. */
  private void dispatchToTopic(ByteReader message, BiConsumer<RumorExchange, ByteReader> handler) {
    withTopic(message.readVarint(), topic -> handler.accept(topic, message));
  }

  private void withTopic(long code, Consumer<RumorExchange> action) {
    for (RumorExchange topic : requireSenders().topics()) {
      if (topic.getTopicCode() == code) {
        action.accept(topic);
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

    return energyInStep.computeIfAbsent(use, protocol::hasSpareEnergy);
  }
}
