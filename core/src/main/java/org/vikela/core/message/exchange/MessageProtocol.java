package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.discovery.Neighborhood;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.uplink.Uplinks;
import org.vikela.core.wire.ByteReader;

/** Runs the message channel of every session, and passes each step's changes to peers in range. */
public final class MessageProtocol implements Protocol {
  private static final long AUDIBLE_MICROS = Micros.MINUTE;

  /** Four bytes as a varint. */
  private static final int EPOCH_MASK = (1 << 28) - 1;

  private final Kernel kernel;
  private final Membership membership;
  private final Discovery discovery;
  private final Routing routing;
  private final Relay relay;
  private final NoteIntake intake;
  private final LivePaths paths;
  private final UplinkPaths uplinkPaths;
  private final DownlinkQuota downlinks;
  private final UploadClaims uploadClaims;
  private final Settlement settlement;
  private final TransitBuffer transitBuffer;
  private final TransitScheduler transitScheduler;

  private final OfferRepeater repeater;
  private final KeyCache keys = new KeyCache();
  private final StreamClaims streamClaims = new StreamClaims();
  private final AnswerCache answers;
  private final Map<Integer, PeerExchange> exchangesByPeer = new LinkedHashMap<>();
  private final Map<Integer, PeerExchange> meteredExchangesByPeer = new HashMap<>();
  private final UplinkDispatcher dispatcher;
  private final GatewayPaths gatewayPaths;
  private final NarrowbandDispatcher narrowband;
  private final SourceQuotas sourceQuotas;
  private final Reconnector reconnector;
  private final FreeSpaceMonitor freeSpace;
  private final LocalDelivery localDelivery;
  private final Neighborhood neighborhood;
  private final HandoverScheduler handovers;

  public MessageProtocol(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Uplinks uplinks,
      Discovery discovery,
      Routing routing,
      Relay relay) {
    this.kernel = kernel;
    this.membership = membership;
    this.discovery = discovery;
    this.routing = routing;
    this.relay = relay;
    neighborhood = sessions.getNeighborhood();
    intake = new NoteIntake(kernel, membership, relay);
    paths =
        new LivePaths(
            kernel.getClock(),
            kernel.getTimers(),
            neighborhood,
            membership,
            () -> routing.allowsRelaying() && uplinks.isOnline(),
            uplinks::isRestricted,
            index -> sessions.reopen(index, Reopening.ROUTINE));
    uplinkPaths = new UplinkPaths(kernel, uplinks, routing, paths);
    downlinks = new DownlinkQuota(kernel.getClock(), uplinks.getRoutes(), routing);
    uploadClaims = new UploadClaims(kernel.getClock());
    settlement = new Settlement(intake);
    sourceQuotas = new SourceQuotas(relay.buffer(), kernel.getClock());
    dispatcher = new UplinkDispatcher(kernel, membership, uplinks, relay);
    gatewayPaths = new GatewayPaths(routing, paths, relay.receipts());
    narrowband = new NarrowbandDispatcher(kernel, sessions.getNarrowband(), relay, gatewayPaths);
    answers = new AnswerCache(relay.buffer());
    transitBuffer = new TransitBuffer(kernel.getClock(), kernel.getTimers());
    transitScheduler =
        new TransitScheduler(
            kernel, membership, relay, transitBuffer, paths, uplinkPaths, this::requestPoll);
    repeater = new OfferRepeater(kernel, membership, relay, uplinkPaths, this::repeatOffers);
    reconnector = new Reconnector(kernel.getClock(), sessions, membership, paths);
    freeSpace = new FreeSpaceMonitor(kernel, index -> sessions.reopen(index, Reopening.PREFERRED));
    localDelivery = new LocalDelivery(kernel, membership, relay, intake);
    handovers = new HandoverScheduler(kernel, sessions, discovery, relay.ownCopies());
    sessions
        .getNeighborhood()
        .addAdvertListener(neighbor -> paths.recordAdvert(neighbor.getMemberIndex()));
    sessions
        .getNeighborhood()
        .addContactListener(neighbor -> onContactStarted(neighbor.getMemberIndex()));
  }

  public boolean hasLivePath(int destination) {
    return paths.findNextHop(destination) != LivePaths.NO_PATH;
  }

