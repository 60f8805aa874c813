package org.vikela.core.cache;

import org.vikela.core.kernel.Micros;

/**
 * News of an open request. It does not name the requester.
 *
 * @param requesterTag a 6-bit hash of the requester and the title, for counting distinct requesters
 * @param deadlineDays whole days from the requester's statement to its deadline, rounded down
 * @param ageHours time since that statement; 0 if the sender is the requester
 */
public record Demand(int slot, int requesterTag, int deadlineDays, int ageHours) {
  /** Older news is not relayed. */
  static final int MAX_AGE_HOURS = 127;

  private static final int TAG_COUNT = Long.SIZE;
  private static final int DEADLINE_COUNT = 8;

  /** A request with a longer lifetime becomes urgent as early as one with this lifetime. */
  private static final long MAX_WAIT_MICROS = 7 * Micros.DAY;

  /** The deadline of a request that has waited that long stays this far ahead. */
  private static final long OVERDUE_MICROS = 2 * Micros.DAY;

  /** Returns the news of a request of the device with {@code memberIndex}. */
  public static Demand createOwn(
      int slot, long titleKey, int memberIndex, long elapsedMicros, long remainingMicros) {
    long deadlineMicros =
        Math.min(remainingMicros, Math.max(OVERDUE_MICROS, MAX_WAIT_MICROS - elapsedMicros));
    int deadlineDays = (int) Math.max(0, Math.min(DEADLINE_COUNT - 1, deadlineMicros / Micros.DAY));
    return new Demand(slot, computeTag(titleKey, memberIndex), deadlineDays, 0);
  }

  /** Reverses {@link #packFields}; any 16 bits are valid. */
  public static Demand unpackFields(int slot, int bits) {
    return new Demand(
        slot,
        bits % TAG_COUNT,
        bits / TAG_COUNT % DEADLINE_COUNT,
        bits / TAG_COUNT / DEADLINE_COUNT);
  }

  /** Returns all but the slot, in 16 bits. */
  public int packFields() {
    return (ageHours * DEADLINE_COUNT + deadlineDays) * TAG_COUNT + requesterTag;
  }

  static int computeTag(long titleKey, int memberIndex) {
    return (int) (Placement.getRank(titleKey, memberIndex) * TAG_COUNT);
  }
}
