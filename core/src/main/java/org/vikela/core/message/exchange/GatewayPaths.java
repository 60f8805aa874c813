package org.vikela.core.message.exchange;

import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.routing.Routing;
import org.vikela.core.routing.gateway.GatewayRoutes;
import org.vikela.core.session.Session;

/** Decides which copies may cross a narrowband link, and which peers lead them to one. */
record GatewayPaths(Routing routing, LivePaths paths, Receipts receipts) {
  /**
   * Returns whether {@code copy} is of an urgent note, of a predecessor of one, or of a status. A
   * copy for a facility's second member travels with carriers, unless the first may have lost it.
   */
  boolean mayCross(Copy copy) {
    return (copy.isUrgent() || copy.isStatus())
        && !receipts.hasExpired(copy)
        && (!receipts.isDelivered(copy) || receipts.mayBeLost(copy));
  }

  /**
   * Returns the narrowband peer that leads to {@code destination}, or {@link LivePaths#NO_PATH}.
   */
  int findNextHop(int destination) {
    GatewayRoutes.Route route = routing.findGatewayRoute(destination);
    return route == null ? LivePaths.NO_PATH : route.peerIndex();
  }

  /**
   * Returns whether the peer of a local {@code session} is a gateway to {@code destination}, or
   * starts a live path to one, and this device has no better way.
   */
  boolean leadsToGateway(Session session, int destination) {
    int peerIndex = session.getPeer().index();
    for (int gateway : routing.listGateways(session, destination)) {
      if (gateway == peerIndex || paths.findNextHop(gateway) == peerIndex) {
        return paths.findNextHop(destination) == LivePaths.NO_PATH
            && findNextHop(destination) == LivePaths.NO_PATH;
      }
    }
    return false;
  }

  /** Returns whether one token of {@code copy} should cross whatever the router says. */
  boolean isOnPath(Session session, Copy copy) {
    return (copy.isUrgent() || copy.isStatus())
        && (session.getPlan().isNarrowband()
            ? findNextHop(copy.getDestination()) == session.getPeer().index()
            : leadsToGateway(session, copy.getDestination()))
        && mayCross(copy);
  }

  /**
   * Returns whether one token of {@code copy} must stay for a gateway, and not cross {@code
   * session}.
   */
  boolean keepsToken(Session session, Copy copy) {
    int destination = copy.getDestination();
    if (session.getPlan().isNarrowband() || !(copy.isUrgent() || copy.isStatus())) {
      return false;
    }
    GatewayRoutes.Route route = routing.findGatewayRoute(destination);
    boolean hasPath =
        route == null
            ? routing.listGateways(session, destination).stream()
                    .anyMatch(gateway -> paths.findNextHop(gateway) != LivePaths.NO_PATH)
                && !leadsToGateway(session, destination)
            : !route.stalled() || !session.getPlan().isMetered();
    return hasPath && paths.findNextHop(destination) == LivePaths.NO_PATH && mayCross(copy);
  }
}
