package org.vikela.core.cache;

import java.util.BitSet;

/**
 * For each title, the latest time at which a custodian is known to have existed: in this device's
 * village, which steers prefetching, and anywhere, which permits eviction. A recorded time is never
 * later than the true one.
 */
public final class CustodyEvidence {
  /** Evidence counts for 7 days, less a margin for the slow age clock. */
  private static final int VALID_HOURS = 167;

  /** A device asks its village for newer evidence once its own is this old. */
  private static final int FRESH_HOURS = 96;

  /** Older evidence is not worth relaying inside a village, as it would soon be stale again. */
  private static final int RELAYED_HOURS = 72;

  private final MinuteClock clock;
  private int[] villageMinutes = new int[0];
  private int[] anywhereMinutes = new int[0];

  CustodyEvidence(MinuteClock clock) {
    this.clock = clock;
  }

  public void recordInVillage(int slot, int ageHours) {
    villageMinutes[slot] = Math.max(villageMinutes[slot], clock.toMinute(ageHours));
    recordAnywhere(slot, ageHours);
  }

  public void recordAnywhere(int slot, int ageHours) {
    anywhereMinutes[slot] = Math.max(anywhereMinutes[slot], clock.toMinute(ageHours));
  }

  /** Records the result of {@link #listFreshInVillage} on another device of this village. */
  public void recordFreshInVillage(BitSet slots) {
    slots.stream().forEach(slot -> recordInVillage(slot, FRESH_HOURS));
  }

  public boolean isKnownInVillage(int slot) {
    return villageMinutes[slot] > clock.toMinute(VALID_HOURS);
  }

  public boolean isKnownAnywhere(int slot) {
    return anywhereMinutes[slot] > clock.toMinute(VALID_HOURS);
  }

  public int getVillageAgeHours(int slot) {
    return clock.toAgeHours(villageMinutes[slot]);
  }

  public int getAnywhereAgeHours(int slot) {
    return clock.toAgeHours(anywhereMinutes[slot]);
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
    return listNewerThan(anywhereMinutes, VALID_HOURS);
  }

  void growTo(int capacity) {
    villageMinutes = MinuteClock.growTimes(villageMinutes, capacity);
    anywhereMinutes = MinuteClock.growTimes(anywhereMinutes, capacity);
  }

  /**
   * Restores evidence from before a restart. The device may have been off for any length of time,
   * so it steers prefetching only: it is neither relayed nor a ground for eviction.
   */
  void restoreInVillage(int slot, int ageHours) {
    villageMinutes[slot] = clock.toMinute(Math.max(ageHours, FRESH_HOURS));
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
