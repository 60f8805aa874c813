package org.vikela.core.message.exchange;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Membership;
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

  /**
   * What this device sends. In a local session it starts with the peer's {@code START}, which
   * follows its advert. A metered one starts at once, and has {@code uplink} for {@code
   * localTopics}. A narrowband one has {@code narrowband} for those and for the scheduler's
   * batches.
   */
  record Senders(
      OfferSender offers,
      TransferSender transfers,
      List<RumorExchange> localTopics,
      @Nullable UplinkExchange uplink,
      @Nullable NarrowbandExchange narrowband) {
    List<? extends RumorSender> topics() {
      if (narrowband != null) {
        return narrowband.getTopics();
      }
      return uplink == null ? localTopics : uplink.getTopics();
    }
  }

  private final MessageProtocol protocol;
  private final Session session;
  private final int peerIndex;
  private final boolean metered;
  private final boolean persistent;
  private final Membership membership;
  private final Relay relay;
  private final PathExchange paths;
  private final TransitExchange transit;
  private final MemberSync memberSync;
  private final Settlement settlement;
  private final AnnouncementSender announcements;
  private final TransferReceiver receiver;
  private final LinkArbiter arbiter;
  private final boolean largeBuffer;
  private final @Nullable Handover handover;
  private final Map<EnergyUse, Boolean> energyInStep = new EnumMap<>(EnergyUse.class);
  private @Nullable Senders senders;
  private @Nullable SessionScheduler scheduler;
  private boolean started;

  /** The end of the reset notices at the last {@link #announceFencedSoleMembers}. */
  private long announcedNoticeSerial = -1;

  PeerExchange(
      MessageProtocol protocol,
      Session session,
      Membership membership,
      Relay relay,
      PathExchange paths,
      TransitExchange transit,
      MemberSync memberSync,
      Settlement settlement) {
    this.protocol = protocol;
    this.session = session;
    this.membership = membership;
    this.relay = relay;
    this.paths = paths;
    this.transit = transit;
    this.memberSync = memberSync;
    this.settlement = settlement;
    peerIndex = session.getPeer().index();
    metered = session.getPlan().isMetered();
    persistent = session.getPlan().isPersistent();
    announcements = new AnnouncementSender(session, relay.incarnations());
    receiver = protocol.createReceiver(session, announcements, this::hasEnergyFor);
    arbiter = new LinkArbiter(session);
    largeBuffer =
        relay.buffer().getOwnCount() + relay.buffer().getRelayedCount() > MAX_SMALL_BUFFER_COPIES;
    long knownIncarnation = relay.incarnations().getIncarnation(session.getPeer());
    byte[] encodedPaths =
        persistent ? new byte[0] : paths.writePaths(new ByteWriter()).toByteArray();
    session.send(
        Channel.MESSAGE,
        new Start(
                knownIncarnation,
                largeBuffer,
                session.getPlan().directOnly(),
                encodedPaths,
                true,
                metered ? protocol.getEpoch() : 0,
                !persistent)
            .encode());
    settlement.sendQueries(session);
    handover = persistent ? null : protocol.getHandovers().findActiveHandover(peerIndex);
    if (handover != null) {
      handover.onSessionOpened(session);
    }
    if (metered) {
      startSending(false, true, true).sendOpeningOffers();
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    if (persistent) {
      announceFencedSoleMembers();
    } else {
      protocol.recordLink(peerIndex);
    }
    switch (MessageType.read(message)) {
      case START -> onStart(Start.read(message));
      case OFFER -> receiver.onOffer(message, isReserved());
      case ANSWER -> requireSenders().offers().onAnswer(message);
      case RANGES -> requireSenders().offers().getReconciler().onRanges(message);
      case RANGE_ANSWER -> requireSenders().offers().getReconciler().onAnswer(message);
      case BODIES -> {
        arbiter.recordBodies(message.getRemainingBytes(), false);
        receiver.onBodies(message);
      }
      case COSTS -> arbiter.onCosts(message);
      case TOKENS -> receiver.onTokens(message);
      case PLACEHOLDER -> receiver.onPlaceholder(message);
      case PIN -> receiver.onPin(message);
      case TRANSIT -> receiver.onTransit(message, transit, membership, relay);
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
      case RUMOR_OFFER ->
          withTopic(
              message, sender -> RumorRecords.answerOffer(session, sender.getTopic(), message));
      case RUMOR_REQUEST -> withTopic(message, sender -> sender.onRequest(message));
      case RUMORS ->
          withTopic(
              message,
              sender -> RumorRecords.acceptRumors(session, membership, sender.getTopic(), message));
      case RELEASE -> receiver.getExpectation().onReleased();
      case UNKNOWN -> {}
    }
  }

  @Override
  public boolean sendBulk() {
    if (scheduler == null) {
      return false;
    }
    if (persistent) {
      announceFencedSoleMembers();
    } else {
      paths.sendPathsIfDue();
    }
    NarrowbandExchange narrowband = requireSenders().narrowband();
    boolean batchSent = narrowband == null ? scheduler.sendBatch() : narrowband.sendBatch();
    energyInStep.clear();
    return batchSent;
  }

  @Override
  public boolean isAwaitingReply() {
    return scheduler != null && scheduler.isAwaitingReply();
  }

  @Override
  public boolean hasUrgentWork() {
    return (scheduler != null && scheduler.hasUrgentWork())
        || (senders != null && senders.uplink() != null && senders.uplink().hasUrgentWork(transit));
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
  public void onIdle() {
    memberSync.completeFeeds();
    withUplink(UplinkExchange::onIdle);
  }

  @Override
  public void onClosed(boolean acknowledged) {
    protocol.removeExchange(session, paths.hasUnsentChange());
    withUplink(UplinkExchange::onClosed);
    if (senders != null && transit.hasUnsentBodies()) {
      protocol.requestPoll(peerIndex, false);
    }
    if (handover != null) {
      protocol.getHandovers().onSessionClosed(handover, senders != null && session.isComplete());
    }
    receiver.onClosed(settlement);
    memberSync.completeFeeds();
    if (senders != null) {
      senders.transfers().onClosed(settlement);
      senders.topics().forEach(RumorSender::onClosed);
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
    senders.localTopics().forEach(topic -> topic.pushAlongPaths(rumors));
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
    if (started) {
      throw new MalformedDataException("the message channel was started twice");
    }
    started = true;
    SessionScheduler current = scheduler;
    if (current == null && persistent) {
      current = startSending(false, true, false);
    } else if (current == null) {
      paths.readPaths(new ByteReader(start.paths()));
      current =
          startSending(
              session.getPlan().directOnly() || start.directOnly(),
              largeBuffer || start.largeBuffer() || handover != null,
              start.releasesLink());
    }
    if (start.answersRanges()) {
      requireSenders().offers().getReconciler().enableComparison();
    }
    announcements.sendAnnouncement(peerIndex, session.getPeerIncarnation());
    protocol.announceOwnIncarnation(announcements, start.knownIncarnation());
    announceFencedSoleMembers();
    withUplink(uplink -> uplink.onStart(start.epoch()));
    current.sendOpeningOffers();
  }

  private SessionScheduler startSending(
      boolean directOnly, boolean wholeIds, boolean peerReleasesLink) {
    senders =
        protocol.createSenders(
            session, directOnly, wholeIds, handover, arbiter, this::hasEnergyFor);
    scheduler =
        new SessionScheduler(
            session, senders, peerReleasesLink, receiver, transit, memberSync, this::hasEnergyFor);
    return scheduler;
  }

  /** The peer must hear of such a fence before it gets a receipt of the lost disk. */
  private void announceFencedSoleMembers() {
    long endSerial = relay.notices().getLog().getEndSerial();
    if (announcedNoticeSerial != endSerial) {
      announcedNoticeSerial = endSerial;
      relay
          .notices()
          .listFencedSoleMembers()
          .forEach(member -> announcements.sendAnnouncement(member, 0));
    }
  }

  private boolean isReserved() {
    return scheduler != null && !session.getPlan().isNarrowband() && scheduler.isReserved();
  }

  void withUplink(Consumer<UplinkExchange> action) {
    if (senders != null && senders.uplink() != null) {
      action.accept(senders.uplink());
    }
  }

  private void onSettlement(ByteReader message) {
    OfferSender offers = requireSenders().offers();
    List<Copy> refunded =
        settlement.onAnswer(peerIndex, message).stream()
            .map(Debit::copy)
            .collect(Collectors.toList());
    offers.onCopiesChanged(refunded);
    // Another hub may have taken the place of the peer.
    protocol.getRepeater().onCopiesOffered(refunded, peerIndex);
  }

  private void onPaths(ByteReader message) {
    Senders current = requireSenders();
    if (persistent) {
      transit.onPathRecord(message);
      return;
    }
    List<Integer> rerouted = paths.readPaths(message);
    if (!rerouted.isEmpty()) {
      if (rerouted.contains(LivePaths.UPLINK)) {
        current.offers().addCopies(relay.buffer().listCopies(copy -> true));
      } else {
        rerouted.stream()
            .flatMap(protocol::streamAddresses)
            .distinct()
            .forEach(address -> current.offers().addCopies(relay.buffer().getCopies(address)));
      }
      current.localTopics().forEach(RumorExchange::pushRecentAlongPaths);
      Objects.requireNonNull(scheduler).sendOffers();
    }
  }

  /** Skips a topic of a later version. */
  private void withTopic(ByteReader message, Consumer<RumorSender> action) {
    long code = message.readVarint();
    for (RumorSender sender : requireSenders().topics()) {
      if (sender.getTopic().getCode() == code) {
        action.accept(sender);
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

    return energyInStep.computeIfAbsent(use, protocol::hasSpareEnergy)
        && session.getPlan().byteBudget().allowsUse(use);
  }
}
