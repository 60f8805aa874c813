package org.vikela.core.routing;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.routing.estimate.HistoryView;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A forwarding policy. At the start of a session, each end sends the other one advert. */
public interface Router {
  /** Creates a router when a device loads its state. */
  @FunctionalInterface
  interface Factory {
    Router createRouter(Kernel kernel, Membership membership);
  }

  /** Learns from the peer's advert, and returns the route through that peer. */
  @FunctionalInterface
  interface AdvertHandler {
    PeerRoute onAdvert(ByteReader advert);
  }

  /** Returns the name on the wire. Adverts are compared only if their names are equal. */
  String getAdvertName();

  /** Writes this device's advert for {@code peer}, and returns the handler of the peer's. */
  AdvertHandler meetPeer(Member peer, Situation situation, ByteWriter advert);

  /** Returns false if no note may leave its sender, not even along a live path. */
  default boolean allowsRelaying() {
    return true;
  }

  /** Reports that this device has an uplink, and again about twice an hour while it does. */
  default void onUplinkOpen() {}

  /** Returns the villages whose notes a hub should give this device, besides its own. */
  default List<Integer> listNearVillages() {
    return Collections.emptyList();
  }

  /** Returns what the router has learned, or null if it keeps no such history. */
  default @Nullable HistoryView findHistory() {
    return null;
  }

  /** Reports that a note from {@code sender} has reached this device as its destination. */
  default void onNoteReceived(int sender) {}
}
