package org.vikela.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Exchanges the routers' adverts at the start of each session, and keeps the resulting routes.
 *
 * <p>A record is the code 1, then tagged fields: the router's advert name and its content. Devices
 * with different names ignore each other's content, and use a {@link PlainSplit}.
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

  private final Router router;
  private final Sessions sessions;
  private final Trips trips;
  private final SenderReserve reserve;
  private final Map<Session, PeerRoute> routes = new HashMap<>();
  private final boolean priorityInherited;

  public Routing(Kernel kernel, Membership membership, Sessions sessions, Router.Factory factory) {
    this.sessions = sessions;
    router = factory.createRouter(kernel, membership);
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
    return reserve.restrictRoute(
        routes.getOrDefault(session, FALLBACK_ROUTE), session.getPeer().index());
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
    return new Situation(audibleCount, trips.findCurrentTrip());
  }

  private Conversation openConversation(Session session) {
    ByteWriter content = new ByteWriter();
    Router.AdvertHandler handler = router.meetPeer(session.getPeer(), describeSituation(), content);
    ByteWriter advert = new ByteWriter().writeByte(ADVERT_CODE);
    new FieldWriter(advert)
        .writeString(NAME, router.getAdvertName())
        .writeBytes(CONTENT, content.toByteArray());
    session.send(Channel.ROUTING, advert);
    return new Conversation() {
      @Override
      public void onMessage(ByteReader message) {
        if (message.readByte() == ADVERT_CODE && !routes.containsKey(session)) {
          FieldReader fields = new FieldReader(message);
          if (fields.getString(NAME).equals(router.getAdvertName())) {
            routes.put(session, handler.onAdvert(fields.getSection(CONTENT)));
          }
        }
      }

      @Override
      public void onClosed(boolean acknowledged) {
        routes.remove(session);
      }
    };
  }
}
