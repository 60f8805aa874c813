package org.vikela.core.message.buffer;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares the space for relayed copies among senders with a dynamic threshold: a note is admitted
 * while the usage of its sender plus that of its stream is below a multiple of the free space. One
 * busy stream gets most of an idle buffer, yet space always remains for every other stream, and no
 * undelivered copy is evicted. A delivered copy, which waits only for a second member of its
 * facility, is charged to nobody and uses the space that is left.
 */
final class RelayQuota {
  private static final long NOTE_CAPACITY_BYTES = 512L << 20;
  private static final long FRAGMENT_CAPACITY_BYTES = 128L << 20;

  /** The least that a copy is charged, which bounds the number of copies and so the heap. */
  private static final long MIN_CHARGE_BYTES = NOTE_CAPACITY_BYTES / CopyBuffer.MAX_COPIES;

  /** A single stream stops at 2/3 of the space with routine notes, and at 3/4 with urgent ones. */
  private static final int ROUTINE_FREE_SPACE_FACTOR = 4;

  private static final int URGENT_FREE_SPACE_FACTOR = 6;
  private static final int ANY_DESTINATION = -1;

  /** Delivered copies are refused well before they are evicted, so that none replaces another. */
  private static final double DELIVERED_ADMISSION_SHARE = 0.75;

  private final Map<Long, Long> chargedBytesByKey = new HashMap<>();
  private final long capacityBytes;
  private long chargedBytes;

  /** In the order in which they became known as delivered. */
  private final Set<Copy> deliveredCopies = new LinkedHashSet<>();

  private long deliveredBytes;

  RelayQuota(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  static RelayQuota createForNotes() {
    return new RelayQuota(NOTE_CAPACITY_BYTES);
  }

  static RelayQuota createForFragments() {
    return new RelayQuota(FRAGMENT_CAPACITY_BYTES);
  }

  void addCopy(Copy copy, boolean delivered) {
    if (delivered) {
      deliveredCopies.add(copy);
      deliveredBytes += computeCharge(copy);
    } else {
      updateUsage(copy, computeCharge(copy));
    }
  }

  void removeCopy(Copy copy) {
    if (deliveredCopies.remove(copy)) {
      deliveredBytes -= computeCharge(copy);
    } else {
      updateUsage(copy, -computeCharge(copy));
    }
  }

  boolean isDelivered(Copy copy) {
    return deliveredCopies.contains(copy);
  }

  @Nullable Copy findOldestDelivered() {
    return deliveredCopies.isEmpty() ? null : deliveredCopies.iterator().next();
  }

  boolean isOverCapacity() {
    return chargedBytes + deliveredBytes > capacityBytes;
  }

  boolean canAdmitDelivered() {
    return chargedBytes + deliveredBytes < DELIVERED_ADMISSION_SHARE * capacityBytes;
  }

  private static long computeCharge(Copy copy) {
    return Math.max(MIN_CHARGE_BYTES, copy.getSizeBytes());
  }

  private void updateUsage(Copy copy, long delta) {
    chargedBytes += delta;
    addUsage(createKey(copy.getSender(), ANY_DESTINATION), delta);
    addUsage(createKey(copy.getSender(), copy.getDestination()), delta);
  }

  /**
   * Returns the space for more copies, given that the flash has {@code availableBytes} for them.
   */
  long getFreeBytes(long availableBytes) {
    return Math.min(capacityBytes - chargedBytes, availableBytes);
  }

  boolean canAdmit(Copy copy, boolean urgent, long availableBytes) {
    long usedBytes =
        chargedBytesByKey.getOrDefault(createKey(copy.getSender(), ANY_DESTINATION), 0L)
            + chargedBytesByKey.getOrDefault(
                createKey(copy.getSender(), copy.getDestination()), 0L);
    int factor = urgent ? URGENT_FREE_SPACE_FACTOR : ROUTINE_FREE_SPACE_FACTOR;
    return usedBytes < factor * getFreeBytes(availableBytes);
  }

  private void addUsage(long key, long delta) {
    if (chargedBytesByKey.merge(key, delta, Long::sum) == 0) {
      chargedBytesByKey.remove(key);
    }
  }

  private static long createKey(int sender, int destination) {
    return ((long) destination << Integer.SIZE) | sender;
  }
}
