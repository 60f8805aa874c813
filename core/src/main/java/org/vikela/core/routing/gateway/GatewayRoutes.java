package org.vikela.core.routing.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.narrowband.StationLink;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.NarrowbandTable;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The gateways that this device reaches over narrowband links: a distance vector with split
 * horizon. Each hop stores what it forwards, so a route outlasts a short outage, and a stable
 * network sends nothing. Soft state.
 *
 * <p>The routing channel's record is the code 2, then the {@link Target}s that have changed.
 */
public final class GatewayRoutes {
  private static final int CHANGES_CODE = 2;

  /** After this outage, a link's routes attract no more notes. */
  private static final long MAX_OUTAGE_MICROS = 12 * Micros.HOUR;

  private static final long CHECK_INTERVAL_MICROS = 30 * Micros.MINUTE;

  /** Collects the changes of several links into one record. */
  private static final long UPDATE_DELAY_MICROS = 30 * Micros.SECOND;

  private static final int MAX_TARGET_COUNT = 256;

  private static final Comparator<Route> ROUTE_ORDER =
      Comparator.comparing(Route::stalled)
          .thenComparingInt(Route::hopCount)
          .thenComparingInt(Route::peerIndex)
          .thenComparingInt(Route::gatewayIndex);

  /**
   * The way to one gateway.
   *
   * @param peerIndex the next hop
   * @param stalled whether the link to that is in an outage
   */
  public record Route(
      int peerIndex, boolean stalled, int gatewayIndex, int villageIndex, int hopCount) {
    Target toTarget() {
      return new Target(gatewayIndex, villageIndex, hopCount);
    }
  }

  private final Membership membership;
  private final NarrowbandTable table;
  private final Timers.Timer checkTimer;
  private final Timers.Timer updateTimer;
  private final Timers.Timer offlineTimer;
  private final Map<Integer, Peer> peersByIndex = new TreeMap<>();
  private Map<Integer, Route> routesByGateway = new HashMap<>();
  private Map<Integer, Route> routesByVillage = new HashMap<>();
  private Runnable listener = () -> {};
  private int uplinkCount;
  private boolean online;

  public GatewayRoutes(Kernel kernel, Membership membership, NarrowbandTable table) {
    this.membership = membership;
    this.table = table;
    checkTimer = kernel.getTimers().createTimer(this::updateRoutes);
    updateTimer = kernel.getTimers().createTimer(this::releaseChanges);
    offlineTimer = kernel.getTimers().createTimer(() -> setOnline(false));
    table.setStallListener(this::updateRoutes);
    membership.addListener(
        member -> {
          if (peersByIndex.containsKey(member.index())) {
            updateRoutes();
          }
        });
  }

  /** Runs {@code changeListener} whenever a route changes. */
  public void setListener(Runnable changeListener) {
    listener = changeListener;
  }

  /** Opens the routing channel of a narrowband session. */
  public Conversation openConversation(Session session) {
    Peer peer = new Peer(session);
    peersByIndex.put(session.getPeer().index(), peer);
    updateRoutes();
    return peer;
  }

  /**
   * Returns the route to a recipient of {@code destination} or else, unless this device is in a
   * recipient's village itself, to such a village or to a site with an uplink.
   */
  public @Nullable Route findRoute(int destination) {
    if (routesByGateway.isEmpty()
        || membership.isRecipient(membership.getSelf().index(), destination)) {
      return null;
    }
    Recipients recipients = Recipients.of(membership, destination);
    Route route = selectRoute(recipients.deviceIndexes(), routesByGateway);
    if (route != null
        || recipients.villageIndexes().contains(membership.getSelf().villageIndex())) {
      return route;
    }
    route = selectRoute(recipients.villageIndexes(), routesByVillage);
    return route != null ? route : routesByGateway.get(Target.UPLINK_INDEX);
  }

  /** Counts a metered session of this device as opened (1) or closed (-1). */
  public void countUplinks(int change) {
    uplinkCount += change;
    if (uplinkCount == 0) {
      offlineTimer.scheduleAfter(MAX_OUTAGE_MICROS);
    } else {
      offlineTimer.cancel();
      setOnline(true);
    }
  }

  /** Returns whether this device is a site with an open metered session. */
  boolean hasOpenUplink() {
    return uplinkCount > 0;
  }

  /** Returns whether a modem has been present since the device loaded its state. */
  boolean isGateway() {
    return table.getModems().hasModem();
  }

  /** Returns a route to each gateway, the nearest first. */
  public List<Route> listRoutes() {
    return routesByGateway.values().stream()
        .sorted(Comparator.comparingInt(Route::hopCount).thenComparingInt(Route::gatewayIndex))
        .limit(MAX_TARGET_COUNT)
        .collect(Collectors.toList());
  }

