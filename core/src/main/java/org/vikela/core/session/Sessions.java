package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.discovery.Neighborhood;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/**
 * Turns neighbors into local links and those into sessions, at most one for each peer. Other
 * sessions run the same protocols, and are in the {@link UplinkTable} or {@link NarrowbandTable}.
 */
public final class Sessions {
  private final Discovery discovery;
  private final Kernel kernel;
  private final ProtocolErrorLog errorLog = new ProtocolErrorLog();
  private final Dialer dialer;
  private final @Nullable WifiGroup wifiGroup;
  private final Membership membership;
  private final Map<Channel, Protocol> protocols = new EnumMap<>(Channel.class);
  private final Map<Long, Connection> connections = new LinkedHashMap<>();
  private final Map<Integer, Session> sessionsByPeer = new LinkedHashMap<>();
  private final Set<Neighbor> uplinkNeighbors = new LinkedHashSet<>();
  private final CommitBackoff commitBackoff;
  private final UplinkTable uplinks;
  private final NarrowbandTable narrowband;

  /** The peers whose sessions ended in a step that has not committed yet. */
  private final Set<Integer> uncommittedPeers = new LinkedHashSet<>();

  private final Recoveries recoveries;
  private Protocol recoveryProtocol = session -> message -> {};
  private SessionPolicy policy;

  public Sessions(
      Kernel kernel, Membership membership, Discovery discovery, CommitBackoff commitBackoff) {
    this.commitBackoff = commitBackoff;
    this.discovery = discovery;
    this.membership = membership;
    this.kernel = kernel;
    dialer = new Dialer(kernel, discovery, commitBackoff);
    recoveries = new Recoveries(kernel.getClock(), membership);
    discovery.getNeighborhood().setRecoveryFilter(recoveries::takeDial);
    uplinks = new UplinkTable(kernel, membership, errorLog, protocols);
    narrowband = new NarrowbandTable(kernel, membership, errorLog, protocols);
    RadioProfile.Wifi wifi = kernel.getSettings().radio().wifi();
    int channelCount = wifi == null ? 1 : wifi.channelCount();
    policy = session -> kernel.getRandom().nextInt(channelCount);
    wifiGroup = wifi == null ? null : new WifiGroup(kernel, wifi, discovery, () -> policy);
    register(
        Channel.ROSTER,
        session ->
            new RosterSync(
                membership, session, () -> reopen(session.getPeer().index(), Reopening.URGENT)));
    register(
        Channel.DISCOVERY,
        session -> new DiscoveryExchange(discovery, session, dialer.getPeer(session.getPeer())));
    if (wifiGroup != null) {
      register(Channel.BEARER, wifiGroup);
    }
    kernel.addCommitListener(uncommittedPeers::clear);
    membership.addListener(this::onMemberChanged);
    membership.addMoveListener(this::onSelfMoved);
    membership.addEntryListener(this::announceRoster);
  }

  public Neighborhood getNeighborhood() {
    return discovery.getNeighborhood();
  }

  public ProtocolErrorLog getErrorLog() {
    return errorLog;
  }

  public void register(Channel channel, Protocol protocol) {
    protocols.put(channel, protocol);
  }

  /** Sets the one protocol of recovery sessions, which gets {@link Channel#MESSAGE}. */
  public void registerRecovery(Function<Recoveries, Protocol> factory) {
    recoveryProtocol = factory.apply(recoveries);
  }

  public void setPolicy(SessionPolicy policy) {
    this.policy = policy;
  }

  public UplinkTable getUplinks() {
    return uplinks;
  }

  public NarrowbandTable getNarrowband() {
    return narrowband;
  }

  /** Returns the monotonic time before which no uplink is dialled, because commits have failed. */
  public long getUplinkRetryMicros() {
    return commitBackoff.getRetryMicros(CommitBackoff.UPLINKS);
  }

  /** Returns the local sessions. */
  public Collection<Session> getOpenSessions() {
    return Collections.unmodifiableCollection(sessionsByPeer.values());
  }

  /**
   * Returns the roster indexes of the neighbors whose latest session was over an uplink of release
   * 0.5.0.
   */
  public List<Integer> listUplinkPeers() {
    uplinkNeighbors.removeIf(neighbor -> !neighbor.isPresent());
    List<Integer> indexes = new ArrayList<>();
    uplinkNeighbors.forEach(neighbor -> indexes.add(neighbor.getMemberIndex()));
    return indexes;
  }

  /** Returns whether more devices are in range than can all meet each other. */
  public boolean isCrowded() {
    return dialer.isCrowded();
  }

