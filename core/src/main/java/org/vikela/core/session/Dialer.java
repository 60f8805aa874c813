package org.vikela.core.session;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/**
 * Decides which neighbor to dial: one at a time on the radio, and any number over uplinks, each of
 * which has a link of its own. An urgent request, and the first session of a contact outside a
 * crowd, are dialed at once. All other sessions wait for the {@link DialPacer}.
 *
 * <p>Among paced dials, those with data for the neighbor or a waiting app go first. Other news, a
 * new contact in a crowd and up to an hour without a session follow. A failed dial is repeated at
 * once a few times before it backs off.
 *
 * <p>A neighbor that has data waiting and was not heard lately starts a {@link PeerSearch}. In a
 * crowd only an urgent note does.
 */
final class Dialer {
  /** With more neighbors than this, a device no longer meets each of them. */
  private static final int MAX_GROUP_SIZE = 12;

  /** An advert is reported a little after it was heard, so its address expires that much sooner. */
  private static final long ADDRESS_MARGIN_MICROS = 3 * Micros.SECOND;

  /** A dial, or an incoming link, until the link closes. */
  private static final class Attempt {
    private final int address;
    private final long startMicros;
    private @Nullable PeerState peer;
    private long chargedMicros;
    private long linkStartMicros;
    private @Nullable Session session;
    private boolean uplink;
    private boolean settled;
    private boolean directOnly;
    private Bearer bearer = Bearer.BASE;

    Attempt(int address, long startMicros) {
      this.address = address;
      this.startMicros = startMicros;
    }

    boolean occupiesLink() {
      return bearer == Bearer.BASE && !uplink;
    }
  }

  private final Kernel kernel;
  private final Discovery discovery;
  private final RadioProfile.Link limits;
  private final DialPacer pacer;
  private final CommitBackoff commitBackoff;
  private final PeerSearch search;
  private final Timers.Timer timer;
  private final UnresolvedAddresses unresolved = new UnresolvedAddresses();
  private final Map<Integer, PeerState> peersByIndex = new LinkedHashMap<>();

  /** The peers that have had a session in this contact. All others are due in any case. */
  private final Set<PeerState> metPeers = new LinkedHashSet<>();

  /** Includes every peer with an urgent request, so that a crowd need not be searched for them. */
  private final Set<PeerState> urgentPeers = new LinkedHashSet<>();

  private final Map<Long, Attempt> attemptsByLink = new LinkedHashMap<>();

  private final Map<Integer, Attempt> uplinkDialsByAddress = new LinkedHashMap<>();

  /** The dial on the radio. */
  private @Nullable Attempt pendingDial;

  private boolean selectionNeeded;
  private boolean uplinkHeard;

  /** Until then, a peer that this device cannot hear may be in range. */
  private long invitingUntilMicros = Long.MIN_VALUE;

  Dialer(Kernel kernel, Discovery discovery, CommitBackoff commitBackoff) {
    this.commitBackoff = commitBackoff;
    this.kernel = kernel;
    this.discovery = discovery;
    limits = kernel.getSettings().radio().link();
    pacer = new DialPacer(kernel.getClock(), limits, discovery);
    search = new PeerSearch(kernel.getClock(), discovery.getScanner());
    timer = kernel.getTimers().createRadioTimer(() -> selectionNeeded = true);
    discovery.getNeighborhood().addContactListener(this::onContactStarted);
    discovery.getNeighborhood().addAdvertListener(this::onAdvertHeard);
  }

  boolean isCrowded() {
    return discovery.getNeighborhood().getCount() > MAX_GROUP_SIZE;
  }

  /** Returns whether a crowd's worth of neighbors is unmet, or a paced dial could start soon. */
  boolean hasPeersToMeet() {
    if (discovery.getNeighborhood().getCount() - metPeers.size() > MAX_GROUP_SIZE) {
      return discovery.hasSpareEnergy(EnergyUse.ROUTINE_NOTES);
    }
    long nowMicros = getNowMicros();
    return pacer.getNextDialMicros() <= nowMicros + Micros.MINUTE
        && peersByIndex.values().stream()
            .anyMatch(
                peer ->
                    peer.getNeighbor().isPresent()
                        && peer.isDue(nowMicros)
                        && peer.getRetryMicros() <= nowMicros);
  }