  /** Returns whether a neighbor leads to an online device. */
  public boolean hasUplinkPath() {
    return paths.findUplinkHop() != LivePaths.NO_PATH;
  }

  public List<GatewayStatus> listGatewayStatuses() {
    return narrowband.listStatuses();
  }

  /**
   * Makes the newest own note to {@code destination} urgent on its way, if it answers an urgent
   * note and a gateway could carry it. Only its sender can tell that it is a reply.
   */
  public void expediteReply(int destination, long answeredId) {
    List<Copy> copies = relay.buffer().getOwnCopies(destination);
    InboxEntry answered =
        routing.knowsGatewayTo(destination)
            ? relay.inbox().getLog().findEntryById(answeredId)
            : null;
    InboxEntry.Message note = answered == null ? null : answered.message();
    if (note != null && note.priority() == Priority.URGENT && !copies.isEmpty()) {
      Copy reply = copies.get(copies.size() - 1);
      intake.inheritUrgency(reply.getMessageId(), kernel.getClock().getAgeMicros(), Rumor.NO_PEER);
    }
  }

  public HandoverScheduler getHandovers() {
    return handovers;
  }

  @Override
  public Conversation open(Session session) {
    PathExchange pathExchange =
        new PathExchange(session, kernel.getClock(), paths, this::needsPathTo);
    ReceiptSender receipts = new ReceiptSender(session, membership, relay);
    TransitExchange transit =
        new TransitExchange(
            session,
            kernel.getClock(),
            uplinkPaths,
            transitBuffer,
            transitScheduler,
            receipts,
            this::requestPoll);
    PeerExchange exchange =
        new PeerExchange(
            this,
            session,
            membership,
            relay,
            pathExchange,
            transit,
            new MemberSync(session, membership, relay, intake),
            settlement);
    if (!session.getPlan().isNarrowband()) {
      selectExchanges(session).put(session.getPeer().index(), exchange);
    }
    return exchange;
  }

  /**
   * Opens the attachment channel. It has no records of its own: its turn among the channels is when
   * the message channel sends fragments, and a peer without it gets none.
   */
  public Conversation openAttachmentChannel(Session session) {
    PeerExchange exchange = selectExchanges(session).get(session.getPeer().index());
    return new Conversation() {
      @Override
      public void onMessage(ByteReader message) {}

      @Override
      public boolean sendBulk() {
        return exchange != null && exchange.sendFragments();
      }
    };
  }

  /** Offers the step's changes to the open sessions, and asks for sessions with other neighbors. */
  public void drainChanges() {

    Set<Integer> pathSources = paths.drainChangeSources();
    if (!pathSources.isEmpty()) {
      IntPredicate uninformed = index -> pathSources.size() > 1 || !pathSources.contains(index);
      exchangesByPeer.forEach(
          (peerIndex, exchange) -> {
            if (uninformed.test(peerIndex)) {
              exchange.markPathsChanged();
            }
          });
      uplinkPaths.onPathsChanged();
      reconnector.onPathAdded(uninformed.and(this::hasNoSession));
    }
    if (!relay.changes().isEmpty()) {
      List<Copy> copies = relay.changes().drainCopies();
      localDelivery.addCopies(copies);
      repeater.onCopiesChanged(copies);
      dispatcher.dispatchCopies(copies);
      narrowband.dispatchCopies(copies);
      List<Rumor> rumors = relay.changes().drainRumors();
      exchangesByPeer.values().forEach(exchange -> exchange.offerChanges(copies, rumors));
      if (copies.stream()
          .anyMatch(
              copy ->
                  copy.isUrgent()
                      && relay.buffer().isOwn(copy)
                      && copy.getSourceIndex() == Rumor.NO_PEER)) {
        discovery.recordUrgentNote();
      }
      reconnector.onChanges(copies, rumors, this::hasNoSession);
    }
    dispatcher.dispatchRumors();
    narrowband.dispatchRumors();
    relay.shared().changeLog().drainChangedFacilities(this::onFacilityChanged);
  }

