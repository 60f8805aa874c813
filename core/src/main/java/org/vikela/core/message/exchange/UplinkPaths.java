package org.vikela.core.message.exchange;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Session;
import org.vikela.core.uplink.Reach;
import org.vikela.core.uplink.UplinkNeed;
import org.vikela.core.uplink.UplinkPeer;
import org.vikela.core.uplink.UplinkRoutes;
import org.vikela.core.uplink.Uplinks;

/**
 * Joins the {@link LivePaths} among neighbors to the metered sessions: it tells the hub whom this
 * device reaches now, and the neighbors that it is online. Soft state.
 */
final class UplinkPaths {
  /** While a hub knows of a path, its end is noticed within this time. */
  private static final long CHECK_INTERVAL_MICROS = 30 * Micros.SECOND;

  /** A phone with more live paths is in a crowd, whose changes are not worth its mobile data. */
  private static final int MAX_BATTERY_DEVICE_COUNT = 8;

  /** In a crowd, a carrier of urgent notes meets an online neighbor at most this often. */
  private static final long CROWD_DIAL_INTERVAL_MICROS = 30 * Micros.MINUTE;

  private final DeviceClock clock;
  private final Uplinks uplinks;
  private final UplinkRoutes routes;
  private final Routing routing;
  private final LivePaths paths;
  private final boolean mainsPowered;
  private final Timers.Timer checkTimer;
  private long nextCrowdDialMicros = Long.MIN_VALUE;

  UplinkPaths(Kernel kernel, Uplinks uplinks, Routing routing, LivePaths paths) {
    this.uplinks = uplinks;
    this.routing = routing;
    this.paths = paths;
    clock = kernel.getClock();
    routes = uplinks.getRoutes();
    mainsPowered = kernel.getSettings().isMainsPowered();
    checkTimer = kernel.getTimers().createTimer(this::onPathsChanged);
    uplinks.addSessionListener(
        session -> {
          if (!uplinks.isOnline() && routing.allowsRelaying()) {
            paths.onUplinkStarted();
          }
          announceLiveDevices();
        });
  }

  void onPathsChanged() {
    if (!routes.isEmpty()) {
      announceLiveDevices();
    }
  }

  /**
   * Returns whether one token of {@code copy} should cross {@code session} whatever the router
   * says, because the peer leads to a hub or, over a metered link, to the destination. In a crowd
   * many neighbors are online, so there only the router chooses among them.
   */
  boolean isOnPath(Session session, Copy copy) {
    int destination = copy.getDestination();
    if (session.getPlan().isMetered()) {
      Reach reach = routes.findReach(session, destination);
      return routing.allowsRelaying() && (reach == Reach.LIVE_PATH || reach == Reach.UPSTREAM);
    }
    return paths.findUplinkHop() == session.getPeer().index()
        && (mainsPowered || !session.getPlan().crowded())
        && paths.findNextHop(destination) == LivePaths.NO_PATH
        && (copy.getTokenCount() > 1 || !routing.isNear(destination));
  }

  /**
   * Returns the next hop of a body in transit: that of a live path, or else the way to a hub, or
   * {@link LivePaths#NO_PATH}.
   */
  int findTransitHop(int destination) {
    int nextHop = findLiveHop(destination);
    if (nextHop != LivePaths.NO_PATH) {
      return nextHop;
    }
    nextHop = paths.findUplinkHop();
    UplinkPeer upstream =
        nextHop == LivePaths.NO_PATH ? findPeer(destination, Reach.UPSTREAM) : null;
    return upstream == null ? nextHop : upstream.getIndex();
  }

  /** Returns false if {@code nextHop} is no neighbor, and the budget excludes {@code use}. */
  boolean allowsUse(int nextHop, EnergyUse use) {
    return routes.findPeer(nextHop) == null || uplinks.getByteBudget().allowsUse(use);
  }

  /**
   * Returns the peer to which an unconfirmed copy is offered again, or {@link LivePaths#NO_PATH}. A
   * path to a hub may end there, so it is not worth a battery's energy or a billed network's bytes.
   */
  int findRepeatHop(int destination) {
    return uplinks.isPersistent() ? findTransitHop(destination) : findLiveHop(destination);
  }

  /** Returns the peer that is known to reach {@code destination} now, over a link of any class. */
  int findLiveHop(int destination) {
    int nextHop = paths.findNextHop(destination);
    UplinkPeer peer = nextHop == LivePaths.NO_PATH ? findPeer(destination, Reach.RECIPIENT) : null;
    if (peer == null && nextHop == LivePaths.NO_PATH) {
      peer = findPeer(destination, Reach.LIVE_PATH);
    }
    return peer == null ? nextHop : peer.getIndex();
  }

  /**
   * Returns the online neighbor that a carrier of urgent notes should dial, now that it has started
   * {@code session} in a crowd, or {@link LivePaths#NO_PATH}.
   */
  int selectCrowdDial(Session session) {
    if (!session.getPlan().crowded()
        || uplinks.isOnline()
        || clock.getMonotonicMicros() < nextCrowdDialMicros) {
      return LivePaths.NO_PATH;
    }
    OnlineNeighbors neighbors = paths.getOnlineNeighbors();
    int target = neighbors.findLatest();
    if (target != LivePaths.NO_PATH) {
      nextCrowdDialMicros = clock.getMonotonicMicros() + CROWD_DIAL_INTERVAL_MICROS;
    }
    return neighbors.isOnline(session.getPeer().index()) ? LivePaths.NO_PATH : target;
  }

  /** Asks for a session with a hub, for a body in transit that has no next hop. */
  void requestUplink(boolean urgent) {
    if (routes.isEmpty() && uplinks.isOnline()) {
      uplinks.requestSession(urgent ? UplinkNeed.URGENT : UplinkNeed.ROUTINE);
    }
  }

  private @Nullable UplinkPeer findPeer(int destination, Reach reach) {
    if (routes.isEmpty() || !routing.allowsRelaying()) {
      return null;
    }
    return routes.selectPeers(destination).stream()
        .filter(peer -> routes.findReach(peer, destination) == reach)
        .findFirst()
        .orElse(null);
  }

  private void announceLiveDevices() {
    List<Integer> devices = paths.listLiveDevices();
    routes.setLiveDevices(
        mainsPowered || devices.size() <= MAX_BATTERY_DEVICE_COUNT
            ? devices
            : Collections.emptyList());
    if (!devices.isEmpty() && !checkTimer.isScheduled()) {
      checkTimer.scheduleAfter(CHECK_INTERVAL_MICROS);
    }
  }
}
