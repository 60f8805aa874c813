package org.vikela.node.lan;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Where radio addresses were heard, and which peers get beacons by unicast. Thread-safe. */
final class AddressBook {
  private static final int MAX_HEARD_ADDRESSES = 4096;
  private static final int MAX_LEARNED_PEERS = 32;

  private record Heard(InetSocketAddress source, long reportedMicros, boolean unicast) {}

  private final List<InetSocketAddress> configuredPeers;
  private final Map<Integer, Heard> heardByAddress = new LinkedHashMap<>();
  private final Set<InetSocketAddress> learnedPeers = new LinkedHashSet<>();

  AddressBook(List<InetSocketAddress> configuredPeers) {
    this.configuredPeers = configuredPeers;
  }

  /** Records a beacon, unless one from its address was recorded within {@code filterMicros}. */
  synchronized boolean recordBeacon(
      Beacon beacon, InetSocketAddress source, long nowMicros, long filterMicros) {
    Heard previous = heardByAddress.get(beacon.address());
    if (previous != null && nowMicros - previous.reportedMicros() < filterMicros) {
      return false;
    }
    heardByAddress.remove(beacon.address());
    heardByAddress.put(beacon.address(), new Heard(source, nowMicros, beacon.unicast()));
    evictOldest(heardByAddress.keySet(), MAX_HEARD_ADDRESSES);
    return true;
  }

  synchronized Optional<InetSocketAddress> findSource(int address) {
    return Optional.ofNullable(heardByAddress.get(address)).map(Heard::source);
  }

  /**
   * Answers a peer's unicast beacons from now on, so that only one side needs to name the other.
   * The caller has a link to it: a datagram alone must not direct beacons at a third party.
   */
  synchronized void learnPeer(int address) {
    Heard heard = heardByAddress.get(address);
    if (heard != null && heard.unicast()) {
      learnedPeers.add(heard.source());
      evictOldest(learnedPeers, MAX_LEARNED_PEERS);
    }
  }

  synchronized List<InetSocketAddress> listPeers() {
    return Stream.concat(configuredPeers.stream(), learnedPeers.stream()).distinct().toList();
  }

  private static void evictOldest(Set<?> elements, int maxSize) {
    if (elements.size() > maxSize) {
      elements.remove(elements.iterator().next());
    }
  }
}
