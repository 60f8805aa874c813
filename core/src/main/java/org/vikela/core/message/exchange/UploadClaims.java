package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.cursor.RecencyMaps;

/**
 * Lets one metered peer at a time send a note. Carriers who travel together hold the same notes,
 * and find a signal in the same second. The others are refused, and offer again as {@link
 * SkippedCopies}. A claim is never renewed, so a peer that sends nothing delays a note once. Soft
 * state.
 */
final class UploadClaims {
  /** Ends before a refused peer's first retry. */
  private static final long URGENT_CLAIM_MICROS = 4 * Micros.SECOND;

  /** Ends before its second. */
  private static final long ROUTINE_CLAIM_MICROS = 20 * Micros.SECOND;

  private static final int MAX_CLAIM_COUNT = 1 << 15;

  private record Claim(int peerIndex, long startMicros) {}

  private final DeviceClock clock;
  private final Map<Long, Claim> claimsById = new LinkedHashMap<>();

  UploadClaims(DeviceClock clock) {
    this.clock = clock;
  }

  /** Returns whether {@code peerIndex} may send the note with {@code messageId} now. */
  boolean claimNote(long messageId, int peerIndex, boolean urgent) {
    long nowMicros = clock.getMonotonicMicros();
    Claim claim = claimsById.get(messageId);
    if (claim == null) {
      RecencyMaps.putNewest(
          claimsById, messageId, new Claim(peerIndex, nowMicros), MAX_CLAIM_COUNT);
      return true;
    }
    return claim.peerIndex() == peerIndex
        || nowMicros - claim.startMicros() >= (urgent ? URGENT_CLAIM_MICROS : ROUTINE_CLAIM_MICROS);
  }
}
