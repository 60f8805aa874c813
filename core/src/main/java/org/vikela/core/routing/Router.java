package org.vikela.core.routing;

import java.util.function.IntUnaryOperator;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A forwarding policy. At the start of a session, each end sends the other one advert. */
@FunctionalInterface
interface Router {
  /** Judges the peer from its advert, and learns from it. */
  @FunctionalInterface
  interface AdvertHandler {
    PeerRoute onAdvert(ByteReader advert);
  }

  /** Writes this device's advert for {@code peer}, and returns the handler of the peer's. */
  AdvertHandler meetPeer(Member peer, ByteWriter advert);

  /** Reports that a note from {@code sender} has reached this device as its destination. */
  default void onNoteReceived(int sender) {}

  /** See {@link Routing#getReachCosts}. A router that learns nothing gives one cost for all. */
  default IntUnaryOperator getReachCosts() {
    return destination -> Routing.MAX_REACH_COST;
  }
}
