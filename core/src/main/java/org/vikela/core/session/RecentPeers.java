package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.vikela.core.kernel.DeviceClock;

/**
 * The session peers that may still be in range. Often only one device of a pair hears the other's
 * beacons, so silence does not show that a peer has left; a failed connection does.
 */
final class RecentPeers {
  private static final int MAX_PEERS = 8;

  private record Peer(int memberIndex, int address, long sessionEndMicros) {}

  private final DeviceClock clock;
  private final Map<Integer, Peer> peersByAddress = new LinkedHashMap<>();

  RecentPeers(DeviceClock clock) {
    this.clock = clock;
  }

  void recordSession(int memberIndex, int address) {
    peersByAddress.remove(address);
    peersByAddress.put(address, new Peer(memberIndex, address, clock.getMonotonicMicros()));
    if (peersByAddress.size() > MAX_PEERS) {
      Iterator<Peer> oldestFirst = peersByAddress.values().iterator();
      oldestFirst.next();
      oldestFirst.remove();
    }
  }

  void removePeer(int address) {
    peersByAddress.remove(address);
  }

  List<Integer> listAddresses(Set<Integer> excludedIndexes) {
    List<Integer> addresses = new ArrayList<>();
    for (Peer peer : peersByAddress.values()) {
      if (clock.getMonotonicMicros() - peer.sessionEndMicros() <= Dialer.RESYNC_MICROS
          && !excludedIndexes.contains(peer.memberIndex())) {
        addresses.add(peer.address());
      }
    }
    return addresses;
  }
}
