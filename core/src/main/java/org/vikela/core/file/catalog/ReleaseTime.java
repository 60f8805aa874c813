package org.vikela.core.file.catalog;

import org.vikela.core.identity.WithdrawalTimes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * When catalog entries left their signer, as of the current step.
 *
 * @param wallMillis the date of their first receiver, or of the export of the signer's title file
 * @param ageMicros an estimate of the time since then, summed over their holders' age clocks
 * @param exact whether no holder's clock has stopped, and no title file has carried them
 */
record ReleaseTime(long wallMillis, long ageMicros, boolean exact) {
  /**
   * Precedes every cutoff. This handset's own entries have it, and those that release 0.4.0 stored
   * or relayed.
   */
  static final ReleaseTime UNKNOWN = new ReleaseTime(Long.MIN_VALUE, 0, false);

  private static final int WALL_TAG = 1;

  /** Twice {@code ageMicros}, plus 1 if it is exact. */
  private static final int AGE_TAG = 2;

  /** Covers the time that frames spend in transit. */
  private static final long MARGIN_MICROS = Micros.SECOND;

  /** An age clock loses at most this fraction of the true time. */
  static final long DRIFT_DIVISOR = 1_000;

  static ReleaseTime read(FieldReader fields) {
    long ageCode = fields.getLong(AGE_TAG, 0);
    return new ReleaseTime(
        fields.getLong(WALL_TAG, UNKNOWN.wallMillis), ageCode >> 1, (ageCode & 1) != 0);
  }

  FieldWriter write(FieldWriter fields) {
    return fields
        .writeLong(WALL_TAG, wallMillis)
        .writeLong(AGE_TAG, 2 * ageMicros + (exact ? 1 : 0));
  }

  ReleaseTime addAge(Age elapsed) {
    return new ReleaseTime(
        wallMillis, ageMicros + elapsed.estimateMicros(), exact && elapsed.getExcessCode() == 0);
  }

  ReleaseTime limitDate(long maxWallMillis) {
    return new ReleaseTime(Math.min(wallMillis, maxWallMillis), ageMicros, exact);
  }

  /** As {@link #isAfter}, but a provisional cutoff counts too. */
  boolean mayBeAfter(WithdrawalTimes.Cutoff cutoff) {
    WithdrawalTimes.Cutoff provisional = cutoff.provisional();
    return isAfter(cutoff) || (provisional != null && isAfter(provisional));
  }

  /** Returns true if the age clocks prove it, or else if the dates and the estimated ages agree. */
  boolean isAfter(WithdrawalTimes.Cutoff cutoff) {
    return (exact
            && ageMicros + ageMicros / DRIFT_DIVISOR + MARGIN_MICROS < cutoff.age().minimumMicros())
        || (wallMillis > cutoff.wallMillis()
            && ageMicros < cutoff.age().estimateMicros() + MARGIN_MICROS);
  }
}
