package org.vikela.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.estimate.HistoryView;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.routing.gateway.GatewayDirectory;
import org.vikela.core.routing.gateway.GatewayRoutes;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.uplink.Uplinks;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Exchanges the routers' adverts at the start of each session, and keeps the resulting routes.
 *
 * <p>A record is the code 1, then tagged fields: the router's advert name and its content, and any
 * listings of gateways. Devices with different names ignore each other's content, and use a {@link
 * PlainSplit}.
 */
public final class Routing {
  /** The tokens of a routine note that are in use before its sender releases the others. */
  public static final Parameter ROUTINE_SPEND =
      new Parameter("copy_limit.routine_spend", 16, 2, 1 << 30);

  /**
   * Off only to compare with routers as they were published. The baselines list it, so a real
   * device refuses it.
   */
  public static final Parameter PRIORITY_INHERITANCE =
      Parameter.createSwitch("router.priority_inheritance", true);

  public static final List<Parameter> PARAMETERS = List.of(ROUTINE_SPEND);

  public static final Router.Factory DEFAULT_ROUTER = ScoredRouter::new;

  private static final PeerRoute FALLBACK_ROUTE = new PlainSplit();
  private static final int ADVERT_CODE = 1;
  private static final int NAME = 1;
  private static final int CONTENT = 2;
  private static final int GATEWAYS = 3;

  private final Router router;
  private final Sessions sessions;
  private final Uplinks uplinks;
  private final UplinkRouter uplinkRouter;
  private final GatewayRouter gatewayRouter;
  private final Trips trips;
  private final SenderReserve reserve;
  private final Map<Session, PeerRoute> routes = new HashMap<>();
  private final boolean priorityInherited;

  public Routing(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Uplinks uplinks,
      Router.Factory factory) {
    this.sessions = sessions;
    this.uplinks = uplinks;
    router = factory.createRouter(kernel, membership);
    uplinkRouter = new UplinkRouter(kernel, membership, uplinks, router);
    gatewayRouter = new GatewayRouter(kernel, membership, sessions.getNarrowband());
    trips = new Trips(kernel, membership);
    reserve = new SenderReserve(kernel, membership.getSelf().index());
    priorityInherited = kernel.getPolicies().isEnabled(PRIORITY_INHERITANCE);
    sessions.register(Channel.ROUTING, this::openConversation);
  }

  public Trips getTrips() {
    return trips;
  }

  /** Returns the route through the peer; it is informed once any later channel has a message. */
  public PeerRoute getRoute(Session session) {
    PeerRoute route =
        switch (session.getPlan().linkClass()) {
          case LOCAL -> routes.getOrDefault(session, FALLBACK_ROUTE);
          case METERED -> uplinkRouter.createRoute(session);
          case NARROWBAND -> gatewayRouter.createRoute(session, this::findGatewayRoute);
        };
    return reserve.restrictRoute(route, session.getPeer().index());
  }

  public GatewayRoutes getGatewayRoutes() {
    return gatewayRouter.getRoutes();
  }

  /** Returns this device's own narrowband route toward {@code destination}. */
  public GatewayRoutes.@Nullable Route findGatewayRoute(int destination) {
    return router.allowsRelaying() ? getGatewayRoutes().findRoute(destination) : null;
  }

  /** Returns the gateways to {@code destination} that either end of a local session knows. */
  public List<Integer> listGateways(Session session, int destination) {
    return gatewayRouter.listGateways(session, destination);
  }

  /**
   * Returns whether this device, or a gateway of its village, has a route to {@code destination}.
   */
  public boolean knowsGatewayTo(int destination) {
    GatewayDirectory directory = gatewayRouter.getDirectory();
    return !directory.selectGateways(directory.listListings(), destination).isEmpty();
  }

  /** Returns whether {@code deviceIndex} is a working gateway of this device's village. */
  public boolean isVillageGateway(int deviceIndex) {
    return gatewayRouter.getDirectory().isVillageGateway(deviceIndex);
  }

  /** Returns whether this device asks its hub for the notes to {@code destination}. */
  public boolean isNear(int destination) {
    return uplinkRouter.isNear(destination);
  }

  /** See {@link Router#findHistory}. */
  public @Nullable HistoryView findHistory() {
    return router.findHistory();
  }

  /** See {@link Router#allowsRelaying}. */
  public boolean allowsRelaying() {
    return router.allowsRelaying();
  }

  /** Returns whether an urgent note makes its predecessors urgent. */
  public boolean isPriorityInherited() {
    return priorityInherited;
  }

  /** Reports that a note from {@code sender} has reached this device as its destination. */
  public void onNoteReceived(int sender) {
    router.onNoteReceived(sender);
  }

  private Situation describeSituation() {
    // A hub with many uplinks is in no crowd.
    int audibleCount = sessions.getNeighborhood().getCount() - sessions.listUplinkPeers().size();
    return new Situation(audibleCount, trips.findCurrentTrip(), uplinks.isOnline());
  }

  private Conversation openConversation(Session session) {
    if (session.getPlan().isNarrowband()) {
      return getGatewayRoutes().openConversation(session);
    } else if (session.getPlan().isMetered()) {
      gatewayRouter.countUplinks(1);
      return new Conversation() {
        @Override
        public void onMessage(ByteReader message) {}

        @Override
        public void onClosed(boolean acknowledged) {
          uplinkRouter.onSessionClosed(session);
          gatewayRouter.countUplinks(-1);
        }
      };
    }
    ByteWriter content = new ByteWriter();
    Router.AdvertHandler handler = router.meetPeer(session.getPeer(), describeSituation(), content);
    ByteWriter advert = new ByteWriter().writeByte(ADVERT_CODE);
    FieldWriter ownFields =
        new FieldWriter(advert)
            .writeString(NAME, router.getAdvertName())
            .writeBytes(CONTENT, content.toByteArray());
    List<GatewayDirectory.Listing> listings = gatewayRouter.getDirectory().listListings();
    if (!listings.isEmpty()) {
      ownFields.writeBytes(GATEWAYS, gatewayRouter.getDirectory().encodeListings(listings));
    }
    session.send(Channel.ROUTING, advert);
    return new Conversation() {
      @Override
      public void onMessage(ByteReader message) {
        if (message.readByte() == ADVERT_CODE && !routes.containsKey(session)) {
          FieldReader fields = new FieldReader(message);
          if (router.allowsRelaying() && (fields.hasField(GATEWAYS) || !listings.isEmpty())) {
            gatewayRouter.onListings(
                session,
                listings,
                new ByteReader(
                    fields.hasField(GATEWAYS) ? fields.getBytes(GATEWAYS) : new byte[0]));
          }
          if (fields.getString(NAME).equals(router.getAdvertName())) {
            routes.put(session, handler.onAdvert(fields.getSection(CONTENT)));
          }
        }
      }

      @Override
      public void onClosed(boolean acknowledged) {
        routes.remove(session);
        gatewayRouter.onSessionClosed(session);
      }
    };
  }
}
