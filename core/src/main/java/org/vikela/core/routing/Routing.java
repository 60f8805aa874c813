package org.vikela.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Runs the selected router's exchange at the start of each session. */
public final class Routing {
  private static final String DIRECT = "direct";
  private static final String SPRAY_AND_WAIT = "spray-and-wait";
  private static final String SPRAY_AND_FOCUS = "spray-and-focus";
  private static final String PROPHET = "prophet";
  private static final String EPIDEMIC = "epidemic";

  public static final List<String> POLICY_NAMES =
      List.of(Policies.OWN, DIRECT, SPRAY_AND_WAIT, SPRAY_AND_FOCUS, PROPHET, EPIDEMIC);
  public static final List<Parameter> PARAMETERS = RoutingParameters.ALL;

  /** The tokens of a routine note that are in use before its sender releases the others. */
  public static final Parameter ROUTINE_SPEND = RoutingParameters.ROUTINE_SPEND;

  /** The cost of a destination that the device has no route to. */
  public static final int MAX_REACH_COST = 1_023;

  private final Router router;
  private final SenderReserve reserve;
  private final int policyIndex;
  private final Map<Session, PeerRoute> routes = new HashMap<>();
  private final boolean copyLimitIgnored;
  private final boolean priorityInherited;

  public Routing(Kernel kernel, Membership membership, Sessions sessions) {
    Policies policies = kernel.getPolicies();
    router =
        switch (policies.routing()) {
          case DIRECT -> FixedRouter.DIRECT;
          case SPRAY_AND_WAIT -> FixedRouter.SPRAY_AND_WAIT;
          case EPIDEMIC -> FixedRouter.EPIDEMIC;
          case PROPHET ->
              new ProphetRouter(kernel, membership, ProphetRouter.Rule.BETTER_CARRIERS_ONLY);
          case SPRAY_AND_FOCUS ->
              new ProphetRouter(kernel, membership, ProphetRouter.Rule.SPRAY_THEN_FOCUS);
          default -> new ReachRouter(kernel, membership, sessions);
        };
    policyIndex = POLICY_NAMES.indexOf(policies.routing());
    copyLimitIgnored = policies.routing().equals(EPIDEMIC);
    priorityInherited = policies.isEnabled(RoutingParameters.PRIORITY_INHERITANCE);
    reserve = new SenderReserve(kernel, membership.getSelf().index());
    sessions.register(Channel.ROUTING, this::openConversation);
  }

  /** Returns the route through the peer; it is informed once any later channel has a message. */
  public PeerRoute getRoute(Session session) {
    return routes.getOrDefault(session, FixedRouter.DIRECT);
  }

  /** Returns whether a giver keeps the tokens that it gives, as {@code epidemic} does. */
  public boolean isCopyLimitIgnored() {
    return copyLimitIgnored;
  }

  /** Returns whether an urgent note makes its predecessors urgent. */
  public boolean isPriorityInherited() {
    return priorityInherited;
  }

  /** Reports that a note from {@code sender} has reached this device as its destination. */
  public void onNoteReceived(int sender) {
    router.onNoteReceived(sender);
  }

  /**
   * Returns this device's present cost of reaching each roster index, from 0 to {@link
   * #MAX_REACH_COST}. Costs of different devices compare, and 32 more is worse by a factor of e.
   */
  public IntUnaryOperator getReachCosts() {
    return router.getReachCosts();
  }

  private Conversation openConversation(Session session) {
    ByteWriter advert = new ByteWriter().writeByte(policyIndex);
    Router.AdvertHandler handler = router.meetPeer(session.getPeer(), advert);
    session.send(Channel.ROUTING, advert);
    return new Conversation() {
      @Override
      public void onMessage(ByteReader message) {
        // The advert of another policy cannot be compared with this one.
        boolean samePolicy = message.readByte() == policyIndex;
        routes.computeIfAbsent(
            session,
            key ->
                reserve.restrictRoute(
                    samePolicy ? handler.onAdvert(message) : FixedRouter.SPRAY_AND_WAIT,
                    session.getPeer().index()));
      }

      @Override
      public void onClosed(boolean acknowledged) {
        routes.remove(session);
      }
    };
  }
}
