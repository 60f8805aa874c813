package org.vikela.core.session;

import org.vikela.core.kernel.Micros;

/** The outcome of the latest connection with one address, and when another is due. */
final class PeerState {
  /** A neighbor that stays in range is contacted again this long after a complete session. */
  private static final long RESYNC_MICROS = 10 * Micros.MINUTE;

  /** A beacon after this much silence starts a new contact, which gets its own session. */
  private static final long ABSENCE_MICROS = 90 * Micros.SECOND;

  private static final long FIRST_RETRY_MICROS = Micros.SECOND;

  private final int address;
  private int memberIndex;
  private long sessionEndMicros;
  private long attemptEndMicros;
  private long heardMicros;

  /** The delay after a failed attempt, which doubles with each failure; 0 after a success. */
  private long retryMicros;

  private boolean invited;

  PeerState(int address) {
    this.address = address;
  }

  int getAddress() {
    return address;
  }

  /** Returns the peer of the latest complete session. */
  int getMemberIndex() {
    return memberIndex;
  }

  void recordSession(int peerIndex, long nowMicros) {
    memberIndex = peerIndex;
    sessionEndMicros = nowMicros;
    attemptEndMicros = nowMicros;
    heardMicros = nowMicros;
    retryMicros = 0;
    invited = false;
  }

  void recordFailure(long nowMicros) {
    attemptEndMicros = nowMicros;
    retryMicros = Math.min(RESYNC_MICROS, Math.max(FIRST_RETRY_MICROS, 2 * retryMicros));
  }

  /** Records a beacon, and returns whether a session is due. It stays due until an attempt ends. */
  boolean recordBeacon(long nowMicros) {
    boolean due =
        hasFailed()
            ? nowMicros - attemptEndMicros >= retryMicros
            : invited || !hasRecentSession(nowMicros) || nowMicros - heardMicros >= ABSENCE_MICROS;
    if (!due) {
      heardMicros = nowMicros;
    }
    return due;
  }

  /** Makes a session due at both ends, until one completes. */
  void markInvited() {
    invited = true;
  }

  boolean isInvited() {
    return invited;
  }

  boolean hasFailed() {
    return retryMicros > 0;
  }

  boolean hasRecentSession(long nowMicros) {
    return nowMicros - sessionEndMicros < RESYNC_MICROS;
  }

  /** Returns whether the state no longer affects any decision. */
  boolean isExpired(long nowMicros) {
    return nowMicros - attemptEndMicros > 2 * RESYNC_MICROS;
  }
}
