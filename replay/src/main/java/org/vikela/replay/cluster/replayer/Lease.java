package org.vikela.replay.cluster.replayer;

import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.state.DeviceState;
import org.vikela.scenario.Micros;

/**
 * Bounds on a device's time and energy, which the {@link CheckpointLog} holds in place of each
 * step. A restart assumes that the device reached both, so it omits no step and no energy. See
 * journal/checkpoint-leases.md.
 *
 * @param startMicros the time of the request that began the lease
 * @param floorJoules the lowest covered reading of the battery gauge
 * @param periodEndMicros the end of the charge period of the logged ledger
 * @param position the entry's position for {@link CheckpointLog#isSynced}
 */
record Lease(
    long startMicros, long endMicros, double floorJoules, long periodEndMicros, long position) {
  /** The most of a contact that a lease covers. */
  static final long CONTACT_LENGTH_MICROS = 60 * Micros.PER_SECOND;

  /** The length of a lease that reaches no contact. */
  static final long MAX_LENGTH_MICROS = Micros.PER_HOUR;

  /** The share of a period's budget that a lease covers. */
  static final double BUDGET_SHARE = 0.005;

  static final Lease NONE = new Lease(-1, -1, 0, 0, 0);

  /**
   * Returns the length of a lease that begins {@code idleMicros} before the device's next contact.
   */
  static long computeLengthMicros(long idleMicros) {
    return Math.min(MAX_LENGTH_MICROS, Math.max(CONTACT_LENGTH_MICROS, idleMicros));
  }

  Lease withPosition(long entryPosition) {
    return new Lease(startMicros, endMicros, floorJoules, periodEndMicros, entryPosition);
  }

  /** Returns whether {@code request} leaves at least the given margins of time and energy. */
  boolean coversRequest(
      HandsetRequest request, DeviceState state, long marginMicros, double marginJoules) {
    return request.timeMicros() + marginMicros <= endMicros
        && request.reading().remainingJoules() - marginJoules >= floorJoules
        && state.timeMicros() < periodEndMicros;
  }
}
