package org.vikela.core.platform;

/**
 * What the handset's own sensors show at the start of a step.
 *
 * @param monotonicMicros raw hardware clock, which should count suspend; never decreases under one
 *     {@code bootId}, has an arbitrary origin, and is within 400 ppm of true time
 * @param wallMillis wall clock, which may jump or reset; never used for a promise
 * @param remainingJoules what the radio may still spend before the next charge
 * @param microsUntilCharge time until the radio budget is refilled
 * @param bootId equal in two processes only if their monotonic clocks have the same origin, to
 *     within a second; otherwise different or {@link #UNKNOWN_BOOT_ID}
 * @param continuous whether the monotonic clock counts all time, as on a phone; a virtual machine's
 *     stops while it is paused
 */
public record Reading(
    long monotonicMicros,
    long wallMillis,
    double remainingJoules,
    long microsUntilCharge,
    long bootId,
    boolean continuous) {
  public static final long UNKNOWN_BOOT_ID = 0;

  /** Creates a reading of a monotonic clock that may stop unnoticed. */
  public Reading(
      long monotonicMicros,
      long wallMillis,
      double remainingJoules,
      long microsUntilCharge,
      long bootId) {
    this(monotonicMicros, wallMillis, remainingJoules, microsUntilCharge, bootId, false);
  }

  /** Creates a reading of a monotonic clock that ends with the process. */
  public Reading(
      long monotonicMicros, long wallMillis, double remainingJoules, long microsUntilCharge) {
    this(monotonicMicros, wallMillis, remainingJoules, microsUntilCharge, UNKNOWN_BOOT_ID);
  }
}