  private static @Nullable Route selectRoute(List<Integer> keys, Map<Integer, Route> routes) {
    return keys.stream().map(routes::get).filter(Objects::nonNull).min(ROUTE_ORDER).orElse(null);
  }

  private void setOnline(boolean isOnline) {
    if (online != isOnline) {
      online = isOnline;
      updateRoutes();
      releaseChanges();
    }
  }

  private void updateRoutes() {
    Map<Integer, Route> byGateway = new HashMap<>();
    Map<Integer, Route> byVillage = new HashMap<>();
    for (Peer peer : peersByIndex.values()) {
      for (Route route : peer.listRoutes()) {
        byGateway.merge(route.gatewayIndex(), route, GatewayRoutes::selectBetter);
        byVillage.merge(route.villageIndex(), route, GatewayRoutes::selectBetter);
        if (route.stalled() && !checkTimer.isScheduled()) {
          checkTimer.scheduleAfter(CHECK_INTERVAL_MICROS);
        }
      }
    }
    if (online) {
      byGateway.remove(Target.UPLINK_INDEX);
    }
    if (!byGateway.equals(routesByGateway)) {
      routesByGateway = byGateway;
      routesByVillage = byVillage;
      if (!updateTimer.isScheduled()) {
        updateTimer.scheduleAfter(UPDATE_DELAY_MICROS);
      }
      listener.run();
    }
  }

  private static Route selectBetter(Route first, Route second) {
    return ROUTE_ORDER.compare(first, second) <= 0 ? first : second;
  }

  private void releaseChanges() {
    for (Peer peer : peersByIndex.values()) {
      peer.changesDue = true;
      peer.session.requestPoll();
    }
  }

  /** What one peer reaches, and what it has been told. */
  private final class Peer implements Conversation {
    private final Session session;
    private final int peerIndex;
    private final Map<Integer, Target> received = new HashMap<>();
    private Map<Integer, Target> sent = new TreeMap<>();
    private boolean changesDue = true;

    Peer(Session session) {
      this.session = session;
      peerIndex = session.getPeer().index();
    }

    @Override
    public void onMessage(ByteReader message) {
      if (message.readByte() != CHANGES_CODE) {
        return;
      }
      for (int count = message.readBounded(2 * MAX_TARGET_COUNT); count > 0; count--) {
        Target target = Target.read(message);
        received.remove(target.deviceIndex());
        if (target.hopCount() > 0
            && target.hopCount() < Target.MAX_HOP_COUNT
            && target.deviceIndex() != membership.getSelf().index()
            && received.size() < MAX_TARGET_COUNT) {
          received.put(target.deviceIndex(), target);
        }
      }
      updateRoutes();
    }

    /** The record shares a frame with whatever a later channel sends. */
    @Override
    public boolean sendBulk() {
      if (changesDue) {
        changesDue = false;
        sendChanges();
      }
      return false;
    }

    @Override
    public void onClosed(boolean acknowledged) {
      peersByIndex.remove(peerIndex, this);
      updateRoutes();
    }

    private List<Route> listRoutes() {
      StationLink link = table.findLink(peerIndex);
      List<Route> routes = new ArrayList<>();
      if (link != null && link.getOutageMicros() < MAX_OUTAGE_MICROS) {
        boolean stalled = link.isStalled();
        Member peer =
            Objects.requireNonNullElse(membership.findMember(peerIndex), session.getPeer());
        routes.add(new Route(peerIndex, stalled, peerIndex, peer.villageIndex(), 1));
        for (Target target : received.values()) {
          routes.add(
              new Route(
                  peerIndex,
                  stalled,
                  target.deviceIndex(),
                  target.villageIndex(),
                  target.hopCount() + 1));
        }
      }
      return routes;
    }

    private void sendChanges() {
      Map<Integer, Target> current = new TreeMap<>();
      for (Route route : GatewayRoutes.this.listRoutes()) {
        if (route.peerIndex() != peerIndex
            && route.gatewayIndex() != peerIndex
            && route.hopCount() < Target.MAX_HOP_COUNT) {
          current.put(route.gatewayIndex(), route.toTarget());
        }
      }
      if (online) {
        current.put(Target.UPLINK_INDEX, new Target(Target.UPLINK_INDEX, Target.UPLINK_INDEX, 1));
      }
      List<Target> changes = new ArrayList<>();
      sent.values().stream()
          .filter(target -> !current.containsKey(target.deviceIndex()))
          .forEach(target -> changes.add(target.withHopCount(0)));
      current.values().stream()
          .filter(target -> !target.equals(sent.get(target.deviceIndex())))
          .forEach(changes::add);
      sent = current;
      if (!changes.isEmpty()) {
        ByteWriter record = new ByteWriter().writeByte(CHANGES_CODE).writeVarint(changes.size());
        changes.forEach(target -> target.write(record));
        session.send(Channel.ROUTING, record);
      }
    }
  }
}
