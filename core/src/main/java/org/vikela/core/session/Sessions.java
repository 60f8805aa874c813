package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;

/** Turns beacons into links and links into sessions, at most one for each peer. */
public final class Sessions {
  /** A neighbor that was heard this recently is probably in range. */
  private static final long IN_RANGE_MICROS = 90 * Micros.SECOND;

  private final Kernel kernel;
  private final Membership membership;
  private final ProtocolErrorLog errorLog = new ProtocolErrorLog();
  private final RadioPlan radioPlan;
  private final Neighborhood neighborhood;
  private final Dialer dialer;

  private final Map<Channel, Protocol> protocols = new EnumMap<>(Channel.class);
  private final Map<Long, Connection> connections = new LinkedHashMap<>();
  private final Map<Integer, Session> sessionsByPeer = new LinkedHashMap<>();

  /** Dialed at the end of the step, because a later beacon may reveal a crowd. */
  private final List<Neighbor> dueNeighbors = new ArrayList<>();

  private PartnerPolicy partnerPolicy = (neighbor, reopening) -> true;

  public Sessions(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    radioPlan = new RadioPlan(kernel, membership);
    neighborhood = new Neighborhood(kernel.getClock(), membership);
    dialer = new Dialer(kernel, radioPlan);
    register(Channel.ROSTER, session -> new RosterSync(membership, session));
    membership.addListener(this::onMemberChanged);
  }

  public RadioPlan getRadioPlan() {
    return radioPlan;
  }

  public Neighborhood getNeighborhood() {
    return neighborhood;
  }

  public ProtocolErrorLog getErrorLog() {
    return errorLog;
  }

  public void register(Channel channel, Protocol protocol) {
    protocols.put(channel, protocol);
  }

  public void setPartnerPolicy(PartnerPolicy policy) {
    partnerPolicy = policy;
  }

  public Collection<Session> getOpenSessions() {
    return Collections.unmodifiableCollection(sessionsByPeer.values());
  }

  /** Returns the number of links that are open or being set up. */
  public int getLinkCount() {
    return connections.size() + dialer.getPendingCount();
  }

  /**
   * Connects to {@code address} whatever the partner policy says.
   *
   * @return false if a link to it exists or is being set up, or if no link is free
   */
  public boolean connect(int address) {
    boolean possible = canConnect(address);
    if (possible) {
      dialer.dial(address);
    }
    return possible;
  }

  /**
   * Asks for another session, recent session or not, with the devices nearby whose roster indexes
   * {@code memberFilter} accepts. The partner policy may refuse the neighbors that were heard.
   */
  public void reopen(IntPredicate memberFilter, Reopening reopening) {
    List<Integer> recentAddresses = dialer.invitePeers(memberFilter);
    if (reopening == Reopening.AT_NEXT_BEACON) {
      return;
    }
    for (Neighbor neighbor : neighborhood.listHeardWithin(IN_RANGE_MICROS)) {
      if (memberFilter.test(neighbor.member().index())) {
        connectIfAllowed(neighbor, true);
      }
    }
    if (reopening == Reopening.AT_ONCE) {
      recentAddresses.forEach(this::connect);
    }
  }

  /** Handles a beacon or link event. Only the device calls this. */
  public void onEvent(RadioEvent event) {
    if (event instanceof RadioEvent.BeaconHeard beacon) {
      onBeacon(beacon);
    } else if (event instanceof RadioEvent.FramesReceived received) {
      withConnection(
          received.linkId(),
          connection -> connection.onFrames(received.frames(), this::openSession));
    } else if (event instanceof RadioEvent.SendCompleted completed) {
      withConnection(completed.linkId(), Connection::onSendCompleted);
    } else if (event instanceof RadioEvent.LinkOpened opened) {
      dialer.onLinkOpened(opened.address());
      connections.put(opened.linkId(), new Connection(kernel, membership, errorLog, opened));
    } else if (event instanceof RadioEvent.LinkClosed closed) {
      withConnection(closed.linkId(), this::remove);
    } else if (event instanceof RadioEvent.ConnectFailed failed) {
      dialer.onAttemptFailed(failed.address());
    }
  }

  /** Submits the frames, closes and schedule of this step. Only the device calls this. */
  public void flush() {
    dueNeighbors.forEach(neighbor -> connectIfAllowed(neighbor, false));
    dueNeighbors.clear();
    // Flushing or closing one session can give another something to send.
    boolean flushNeeded = !connections.isEmpty();
    while (flushNeeded) {
      for (Connection connection : new ArrayList<>(connections.values())) {
        if (!connection.flush()) {
          remove(connection);
        }
      }
      flushNeeded = anyConnection(Connection::isFlushNeeded);
    }
    radioPlan.flush();
  }

  private void onBeacon(RadioEvent.BeaconHeard beacon) {
    Neighbor neighbor = neighborhood.recordBeacon(beacon);
    // Whoever overrides the radio plan also chooses the partners.
    if (neighbor == null || radioPlan.isOverridden()) {
      return;
    }
    int ownIndex = membership.getSelf().index();
    if (dialer.recordBeacon(beacon.address(), neighbor.hasInvited(ownIndex))) {
      dueNeighbors.add(neighbor);
    }
  }

  private void connectIfAllowed(Neighbor neighbor, boolean reopening) {
    int address = neighbor.beacon().address();
    if (canConnect(address) && partnerPolicy.shouldConnect(neighbor, reopening)) {
      dialer.dial(address);
    }
  }

  private boolean canConnect(int address) {
    return getLinkCount() < kernel.getSettings().radio().link().maxLinks()
        && !dialer.isPending(address)
        && !anyConnection(connection -> connection.getLink().getAddress() == address);
  }

  private void openSession(Session session) {
    if (sessionsByPeer.putIfAbsent(session.getPeer().index(), session) == null) {
      session.open(protocols);
    } else {
      session.close();
    }
  }

  private void onMemberChanged(Member member) {
    for (Connection connection : connections.values()) {
      Session session = connection.getSession();
      if (session != null && session.getPeer().index() == member.index()) {
        connection.abort();
      } else if (session != null) {
        session.requestPoll();
      }
    }
  }

  private void remove(Connection connection) {
    connections.remove(connection.getLink().getId());
    Session session = connection.getSession();
    if (session != null) {
      sessionsByPeer.remove(session.getPeer().index(), session);
    }
    int address = connection.getLink().getAddress();
    if (session != null && !connection.isAborted() && session.isAcknowledged()) {
      dialer.onSessionCompleted(address, session.getPeer().index());
    } else {
      dialer.onAttemptFailed(address);
    }
    connection.onClosed();
  }

  private void withConnection(long linkId, Consumer<Connection> action) {
    Connection connection = connections.get(linkId);
    if (connection != null) {
      action.accept(connection);
    }
  }

  private boolean anyConnection(Predicate<Connection> predicate) {
    for (Connection connection : connections.values()) {
      if (predicate.test(connection)) {
        return true;
      }
    }
    return false;
  }
}
