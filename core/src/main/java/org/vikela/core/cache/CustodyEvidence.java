package org.vikela.core.cache;

import java.util.BitSet;

/**
 * For each title, the latest time at which a custodian is known to have existed: in this device's
 * village, which steers prefetching, and anywhere, which permits eviction. The publisher is tracked
 * apart. A recorded time is never later than the true one.
 */
public final class CustodyEvidence {
  /** Evidence counts for 7 days, less a margin for the slow age clock. */
  private static final int VALID_HOURS = 167;

  /** A device asks its village for newer evidence once its own is this old. */
  private static final int FRESH_HOURS = 96;

  /** Older evidence is not worth relaying inside a village, as it would soon be stale again. */
  private static final int RELAYED_HOURS = 72;

  /** An evidence code from this value on is the age of the publisher's custody, plus this value. */
  private static final int FIRST_PUBLISHER_CODE = MinuteClock.MAX_AGE_HOURS + 1;

  /** Evidence of the publisher is trusted for less than a day, so it is rounded less. */
  private static final int MAX_PUBLISHER_STEP_HOURS = 8;

  public static final int MAX_CODE = FIRST_PUBLISHER_CODE + MinuteClock.MAX_AGE_HOURS;

  private final MinuteClock clock;
  private int[] villageMinutes = new int[0];
  private int[] anywhereMinutes = new int[0];
  private int[] publisherMinutes = new int[0];

  CustodyEvidence(MinuteClock clock) {
    this.clock = clock;
  }

  public void recordInVillage(int slot, int ageHours) {
    recordAge(villageMinutes, slot, ageHours);
    recordAge(anywhereMinutes, slot, ageHours);
  }

  /** Records a result of {@link #encodeAnywhere} on another device. */
  public void recordAnywhere(int slot, int code) {
    recordAge(
        code < FIRST_PUBLISHER_CODE ? anywhereMinutes : publisherMinutes,
        slot,
        code % FIRST_PUBLISHER_CODE);
  }

  /** Records that this device is the title's publisher, and holds it. */
  public void recordOwnPublication(int slot) {
    recordAge(publisherMinutes, slot, 0);
  }

  /** Records the result of {@link #listFreshInVillage} on another device of this village. */
  public void recordFreshInVillage(BitSet slots) {
    slots.stream().forEach(slot -> recordInVillage(slot, FRESH_HOURS));
  }

  public boolean isKnownInVillage(int slot) {
    return villageMinutes[slot] > clock.toMinute(VALID_HOURS);
  }

  /** Returns whether the publisher is known to have held the title in the last 7 days. */
  boolean isKnownAtPublisher(int slot) {
    return publisherMinutes[slot] > clock.toMinute(VALID_HOURS);
  }

  int getPublisherAgeHours(int slot) {
    return clock.toAgeHours(publisherMinutes[slot]);
  }

  /** Returns whether no custodian is known, or none but the publisher. */
  public boolean isAtRisk(int slot) {
    return anywhereMinutes[slot] <= clock.toMinute(VALID_HOURS);
  }

  /** Returns the age of the evidence in the village, rounded up to {@code stepHours}. */
  public int getVillageAgeHours(int slot, int stepHours) {
    return roundAgeHours(villageMinutes[slot], stepHours);
  }

  /** Returns the kind of the best evidence and its age, rounded up to {@code stepHours}. */
  public int encodeAnywhere(int slot, int stepHours) {
    return isAtRisk(slot)
        ? FIRST_PUBLISHER_CODE
            + roundAgeHours(publisherMinutes[slot], Math.min(stepHours, MAX_PUBLISHER_STEP_HOURS))
        : roundAgeHours(anywhereMinutes[slot], stepHours);
  }

  public BitSet listKnownInVillage() {
    return listNewerThan(villageMinutes, VALID_HOURS);
  }

  public BitSet listFreshInVillage() {
    return listNewerThan(villageMinutes, FRESH_HOURS);
  }

  public BitSet listRelayedInVillage() {
    return listNewerThan(villageMinutes, RELAYED_HOURS);
  }

  public BitSet listKnownAnywhere() {
    BitSet slots = listNewerThan(anywhereMinutes, VALID_HOURS);
    slots.or(listNewerThan(publisherMinutes, VALID_HOURS));
    return slots;
  }

  void growTo(int capacity) {
    villageMinutes = MinuteClock.growTimes(villageMinutes, capacity);
    anywhereMinutes = MinuteClock.growTimes(anywhereMinutes, capacity);
    publisherMinutes = MinuteClock.growTimes(publisherMinutes, capacity);
  }

  /**
   * Restores evidence from before a restart. The device may have been off for any length of time,
   * so it steers prefetching only: it is neither relayed nor a ground for eviction.
   */
  void restoreInVillage(int slot, int ageHours) {
    villageMinutes[slot] = clock.toMinute(Math.max(ageHours, FRESH_HOURS));
  }

  private void recordAge(int[] minutes, int slot, int ageHours) {
    minutes[slot] = Math.max(minutes[slot], clock.toMinute(ageHours));
  }

  private int roundAgeHours(int minute, int stepHours) {
    int ageHours = clock.toAgeHours(minute);
    return Math.min(MinuteClock.MAX_AGE_HOURS, ageHours + Math.floorMod(-ageHours, stepHours));
  }

  private BitSet listNewerThan(int[] minutes, int ageHours) {
    int oldestMinute = clock.toMinute(ageHours);
    BitSet slots = new BitSet(minutes.length);
    for (int slot = 0; slot < minutes.length; slot++) {
      if (minutes[slot] > oldestMinute) {
        slots.set(slot);
      }
    }
    return slots;
  }
}
