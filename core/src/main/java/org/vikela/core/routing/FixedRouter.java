package org.vikela.core.routing;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteWriter;

/** The baselines that learn nothing and treat every peer alike. */
enum FixedRouter implements Router, PeerRoute {
  /** Only the sender carries a note. */
  DIRECT,
  /** Half of the tokens go to any peer that has none; a last token waits for the destination. */
  SPRAY_AND_WAIT,
  /** Every peer gets a copy. */
  EPIDEMIC;

  @Override
  public AdvertHandler meetPeer(Member peer, ByteWriter advert) {
    return peerAdvert -> this;
  }

  @Override
  public boolean shouldOffer(RoutedNote note) {
    return chooseTokenCount(note, 0) > 0;
  }

  @Override
  public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
    if (peerTokenCount > 0) {
      return 0;
    }
    return switch (this) {
      case DIRECT -> 0;
      case SPRAY_AND_WAIT -> note.getTokenCount() / 2;
      case EPIDEMIC -> 1;
    };
  }

  @Override
  public boolean isCloserTo(int destination) {
    return this == EPIDEMIC;
  }
}
