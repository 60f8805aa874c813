package org.vikela.core.session;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.kernel.Micros;

/**
 * Delays the dials to the peers whose sessions a failed commit has cut. It outlives the reload that
 * follows the failure, after which each neighbor counts as a new contact and is due at once.
 */
public final class CommitBackoff {
  /** In place of a peer: every uplink that this device dials. */
  static final int UPLINKS = -1;

  private static final long MAX_DELAY_MICROS = 30 * Micros.MINUTE;

  private record Failures(long firstMicros, long retryMicros) {}

  private final Map<Integer, Failures> failuresByPeer = new HashMap<>();

  /** The delay is the time since the peer's first failure, so it doubles with each attempt. */
  public void recordFailure(int peerIndex, long nowMicros) {
    Failures previous = failuresByPeer.get(peerIndex);
    long firstMicros = previous == null ? nowMicros : previous.firstMicros();
    long delayMicros = Math.min(MAX_DELAY_MICROS, nowMicros - firstMicros);
    failuresByPeer.put(peerIndex, new Failures(firstMicros, nowMicros + delayMicros));
  }

  public boolean hasFailures() {
    return !failuresByPeer.isEmpty();
  }

  public void clearFailures() {
    failuresByPeer.clear();
  }

  long getRetryMicros(int peerIndex) {
    Failures failures = hasFailures() ? failuresByPeer.get(peerIndex) : null;
    return failures == null ? Long.MIN_VALUE : failures.retryMicros();
  }
}
