package org.vikela.core.platform;

/**
 * What the handset's own sensors show at the start of a step.
 *
 * @param monotonicMicros raw hardware clock; never decreases while the device runs, has an
 *     arbitrary origin after each boot, and is within 400 ppm of true time
 * @param wallMillis wall clock, which may jump or reset; never used for a promise
 * @param remainingJoules what the radio may still spend before the next charge
 * @param microsUntilCharge time until the radio budget is refilled
 */
public record Reading(
    long monotonicMicros, long wallMillis, double remainingJoules, long microsUntilCharge) {}
