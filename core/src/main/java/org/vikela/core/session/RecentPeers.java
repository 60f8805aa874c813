package org.vikela.core.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.wire.ByteWriter;

/**
 * The session peers that may still be in range, and that will not connect again unless invited.
 * Often only one device of a pair hears the other's beacons, so silence does not show that a peer
 * has left.
 */
final class RecentPeers {
  private static final int MAX_PEERS = 8;

  private static final class Peer {
    final int memberIndex;
    final int address;
    final long sessionEndMicros;
    boolean reachable = true;
    boolean invited;

    Peer(int memberIndex, int address, long sessionEndMicros) {
      this.memberIndex = memberIndex;
      this.address = address;
      this.sessionEndMicros = sessionEndMicros;
    }
  }

  private final DeviceClock clock;
  private final RadioPlan radioPlan;
  private final List<Peer> oldestFirst = new ArrayList<>();

  RecentPeers(DeviceClock clock, RadioPlan radioPlan) {
    this.clock = clock;
    this.radioPlan = radioPlan;
  }

  /** Records a complete session, which ends any invitation of its peer. */
  void recordSession(int memberIndex, int address) {
    oldestFirst.removeIf(peer -> peer.memberIndex == memberIndex);
    oldestFirst.add(new Peer(memberIndex, address, clock.getMonotonicMicros()));
    if (oldestFirst.size() > MAX_PEERS) {
      oldestFirst.remove(0);
    }
    updateBeacon();
  }

  void markUnreachable(int address) {
    oldestFirst.forEach(peer -> peer.reachable &= peer.address != address);
  }

  void invitePeers(IntPredicate memberFilter) {
    oldestFirst.forEach(peer -> peer.invited |= memberFilter.test(peer.memberIndex));
    updateBeacon();
  }

  List<Integer> listReachableAddresses(IntPredicate memberFilter) {
    dropExpiredPeers();
    List<Integer> addresses = new ArrayList<>();
    for (Peer peer : oldestFirst) {
      if (peer.reachable && memberFilter.test(peer.memberIndex)) {
        addresses.add(peer.address);
      }
    }
    return addresses;
  }

  /** No timer ends an invitation: once it has expired, its peer connects in any case. */
  private void updateBeacon() {
    dropExpiredPeers();
    ByteWriter section = new ByteWriter();
    for (Peer peer : oldestFirst) {
      if (peer.invited) {
        section.writeVarint(peer.memberIndex);
      }
    }
    radioPlan.setBeaconSection(BeaconSection.INVITATIONS, section.toByteArray());
  }

  private void dropExpiredPeers() {
    oldestFirst.removeIf(
        peer -> clock.getMonotonicMicros() - peer.sessionEndMicros > Dialer.RESYNC_MICROS);
  }
}
