package org.vikela.core.discovery;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.kernel.Micros;

/** Tells the start of a contact from the later beacons and sessions of the same contact. */
final class ContactDetector {
  /** Longer than the radio's repeat filter plus a few lost windows. */
  private static final long CONTACT_TIMEOUT_MICROS = 3 * Micros.MINUTE;

  private static final int MAX_PEERS = 64;

  private final Map<Integer, Long> lastSeenMicros = new LinkedHashMap<>();

  /**
   * Returns whether a contact starts with this sighting. With {@link #MAX_PEERS} in range, further
   * peers are not tracked and start none. Amortized constant time.
   */
  boolean recordSighting(int peerIndex, long nowMicros) {
    Iterator<Long> oldestFirst = lastSeenMicros.values().iterator();
    while (oldestFirst.hasNext() && nowMicros - oldestFirst.next() > CONTACT_TIMEOUT_MICROS) {
      oldestFirst.remove();
    }
    boolean inRange = lastSeenMicros.remove(peerIndex) != null;
    if (lastSeenMicros.size() == MAX_PEERS) {
      return false;
    }
    lastSeenMicros.put(peerIndex, nowMicros);
    return !inRange;
  }
}