  /** A note that only this member has is worth an unpaced dial, whatever its priority. */
  private void onFacilityChanged(int facility, boolean unreplicated) {
    localDelivery.scheduleAttempt();
    for (int memberIndex : membership.listRecipients(facility)) {
      if (memberIndex != membership.getSelf().index()) {
        requestPoll(memberIndex, unreplicated);
      }
    }
  }

  private void onContactStarted(int deviceIndex) {
    reconnector.onContactStarted(deviceIndex, relay.buffer().getCopies(deviceIndex));
    if (relay.buffer().getUrgentCount() > 0 && routing.isVillageGateway(deviceIndex)) {
      reconnector.requestSession(deviceIndex, true);
    }
    for (Member facility : membership.listFacilities(deviceIndex)) {
      reconnector.onContactStarted(deviceIndex, relay.buffer().getCopies(facility.index()));
      if (membership.isRecipient(membership.getSelf().index(), facility.index())) {
        reconnector.requestSession(deviceIndex, true);
      }
    }
  }

  TransferReceiver createReceiver(
      Session session, AnnouncementSender announcements, Predicate<EnergyUse> hasEnergyFor) {
    CursorSender cursors =
        new CursorSender(session, membership, relay.cursorCache(), relay.cursorPublisher());
    TransferReceiver receiver =
        new TransferReceiver(
            session,
            announcements,
            intake,
            keys,
            cursors,
            new ReceiptSender(session, membership, relay),
            new AgeCodec(kernel.getClock()),
            hasEnergyFor,
            routing::onNoteReceived,
            sealedId ->
                relay.proofs().issueChallenges(sealedId, facility -> needsProof(session, facility)),
            freeSpace,
            uploadClaims);
    int peerIndex = session.getPeer().index();
    if (session.getPlan().isMetered() && !dispatcher.getRoutes().isHub(peerIndex)) {
      receiver.setQuota(sourceQuotas.openQuota(peerIndex));
    }
    return receiver;
  }

  /**
   * Returns whether no colleague of {@code facility} is a neighbor, and carriers may reach one:
   * over a live path, or behind the uplink of {@code session}.
   */
  private boolean needsProof(Session session, int facility) {
    boolean reachable =
        session.getPlan().betweenSites() || paths.findUplinkHop() != LivePaths.NO_PATH;
    for (int memberIndex : membership.listRecipients(facility)) {
      int nextHop = paths.findNextHop(memberIndex);
      if (nextHop == memberIndex) {
        return false;
      }
      reachable |= nextHop != LivePaths.NO_PATH;
    }
    return reachable;
  }

  PeerExchange.Senders createSenders(
      Session session,
      boolean directOnly,
      boolean wholeIds,
      @Nullable Handover handover,
      LinkArbiter arbiter,
      Predicate<EnergyUse> hasEnergyFor) {
    CopyBuffer buffer = relay.buffer();
    PeerRoute route = routing.getRoute(session);
    TokenPolicy policy =
        new TokenPolicy(
            session,
            route,
            directOnly,
            paths,
            uplinkPaths,
            gatewayPaths,
            downlinks,
            membership,
            relay,
            kernel,
            handover);
    AnswerCache.PeerView peerCopies =
        answers.openView(session.getPeer().index(), session.getPeerIncarnation());
    CopyValuation valuation = new CopyValuation(policy, kernel.getClock());
    BlockedNoteRetry retry =
        new BlockedNoteRetry(kernel.getTimers(), buffer, relay.outbox().getFacilities(), session);
    TransferSender transfers =
        new TransferSender(
            kernel,
            session,
            relay,
            new ReceiptSender(session, membership, relay),
            intake,
            policy,
            new ConfirmationRecorder(buffer, session.getPeer().index(), handover),
            peerCopies,
            new BodyQueue(session, valuation, arbiter, streamClaims, retry, hasEnergyFor));
    OfferSender offers =
        new OfferSender(
            session,
            valuation,
            peerCopies,
            transfers,
            new CopyReconciler(session, membership, relay, peerCopies),
            hasEnergyFor,
            wholeIds,
            copies -> transitScheduler.onCopiesOffered(copies, session.getPeer().index()));
    offers.addAnswerListener(copies -> repeater.onCopiesOffered(copies, session.getPeer().index()));
    if (session.getPlan().isMetered()) {
      UplinkExchange uplink = dispatcher.addExchange(session, offers, transfers);
      offers.addAnswerListener(uplink::onOffersAnswered);
      uplink.offerOpeningCopies();
      return new PeerExchange.Senders(offers, transfers, Collections.emptyList(), uplink, null);
    } else if (session.getPlan().isNarrowband()) {
      return new PeerExchange.Senders(
          offers,
          transfers,
          Collections.emptyList(),
          null,
          narrowband.addExchange(session, policy, offers, transfers));
    }
    offers.addOpeningCopies(buffer.listUnexpiredCopies(kernel.getClock().getAgeMicros()));
    int onlineIndex =
        buffer.getUrgentCount() > 0 ? uplinkPaths.selectCrowdDial(session) : LivePaths.NO_PATH;
    if (onlineIndex != LivePaths.NO_PATH) {
      reconnector.requestSession(onlineIndex, true);
    }
    List<RumorExchange> topics = new ArrayList<>();
    for (Topic topic : relay.listTopics()) {
      topics.add(new RumorExchange(session, route, policy::isNextHop, topic));
    }
    return new PeerExchange.Senders(offers, transfers, topics, null, null);
  }