  /** Returns whether sessions with neighbors are due and affordable. */
  public boolean hasPeersToMeet() {
    return dialer.hasPeersToMeet();
  }

  /** Returns whether a link is being dialed, or is open on the base bearer. */
  public boolean isUsingBaseBearer() {
    return dialer.isUsingBaseBearer();
  }

  /**
   * If every link is in use, closes the oldest that has had its time slice, has no urgent work and
   * is not moving to Wi-Fi, so that an urgent dial in either direction can succeed.
   */
  private void keepLinkFree() {
    if (dialer.countFreeLinks() > 0) {
      return;
    }
    for (Connection connection : connections.values()) {
      Session session = connection.getSession();
      if (!dialer.isPreemptible(connection.getLink().getId())) {
        continue;
      }
      if (session == null) {
        connection.abort();
        return;
      } else if (!session.hasUrgentWork() && (wifiGroup == null || !wifiGroup.isUsedBy(session))) {
        session.preempt();
        return;
      }
    }
  }

  /** Returns about how many bytes the open sessions have to send. */
  public long getBacklogBytes() {
    return sessionsByPeer.values().stream().mapToLong(Session::getBacklogBytes).sum();
  }

  /** Returns the number of links that are open or being dialed. */
  public int getLinkCount() {
    return dialer.getLinkCount();
  }

  /** Asks for a session that starts after now with {@code memberIndex}, if it is a neighbor. */
  public void reopen(int memberIndex, Reopening reopening) {
    dialer.requestSession(memberIndex, reopening);
  }

  /**
   * Asks for a session that starts after now with each neighbor whose roster index {@code
   * memberFilter} accepts. Nobody can go first in a whole crowd, so there the request is routine.
   */
  public void reopen(IntPredicate memberFilter, Reopening reopening) {
    dialer.requestSessions(memberFilter, dialer.isCrowded() ? Reopening.ROUTINE : reopening);
  }

  /** Handles a radio event. Only the device calls this. */
  public void onEvent(RadioEvent event) {
    if (event instanceof RadioEvent.AdvertHeard advert) {
      if (getNeighborhood().recordAdvert(advert)) {
        dialer.onRosterDiffers(advert.address());
      }
    } else if (!uplinks.onEvent(event) && !narrowband.getModems().onEvent(event)) {
      onLocalEvent(event);
    }
  }

  private void onLocalEvent(RadioEvent event) {
    if (event instanceof RadioEvent.FramesReceived received) {
      withConnection(
          received.linkId(),
          connection ->
              connection.onFrames(
                  received.frames(), session -> openSession(connection.getLink(), session)));
    } else if (event instanceof RadioEvent.SendCompleted completed) {
      withConnection(completed.linkId(), Connection::onSendCompleted);
    } else if (event instanceof RadioEvent.LinkProgressed progressed) {
      withConnection(progressed.linkId(), Connection::onProgress);
    } else if (event instanceof RadioEvent.LinkOpened opened) {
      dialer.onLinkOpened(opened);
      connections.put(
          opened.linkId(),
          new Connection(kernel, membership, errorLog, new Link(opened), frames -> {}));
    } else if (event instanceof RadioEvent.LinkClosed closed) {
      withConnection(closed.linkId(), this::remove);
    } else if (event instanceof RadioEvent.ConnectFailed failed) {
      dialer.onConnectFailed(failed.address());
    } else if (event instanceof RadioEvent.GroupCreated && wifiGroup != null) {
      wifiGroup.onGroupCreated();
    } else if (event instanceof RadioEvent.BearerChanged changed
        && wifiGroup != null
        && connections.containsKey(changed.linkId())) {
      withConnection(changed.linkId(), Sessions::resetLinkRate);
      dialer.onBearerChanged(changed.linkId(), changed.bearer());
      wifiGroup.onBearerChanged(changed.linkId(), changed.bearer());
    }
  }

  /**
   * Submits the frames, closes, dial and listening mode of this step. Only the device calls this.
   */
  public void flush() {
    if (wifiGroup != null) {
      wifiGroup.offerGroup();
    }
    keepLinkFree();
    // Flushing or closing one session can give another something to send.
    boolean flushNeeded =
        !connections.isEmpty() || uplinks.isFlushNeeded() || narrowband.isFlushNeeded();
    while (flushNeeded) {
      new ArrayList<>(connections.values()).forEach(this::flushConnection);
      uplinks.flush();
      narrowband.flush();
      flushNeeded =
          uplinks.isFlushNeeded()
              || narrowband.isFlushNeeded()
              || connections.values().stream().anyMatch(Connection::isFlushNeeded);
    }
    narrowband.getModems().flush();
    if (wifiGroup != null) {
      wifiGroup.leaveIfUnused();
    }
    if (!membership.isWithdrawn()) {
      dialer.flush(policy.decidePacedDial());
      policy.flush();
    }
    discovery.flush();
  }

