package org.vikela.core.routing;

import org.vikela.core.identity.Member;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.wire.ByteWriter;

/**
 * Gives half of the tokens to any peer that has none, as Spray and Wait does. Two devices fall back
 * to it when they run different routers.
 */
public class PlainSplit implements Router, PeerRoute {
  @Override
  public String getAdvertName() {
    return "plain";
  }

  @Override
  public AdvertHandler meetPeer(Member peer, Situation situation, ByteWriter advert) {
    return peerAdvert -> this;
  }

  @Override
  public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
    return peerTokenCount > 0 ? 0 : note.getTokenCount() / 2;
  }

  @Override
  public boolean isCloserTo(int destination) {
    return false;
  }
}
