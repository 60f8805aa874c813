package org.vikela.core.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.vikela.core.discovery.Scanner;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;

/** A few seconds of continuous scanning, to hear a peer that has data waiting. */
final class PeerSearch {
  /** Long enough to hear the slowest advert several times. */
  private static final long SEARCH_MICROS = 6 * Micros.SECOND;

  private final DeviceClock clock;
  private final Scanner scanner;

  /** The neighbors for which the scan is continuous, until they are heard or the search ends. */
  private final List<PeerState> searchedPeers = new ArrayList<>();

  private long peerSearchEndMicros = Long.MIN_VALUE;
  private long openSearchEndMicros = Long.MIN_VALUE;

  PeerSearch(DeviceClock clock, Scanner scanner) {
    this.clock = clock;
    this.scanner = scanner;
  }

  void searchForPeer(PeerState peer) {
    if (peer.takeSearch()) {
      searchedPeers.add(peer);
      peerSearchEndMicros = clock.getMonotonicMicros() + SEARCH_MICROS;
    }
  }

  void searchForAnyPeer() {
    openSearchEndMicros = clock.getMonotonicMicros() + SEARCH_MICROS;
  }

  /** Ends the search for peers that can be dialed or have no request, and sets the scan. */
  void updateScan(Predicate<PeerState> isDialable) {
    searchedPeers.removeIf(peer -> !peer.hasRequest() || isDialable.test(peer));
    if (searchedPeers.isEmpty() || clock.getMonotonicMicros() >= peerSearchEndMicros) {
      searchedPeers.clear();
      peerSearchEndMicros = Long.MIN_VALUE;
    }
    scanner.searchUntil(Math.max(openSearchEndMicros, peerSearchEndMicros));
  }
}
