package org.vikela.core.testing;

import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Policies;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.routing.PlainSplit;
import org.vikela.core.routing.RoutedNote;
import org.vikela.core.routing.Router;
import org.vikela.core.routing.Routing;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.wire.ByteWriter;

/**
 * Routers by name. Besides the product's, they are simple rules whose splits a test can predict.
 */
public final class TestRouters {
  /** Only the sender carries a note. */
  public static final String DIRECT = "direct";

  /** Half of the tokens go to any peer without the note, and a last one to a higher rank. */
  public static final String SPRAY_AND_CLIMB = "spray-and-climb";

  /** All tokens go to any peer of a higher rank, whether it has the note or not. */
  public static final String CLIMB = "climb";

  private TestRouters() {}

  public static Router.Factory getFactory(String name) {
    return switch (name) {
      case Policies.OWN -> Routing.DEFAULT_ROUTER;
      case TestSettings.SPRAY_AND_WAIT -> (kernel, membership) -> new PlainSplit();
      case DIRECT, SPRAY_AND_CLIMB, CLIMB ->
          (kernel, membership) -> new RankRouter(name, membership.getSelf().index());
      default -> throw new IllegalArgumentException("unknown test router '" + name + "'");
    };
  }

  private record RankRouter(String name, int selfIndex) implements Router {
    @Override
    public boolean allowsRelaying() {
      return !name.equals(DIRECT);
    }

    @Override
    public String getAdvertName() {
      return name;
    }

    @Override
    public AdvertHandler meetPeer(Member peer, Situation situation, ByteWriter advert) {
      return peerAdvert -> new RankRoute(name, selfIndex, peer.index());
    }
  }

  /** Ranks the carriers in a different order for each destination. */
  private record RankRoute(String name, int selfIndex, int peerIndex) implements PeerRoute {
    @Override
    public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
      boolean closer = isCloserTo(note.getDestination());
      if (name.equals(SPRAY_AND_CLIMB)) {
        return peerTokenCount > 0 ? 0 : (note.getTokenCount() + (closer ? 1 : 0)) / 2;
      }
      return closer ? note.getTokenCount() : 0;
    }

    @Override
    public boolean isCloserTo(int destination) {
      return !name.equals(DIRECT) && (peerIndex ^ destination) < (selfIndex ^ destination);
    }
  }
}