  /** Delays the next dial to each peer of the step that failed. Only the device calls this. */
  public void onCommitFailed() {
    uncommittedPeers.addAll(sessionsByPeer.keySet());
    if (uplinks.hasBeenUsed()) {
      uncommittedPeers.add(CommitBackoff.UPLINKS);
    }
    long nowMicros = kernel.getClock().getMonotonicMicros();
    uncommittedPeers.forEach(index -> commitBackoff.recordFailure(index, nowMicros));
  }

  private static void resetLinkRate(Connection connection) {
    Session session = connection.getSession();
    if (session != null) {
      session.resetLinkRate();
    }
  }

  private void flushConnection(Connection connection) {
    Session session = connection.getSession();
    if (session != null && session.hasStartedAttachments()) {
      dialer.onAttachmentsStarted(session.getLinkId());
    }
    if (!connection.flush()) {
      remove(connection);
    }
  }

  private void openSession(Link link, Session session) {
    if (session.isRecovery()) {
      // The peer is no neighbor, and may have the index of one, or of this device.
      session.open(
          new SessionPlan(
              LinkClass.LOCAL,
              link.isBetweenSites(),
              false,
              true,
              (use, byteCount) -> false,
              ByteBudget.UNLIMITED),
          Map.of(Channel.MESSAGE, recoveryProtocol));
      return;
    }
    Session previous = sessionsByPeer.get(session.getPeer().index());
    if (previous != null && !shouldReplace(previous, session)) {
      session.close();
      return;
    }
    if (previous != null) {
      withConnection(previous.getLinkId(), Connection::abort);
      withConnection(previous.getLinkId(), this::flushConnection);
    }
    sessionsByPeer.put(session.getPeer().index(), session);
    dialer.onSessionOpened(session);
    Neighbor neighbor = dialer.getPeer(session.getPeer()).getNeighbor();
    if (link.isBetweenSites()) {
      uplinkNeighbors.add(neighbor);
    } else {
      uplinkNeighbors.remove(neighbor);
    }
    boolean crowded = dialer.isCrowded();
    boolean directOnly = dialer.isDirectOnly(session.getLinkId());
    session.open(
        new SessionPlan(
            LinkClass.LOCAL,
            link.isBetweenSites(),
            crowded,
            directOnly,
            policy.createAdmission(session, crowded),
            ByteBudget.UNLIMITED),
        protocols);
  }

  /**
   * A peer that dials again has lost the earlier link, of which this end may not yet know. Of two
   * dials that crossed, both ends keep that of the lower roster index.
   */
  private boolean shouldReplace(Session previous, Session next) {
    return previous.isInitiator() == next.isInitiator()
        || next.isInitiator() == (membership.getSelf().index() < next.getPeer().index());
  }

  private void onMemberChanged(Member member) {
    abortSessions(
        session ->
            member.index() == session.getPeer().index() && session.isPeerWithdrawn(membership));
  }

  /**
   * Restarts the sessions whose peer opened them with the new village, and this device with the old
   * one.
   */
  private void onSelfMoved() {
    abortSessions(session -> session.getPeerRosterVersion() >= membership.getSelf().version());
  }

  private void abortSessions(Predicate<Session> filter) {
    for (Connection connection : connections.values()) {
      Session session = connection.getSession();
      if (session != null && filter.test(session)) {
        connection.abort();
      }
    }
  }

  private void announceRoster() {
    sessionsByPeer.values().forEach(Session::requestPoll);
    reopen(index -> !sessionsByPeer.containsKey(index), Reopening.ROUTINE);
  }

  private void remove(Connection connection) {
    long linkId = connection.getLink().getId();
    connections.remove(linkId);
    Session session = connection.getSession();
    if (session != null) {
      sessionsByPeer.remove(session.getPeer().index(), session);
    }
    dialer.onLinkClosed(linkId, session != null && !connection.isAborted() && session.isComplete());
    connection.onClosed();
    if (session != null && kernel.getTransaction().isCommitRequired()) {
      uncommittedPeers.add(session.getPeer().index());
    }
  }

  private void withConnection(long linkId, Consumer<Connection> action) {
    Connection connection = connections.get(linkId);
    if (connection != null) {
      action.accept(connection);
    }
  }
}
