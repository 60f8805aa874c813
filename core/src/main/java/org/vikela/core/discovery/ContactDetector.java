package org.vikela.core.discovery;

import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.SightingTable;

/** Tells the start of a contact from the later beacons and sessions of the same contact. */
final class ContactDetector {
  /** Longer than the radio's repeat filter plus a few lost windows. */
  private static final long CONTACT_TIMEOUT_MICROS = 3 * Micros.MINUTE;

  private static final int MAX_PEERS = 64;

  private final SightingTable<Boolean> peers = new SightingTable<>();

  /**
   * Returns whether a contact starts with this sighting. With {@link #MAX_PEERS} in range, further
   * peers are not tracked and start none.
   */
  boolean recordSighting(int peerIndex, long nowMicros) {
    peers.removeEntriesBefore(nowMicros - CONTACT_TIMEOUT_MICROS, unused -> true);
    boolean inRange = peers.findValue(peerIndex) != null;
    if (!inRange && peers.size() == MAX_PEERS) {
      return false;
    }
    peers.putEntry(peerIndex, nowMicros, true);
    return !inRange;
  }
}
