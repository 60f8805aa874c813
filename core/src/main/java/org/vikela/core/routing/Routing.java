package org.vikela.core.routing;

import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;

/** Runs the selected router's exchange at the start of each session. */
public final class Routing {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN);
  public static final List<Parameter> PARAMETERS = List.of();

  public Routing(Kernel kernel, Membership membership, Sessions sessions) {}

  /** Returns the route through the peer; it is informed once any later channel has a message. */
  public PeerRoute getRoute(Session session) {
    return new PeerRoute() {
      @Override
      public boolean shouldOffer(RoutedNote note) {
        return note.getTokenCount() > 1;
      }

      @Override
      public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
        return peerTokenCount > 0 ? 0 : note.getTokenCount() / 2;
      }

      @Override
      public boolean isCloserTo(int destination) {
        return session.getPeer().index() == destination;
      }
    };
  }

  /** Returns whether a giver keeps the tokens that it gives, as {@code epidemic} does. */
  public boolean isCopyLimitIgnored() {
    return false;
  }

  /** Returns whether an urgent note makes its predecessors urgent. */
  public boolean isPriorityInherited() {
    return true;
  }
}