  /**
   * Returns whether {@code linkId} counts towards the link limit, and has had its time slice as
   * both ends measure it.
   */
  boolean isPreemptible(long linkId) {
    Attempt attempt = getAttempt(linkId);
    return attempt.occupiesLink()
        && getNowMicros() - attempt.linkStartMicros > PeerState.TIME_SLICE_MICROS + Micros.SECOND;
  }

  /** Returns whether this device dialed {@code linkId} in a crowd without waiting for its turn. */
  boolean isDirectOnly(long linkId) {
    return getAttempt(linkId).directOnly;
  }

  boolean isUsingBaseBearer() {
    return pendingDial != null || countFreeLinks() < limits.maxLinks();
  }

  /** Returns the number of links that are open or being dialed. */
  int getLinkCount() {
    return attemptsByLink.size() + uplinkDialsByAddress.size() + (pendingDial != null ? 1 : 0);
  }

  /** Requires that {@code member} is a neighbor. */
  PeerState getPeer(Member member) {
    return Objects.requireNonNull(peersByIndex.get(member.index()));
  }

  void requestSession(int memberIndex, Reopening reopening) {
    PeerState peer = peersByIndex.get(memberIndex);
    if (peer != null) {
      addRequest(peer, reopening);
      selectionNeeded = true;
    }
    if (peer == null || !peer.getNeighbor().isHeard()) {
      inviteUnheardPeers();
    }
  }

  void requestSessions(IntPredicate memberFilter, Reopening reopening) {
    for (PeerState peer : reopening == Reopening.ROUTINE ? metPeers : peersByIndex.values()) {
      if (memberFilter.test(peer.getNeighbor().getMember().index())) {
        addRequest(peer, reopening);
      }
    }
    selectionNeeded = true;
    inviteUnheardPeers();
    // Two devices that only probe may be in range without knowing it.
    if (reopening != Reopening.ROUTINE
        && discovery.getScanner().isProbing()
        && discovery.hasSpareEnergy(EnergyUse.ROUTINE_NOTES)) {
      search.searchForAnyPeer();
    }
  }

  void onRosterDiffers(int address) {
    Neighbor neighbor = discovery.getNeighborhood().findNeighborAt(address);
    if (neighbor != null) {
      getPeer(neighbor.getMember()).addRequest(Reopening.PREFERRED);
    } else if (!isLinked(address)) {
      unresolved.recordAdvert(address, getNowMicros());
    }
    selectionNeeded = true;
  }

  void onLinkOpened(RadioEvent.LinkOpened opened) {
    Attempt attempt = takePendingDial(opened.address());
    if (attempt == null) {
      attempt = new Attempt(opened.address(), getNowMicros());
    }
    attempt.linkStartMicros = getNowMicros();
    attempt.uplink = opened.uplink();
    attemptsByLink.put(opened.linkId(), attempt);
  }

  void onConnectFailed(int address) {
    Attempt attempt = takePendingDial(address);
    if (attempt != null) {
      settleCost(attempt, false);
      if (attempt.peer != null) {
        attempt.peer.recordFailure(getNowMicros());
      }
    }
  }

  void onSessionOpened(Session session) {
    Attempt attempt = getAttempt(session.getLinkId());
    Member member = session.getPeer();
    discovery.getNeighborhood().recordSessionStart(member);
    PeerState peer = getPeer(member);
    if (attempt.peer != null && !attempt.peer.equals(peer)) {
      // Another device answered at the address of the one that was dialed.
      attempt.peer.recordFailure(getNowMicros());
    }
    attempt.peer = peer;
    attempt.session = session;
    peer.recordSessionStart();
    metPeers.removeIf(met -> !met.getNeighbor().isPresent());
    metPeers.add(peer);
  }

  /** Stops charging for a link, except in a crowd, where pacing also shares the airtime. */
  void onAttachmentsStarted(long linkId) {
    Attempt attempt = attemptsByLink.get(linkId);
    if (attempt != null && !isCrowded()) {
      settleCost(attempt, true);
    }
  }

