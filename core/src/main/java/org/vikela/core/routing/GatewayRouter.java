package org.vikela.core.routing;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.routing.gateway.GatewayDirectory;
import org.vikela.core.routing.gateway.GatewayRoutes;
import org.vikela.core.session.NarrowbandTable;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;

/**
 * Routes over narrowband sessions, for every {@link Router} alike. They carry no advert and count
 * as no meeting. A router does not score gateways: it spreads an urgent note in its village anyway,
 * and one token leaves it for each gateway that a carrier reaches
 * (journal/routing-over-gateways.md).
 */
final class GatewayRouter {
  /** The listings of one local session, and the gateways that they give each destination. */
  private record Meeting(
      List<GatewayDirectory.Listing> listings, Map<Integer, List<Integer>> gatewaysByDestination) {}

  private final Membership membership;
  private final boolean mainsPowered;
  private final GatewayRoutes routes;
  private final GatewayDirectory directory;
  private final Map<Session, Meeting> meetings = new HashMap<>();

  GatewayRouter(Kernel kernel, Membership membership, NarrowbandTable table) {
    this.membership = membership;
    mainsPowered = kernel.getSettings().isMainsPowered();
    routes = new GatewayRoutes(kernel, membership, table);
    directory = new GatewayDirectory(kernel.getClock(), membership, routes);
  }

  GatewayRoutes getRoutes() {
    return routes;
  }

  GatewayDirectory getDirectory() {
    return directory;
  }

  /** Learns from a local session in which this device sent {@code own} and got {@code encoded}. */
  void onListings(Session session, List<GatewayDirectory.Listing> own, ByteReader encoded) {
    meetings.put(session, new Meeting(directory.mergeListings(own, encoded), new HashMap<>()));
  }

  /** Only a site's uplink is offered to other gateways: a phone's comes and goes. */
  void countUplinks(int change) {
    if (mainsPowered) {
      routes.countUplinks(change);
    }
  }

  void onSessionClosed(Session session) {
    meetings.remove(session);
  }

  List<Integer> listGateways(Session session, int destination) {
    Meeting meeting = meetings.isEmpty() ? null : meetings.get(session);
    return meeting == null
        ? Collections.emptyList()
        : meeting
            .gatewaysByDestination()
            .computeIfAbsent(
                destination, index -> directory.selectGateways(meeting.listings(), index));
  }

  /**
   * Returns the route through a narrowband peer. One token suffices on the way to a recipient. The
   * gateway of a recipient's village needs more for its carriers, and further tokens cost no bytes.
   */
  PeerRoute createRoute(Session session, IntFunction<GatewayRoutes.@Nullable Route> routeFinder) {
    return new PeerRoute() {
      @Override
      public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
        GatewayRoutes.Route route = routeFinder.apply(note.getDestination());
        if (route == null || route.peerIndex() != session.getPeer().index() || peerTokenCount > 0) {
          return 0;
        }
        return membership.isRecipient(route.gatewayIndex(), note.getDestination())
            ? 1
            : (note.getTokenCount() + 1) / 2;
      }

      @Override
      public boolean isCloserTo(int destination) {
        GatewayRoutes.Route route = routeFinder.apply(destination);
        return route != null && route.peerIndex() == session.getPeer().index();
      }
    };
  }
}
