package org.vikela.runtime.lan;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where radio addresses were heard, and which peers get beacons by unicast. Thread-safe.
 *
 * <p>A schedule may guarantee only that one of two devices hears the other, so a peer that sends
 * unicast beacons gets them too, whether or not this radio was listening.
 */
final class AddressBook {
  private static final int MAX_HEARD_ADDRESSES = 4096;
  private static final int MAX_LEARNED_PEERS = 32;

  /** Limits what a datagram with a false source can direct at a third party. */
  private static final int CREDITS_PER_DATAGRAM = 4;

  private static final int MAX_CREDITS = 1024;

  private record Heard(InetSocketAddress source, long reportedMicros) {}

  private final List<InetSocketAddress> configuredPeers;
  private final Map<Integer, Heard> heardByAddress = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Integer> creditsByPeer = new LinkedHashMap<>();

  AddressBook(List<InetSocketAddress> configuredPeers) {
    this.configuredPeers = configuredPeers;
  }

  /** Records a beacon, unless one from {@code address} was recorded within {@code filterMicros}. */
  synchronized boolean recordBeacon(
      int address, InetSocketAddress source, long nowMicros, long filterMicros) {
    Heard previous = heardByAddress.get(address);
    if (previous != null && nowMicros - previous.reportedMicros() < filterMicros) {
      return false;
    }
    heardByAddress.remove(address);
    heardByAddress.put(address, new Heard(source, nowMicros));
    evictOldest(heardByAddress, MAX_HEARD_ADDRESSES);
    return true;
  }

  synchronized Optional<InetSocketAddress> findSource(int address) {
    return Optional.ofNullable(heardByAddress.get(address)).map(Heard::source);
  }

  /** Credits {@code source}, which sent a unicast beacon, with beacons in return. */
  synchronized void creditPeer(InetSocketAddress source) {
    creditsByPeer.merge(
        source, CREDITS_PER_DATAGRAM, (held, added) -> Math.min(MAX_CREDITS, held + added));
    evictOldest(creditsByPeer, MAX_LEARNED_PEERS);
  }

  /** Returns the unicast targets of one beacon, and debits their credits. */
  synchronized List<InetSocketAddress> takeTargets() {
    List<InetSocketAddress> targets =
        Stream.concat(configuredPeers.stream(), creditsByPeer.keySet().stream())
            .distinct()
            .toList();
    creditsByPeer.replaceAll((peer, credits) -> credits - 1);
    creditsByPeer.values().removeIf(credits -> credits == 0);
    return targets;
  }

  private static void evictOldest(Map<?, ?> entries, int maxSize) {
    if (entries.size() > maxSize) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