  void announceOwnIncarnation(AnnouncementSender announcements, long peerKnownIncarnation) {
    if (peerKnownIncarnation < kernel.getIncarnation()) {
      announcements.sendAnnouncement(membership.getSelf().index(), peerKnownIncarnation);
    }
  }

  OfferRepeater getRepeater() {
    return repeater;
  }

  void recordLink(int peerIndex) {
    if (routing.allowsRelaying()) {
      paths.recordLink(peerIndex);
    }
  }

  boolean hasSpareEnergy(EnergyUse use) {
    return discovery.hasSpareEnergy(use);
  }

  /** Polls the open session with {@code peerIndex}, or requests a session if there is none. */
  void requestPoll(int peerIndex, boolean urgent) {
    PeerExchange exchange =
        exchangesByPeer.getOrDefault(peerIndex, meteredExchangesByPeer.get(peerIndex));
    if (exchange != null) {
      exchange.requestPoll();
    } else {
      reconnector.requestSession(peerIndex, urgent);
    }
  }

  /** A new local session offers every copy. */
  private void repeatOffers(int peerIndex, List<Copy> copies) {
    PeerExchange metered = meteredExchangesByPeer.get(peerIndex);
    if (metered == null) {
      reconnector.requestRoutineSession(peerIndex);
    } else {
      metered.withUplink(uplink -> uplink.repeatOffers(copies));
    }
  }

  /** Returns a positive number that changes whenever this device loses its heap. */
  int getEpoch() {
    return (int) (kernel.getEpoch() & EPOCH_MASK) | 1;
  }

  private Map<Integer, PeerExchange> selectExchanges(Session session) {
    return session.getPlan().isMetered() ? meteredExchangesByPeer : exchangesByPeer;
  }

  void removeExchange(Session session, boolean pathsUnsent) {
    int peerIndex = session.getPeer().index();
    if (session.getPlan().isNarrowband()) {
      narrowband.removeExchange(session);
      return;
    }
    selectExchanges(session).remove(peerIndex);
    if (pathsUnsent) {
      reconnector.onPathAdded(index -> index == peerIndex);
    }
  }

  /**
   * A device in range needs no relay, so a crowd has few paths. Its notes still get one, in case
   * the link works in one direction only.
   */
  private boolean needsPathTo(int deviceIndex) {
    Neighbor neighbor = neighborhood.findNeighbor(deviceIndex);
    return neighbor == null
        || neighbor.getHeardMicros() < kernel.getClock().getMonotonicMicros() - AUDIBLE_MICROS
        || streamAddresses(deviceIndex)
            .anyMatch(address -> !relay.buffer().getCopies(address).isEmpty());
  }

  /** Returns {@code deviceIndex} and the indexes of its facilities. */
  Stream<Integer> streamAddresses(int deviceIndex) {
    return Stream.concat(
        Stream.of(deviceIndex), membership.listFacilities(deviceIndex).stream().map(Member::index));
  }

  private boolean hasNoSession(int peerIndex) {
    return !exchangesByPeer.containsKey(peerIndex);
  }
}
