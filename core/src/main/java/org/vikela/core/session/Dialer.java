package org.vikela.core.session;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.wire.ByteWriter;

/**
 * Tracks pending connections, and how soon each address is worth another session. Often only one
 * device of a pair hears the other, so the beacon lists the recent peers that should connect again.
 */
final class Dialer {
  private static final int MAX_RECENT_PEERS = 12;

  private final Kernel kernel;
  private final RadioPlan radioPlan;
  private final Set<Integer> pendingAddresses = new HashSet<>();

  /** By address, in the order in which the latest attempts ended. */
  private final Map<Integer, PeerState> peers = new LinkedHashMap<>();

  /** Those of {@link #peers} with the latest complete sessions, which may still be in range. */
  private final List<PeerState> recentPeers = new ArrayList<>();

  Dialer(Kernel kernel, RadioPlan radioPlan) {
    this.kernel = kernel;
    this.radioPlan = radioPlan;
  }

  int getPendingCount() {
    return pendingAddresses.size();
  }

  boolean isPending(int address) {
    return pendingAddresses.contains(address);
  }

  /** Records a beacon, and returns whether a session with its sender is due. */
  boolean recordBeacon(int address, boolean invitesThisDevice) {
    PeerState peer = peers.get(address);
    return peer == null
        || peer.recordBeacon(getNowMicros())
        || (invitesThisDevice && !peer.hasFailed());
  }

  void dial(int address) {
    pendingAddresses.add(address);
    kernel.submit(new RadioCommand.Connect(address));
  }

  void onLinkOpened(int address) {
    pendingAddresses.remove(address);
  }

  void onAttemptFailed(int address) {
    endAttempt(address).recordFailure(getNowMicros());
  }

  void onSessionCompleted(int address, int memberIndex) {
    PeerState peer = endAttempt(address);
    peer.recordSession(memberIndex, getNowMicros());
    recentPeers.removeIf(recent -> recent.getMemberIndex() == memberIndex);
    recentPeers.add(peer);
    if (recentPeers.size() > MAX_RECENT_PEERS) {
      recentPeers.remove(0);
    }
    updateBeacon();
  }

  /** Invites recent peers, and returns the addresses of those whose last attempt did not fail. */
  List<Integer> invitePeers(IntPredicate memberFilter) {
    List<Integer> addresses = new ArrayList<>();
    for (PeerState peer : recentPeers) {
      if (peer.hasRecentSession(getNowMicros()) && memberFilter.test(peer.getMemberIndex())) {
        peer.markInvited();
        if (!peer.hasFailed()) {
          addresses.add(peer.getAddress());
        }
      }
    }
    updateBeacon();
    return addresses;
  }

  private PeerState endAttempt(int address) {
    pendingAddresses.remove(address);
    Iterator<PeerState> oldestFirst = peers.values().iterator();
    while (oldestFirst.hasNext()
        && (oldestFirst.next().isExpired(getNowMicros())
            || peers.size() > Neighborhood.MAX_NEIGHBORS)) {
      oldestFirst.remove();
    }
    PeerState previous = peers.remove(address);
    PeerState peer = previous != null ? previous : new PeerState(address);
    peers.put(address, peer);
    return peer;
  }

  /** No timer ends an invitation: once it has expired, its peer connects in any case. */
  private void updateBeacon() {
    recentPeers.removeIf(peer -> !peer.hasRecentSession(getNowMicros()));
    ByteWriter section = new ByteWriter();
    for (PeerState peer : recentPeers) {
      if (peer.isInvited()) {
        section.writeVarint(peer.getMemberIndex());
      }
    }
    radioPlan.setBeaconSection(BeaconSection.INVITATIONS, section.toByteArray());
  }

  private long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }
}
