package org.vikela.runtime.lan;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.kernel.Micros;

/** Where radio addresses were heard, and which peers get adverts by unicast. Thread-safe. */
final class AddressBook {
  private static final int MAX_ENTRIES = 4096;
  private static final long REPEAT_FILTER_MICROS = Micros.SECOND;

  /** Limits what a datagram with a false source can direct at a third party. */
  private static final int CREDITS_PER_DATAGRAM = 4;

  private static final int MAX_CREDITS = 32;

  private record Heard(InetSocketAddress source, byte[] payload, long timeMicros) {}

  private final Map<InetSocketAddress, List<InetSocketAddress>> addressesByPeer = new HashMap<>();
  private final Map<Integer, Heard> heardByAddress = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Integer> creditsByPeer = new LinkedHashMap<>();

  /** Records the present {@code addresses} of a configured {@code peer}. */
  synchronized void setPeerAddresses(InetSocketAddress peer, List<InetSocketAddress> addresses) {
    addressesByPeer.put(peer, addresses);
  }

  /** Records {@code advert}, and returns false if it only repeats a recent one. */
  synchronized boolean recordAdvert(Datagram advert, InetSocketAddress source, long nowMicros) {
    Heard previous = heardByAddress.get(advert.address());
    if (previous != null
        && nowMicros - previous.timeMicros() < REPEAT_FILTER_MICROS
        && Arrays.equals(previous.payload(), advert.payload())) {
      return false;
    }
    heardByAddress.remove(advert.address());
    heardByAddress.put(advert.address(), new Heard(source, advert.payload(), nowMicros));
    evictOldest(heardByAddress);
    return true;
  }

  synchronized Optional<InetSocketAddress> findSource(int address) {
    return Optional.ofNullable(heardByAddress.get(address)).map(Heard::source);
  }

  /** Credits {@code source}, which sent a unicast advert, with adverts in return. */
  synchronized void creditPeer(InetSocketAddress source) {
    creditsByPeer.merge(
        source, CREDITS_PER_DATAGRAM, (held, added) -> Math.min(MAX_CREDITS, held + added));
    evictOldest(creditsByPeer);
  }

  /** Returns the unicast targets of one advert, and debits their credits. */
  synchronized Set<InetSocketAddress> takeTargets() {
    Set<InetSocketAddress> targets = new LinkedHashSet<>(creditsByPeer.keySet());
    addressesByPeer.values().forEach(targets::addAll);
    creditsByPeer.replaceAll((peer, credits) -> credits - 1);
    creditsByPeer.values().removeIf(credits -> credits == 0);
    return targets;
  }

  private static void evictOldest(Map<?, ?> entries) {
    if (entries.size() > MAX_ENTRIES) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