  void onBearerChanged(long linkId, Bearer bearer) {
    Attempt attempt = getAttempt(linkId);
    attempt.bearer = bearer;
    settleCost(attempt, true);
    selectionNeeded = true;
  }

  /**
   * Ends the attempt of {@code linkId}.
   *
   * @param completed whether its session ended with nothing left to say
   */
  void onLinkClosed(long linkId, boolean completed) {
    Attempt attempt = getAttempt(linkId);
    attemptsByLink.remove(linkId);
    settleCost(attempt, true);
    selectionNeeded = true;
    PeerState peer = attempt.peer;
    if (peer == null) {
      return;
    }
    Session session = attempt.session;
    if (session == null) {
      peer.recordFailure(getNowMicros());
      return;
    }
    discovery.getNeighborhood().recordSessionEnd(peer.getNeighbor());
    if (completed) {
      peer.recordCompletedSession(getNowMicros());
      if (attempt.directOnly) {
        peer.addRequest(Reopening.PREFERRED);
      }
    } else {
      peer.recordCutSession(
          session, getNowMicros(), getNowMicros() - attempt.linkStartMicros, isCrowded());
      if (peer.getPriority() == Reopening.URGENT) {
        urgentPeers.add(peer);
      }
    }
    if (!peer.getNeighbor().isHeard()) {
      invitingUntilMicros = getNowMicros() + 2 * PeerState.MAX_RESYNC_MICROS;
      if (peer.hasRequest()) {
        inviteUnheardPeers();
      }
    }
  }

  /**
   * Starts the dials that are due. With {@code pacedDialAllowed}, takes time linear in the number
   * of neighbors.
   */
  void flush(boolean pacedDialAllowed) {
    while (selectionNeeded && (pendingDial == null || uplinkHeard)) {
      selectionNeeded = false;
      dialNextPeer(pacedDialAllowed);
    }
    search.updateScan(peer -> isDialable(peer, getNowMicros()));
  }

  private void addRequest(PeerState peer, Reopening reopening) {
    peer.addRequest(reopening);
    if (reopening == Reopening.URGENT) {
      urgentPeers.add(peer);
    }
  }

  private void dialNextPeer(boolean pacedDialAllowed) {
    long nowMicros = getNowMicros();
    boolean crowded = isCrowded();
    int freeLinkCount = pendingDial == null ? countFreeLinks() : 0;
    long unpacedMicros =
        (freeLinkCount > 0 || uplinkHeard) && discovery.hasSpareEnergy(EnergyUse.URGENT_NOTES)
            ? nowMicros
            : Long.MAX_VALUE;
    long pacedMicros =
        pacedDialAllowed && (freeLinkCount > 1 || uplinkHeard)
            ? pacer.getNextDialMicros()
            : Long.MAX_VALUE;
    long wakeMicros = Long.MAX_VALUE;
    PeerState best = null;
    urgentPeers.removeIf(
        peer ->
            !peer.getNeighbor().isPresent()
                || (peer.getPriority() != Reopening.URGENT && !peer.getNeighbor().isInSession()));
    Collection<PeerState> peers = pacedDialAllowed ? peersByIndex.values() : urgentPeers;
    peers.removeIf(peer -> !peer.getNeighbor().isPresent());
    for (PeerState peer : peers) {
      if (!peer.isDue(nowMicros) || !hasLinkFor(peer, isPaced(peer, crowded), freeLinkCount)) {
        continue;
      }
      long retryMicros =
          Math.max(
              peer.getRetryMicros(),
              commitBackoff.getRetryMicros(peer.getNeighbor().getMemberIndex()));
      long dialMicros = Math.max(retryMicros, isPaced(peer, crowded) ? pacedMicros : unpacedMicros);
      if (dialMicros > nowMicros) {
        // Any other neighbor waits for its next advert, which wakes the device in any case.
        if (peer.getPriority() != Reopening.ROUTINE || isDialable(peer, dialMicros)) {
          wakeMicros = Math.min(wakeMicros, dialMicros);
        }
      } else if (!isDialable(peer, nowMicros)) {
        // A crowd has other peers for a paced dial.
        if (!crowded || peer.getPriority() == Reopening.URGENT) {
          search.searchForPeer(peer);
        }
      } else if ((best == null || peer.precedes(best))
          && !isLinked(peer.getNeighbor().getAddress())) {
        best = peer;
      }
    }
    timer.scheduleAt(best == null ? wakeMicros : Long.MAX_VALUE);
    boolean paced = best == null || isPaced(best, crowded);
    if (paced
        && pacedMicros <= nowMicros
        && freeLinkCount > 1
        && unresolved.hasDueAddress(uplinkDialsByAddress.keySet())) {
      startDial(unresolved.takeDueAddress(nowMicros), null, true);
    } else if (best != null) {
      startDial(best.getNeighbor().getAddress(), best, paced);
    }
  }

  /** The radio's last link is kept for urgent dials, in both directions. */
  private static boolean hasLinkFor(PeerState peer, boolean paced, int freeLinkCount) {
    return peer.getNeighbor().isBehindUplink() || freeLinkCount > (paced ? 1 : 0);
  }

  private static boolean isPaced(PeerState peer, boolean crowded) {
    return peer.getPriority() != Reopening.URGENT && (crowded || peer.hasCompletedSession());
  }

  private void startDial(int address, @Nullable PeerState peer, boolean paced) {
    Attempt attempt = new Attempt(address, getNowMicros());
    attempt.peer = peer;
    attempt.directOnly = !paced && isCrowded();
    attempt.chargedMicros = paced ? pacer.chargeEstimate() : 0;
    if (peer != null && peer.getNeighbor().isBehindUplink()) {
      uplinkDialsByAddress.put(address, attempt);
    } else {
      pendingDial = attempt;
    }
    selectionNeeded = true;
    kernel.submit(new RadioCommand.Connect(attempt.address));
  }

  private void inviteUnheardPeers() {
    if (getNowMicros() < invitingUntilMicros) {
      discovery.getAdvertiser().invitePeers();
    }
  }

  /** Accounts, once, for the time that {@code attempt} has spent dialing and on the base bearer. */
  private void settleCost(Attempt attempt, boolean linked) {
    if (attempt.settled) {
      return;
    }
    attempt.settled = true;
    if (attempt.peer == null || !attempt.peer.hasCompletedSession()) {
      discovery.recordLink(linked ? getNowMicros() - attempt.linkStartMicros : 0);
    }
    if (attempt.chargedMicros > 0) {
      pacer.settleCharge(attempt.chargedMicros, getNowMicros() - attempt.startMicros, linked);
    }
  }

  private @Nullable Attempt takePendingDial(int address) {
    Attempt attempt = uplinkDialsByAddress.remove(address);
    if (attempt == null && pendingDial != null && pendingDial.address == address) {
      attempt = pendingDial;
      pendingDial = null;
    }
    selectionNeeded |= attempt != null;
    return attempt;
  }

  private void onContactStarted(Neighbor neighbor) {
    peersByIndex.put(
        neighbor.getMember().index(), new PeerState(neighbor, getNowMicros(), kernel.getRandom()));
  }

  private void onAdvertHeard(Neighbor neighbor) {
    uplinkHeard |= neighbor.isBehindUplink();
    if (neighbor.hasHadSession()) {
      getPeer(neighbor.getMember()).checkInvitation();
    }
    selectionNeeded = true;
  }

  private boolean isDialable(PeerState peer, long timeMicros) {
    return peer.isDialable(
        timeMicros, limits.addressTtlMicros() - ADDRESS_MARGIN_MICROS, isCrowded());
  }

  /** Returns whether {@code address} has a link, or is being dialed. */
  private boolean isLinked(int address) {
    return uplinkDialsByAddress.containsKey(address)
        || (pendingDial != null && pendingDial.address == address)
        || attemptsByLink.values().stream().anyMatch(attempt -> attempt.address == address);
  }

  int countFreeLinks() {
    int count = limits.maxLinks();
    for (Attempt attempt : attemptsByLink.values()) {
      count -= attempt.occupiesLink() ? 1 : 0;
    }
    return count;
  }

  private Attempt getAttempt(long linkId) {
    return Objects.requireNonNull(attemptsByLink.get(linkId));
  }

  private long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }
}
