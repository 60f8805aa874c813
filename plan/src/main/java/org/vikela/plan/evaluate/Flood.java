package org.vikela.plan.evaluate;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.vikela.plan.mobility.Referral;
import org.vikela.plan.programme.Slots;

/**
 * Floods up to 64 referrals, one bit each, through consecutive slots in one direction.
 *
 * <p>Forward, a set bit means that the device holds the referral. Backward, it means that a copy on
 * the device would still arrive in time. Contacts are symmetric, so both use the same exchange.
 */
final class Flood {
  private final Topology topology;
  private final List<Referral> referrals;
  private final int[] hubs;
  private final long[] deviceBits;
  private final long[] hubBits;

  /** The indexes of the referrals whose senders go to their centre, in order of that slot. */
  private final int[] visitors;

  /** The range of {@link #visitors} that were at their centres in the last forward slot. */
  private int firstVisitor;

  private int endVisitor;
  private int[] present = {};
  private int startedCount;

  /** Creates a flood of {@code referrals}, which are sorted by slot. */
  Flood(Topology topology, List<Referral> referrals) {
    this.topology = topology;
    this.referrals = referrals;
    hubs = topology.hubs();
    deviceBits = new long[topology.deviceCount()];
    hubBits = new long[hubs.length];
    visitors =
        IntStream.range(0, referrals.size())
            .filter(index -> referrals.get(index).hasVisit(topology.visitShare()))
            .boxed()
            .sorted(Comparator.comparingInt(index -> referrals.get(index).visitSlot()))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /** Splits {@code referrals} into the batches of one flood each. */
  static List<List<Referral>> splitBatches(List<Referral> referrals) {
    return IntStream.iterate(0, index -> index < referrals.size(), index -> index + Long.SIZE)
        .mapToObj(index -> referrals.subList(index, Math.min(referrals.size(), index + Long.SIZE)))
        .toList();
  }

  /** Returns each referral's wait in slots, which is {@code horizonSlots} if it is any longer. */
  int[] computeWaits(int horizonSlots) {
    int[] waits = new int[referrals.size()];
    Arrays.fill(waits, horizonSlots);
    long[] pendingBySite = new long[hubs.length];
    for (int index = 0; index < waits.length; index++) {
      pendingBySite[referrals.get(index).destination()] |= 1L << index;
    }
    int[] destinations =
        IntStream.range(0, hubs.length).filter(site -> pendingBySite[site] != 0).toArray();
    int endSlot = referrals.get(waits.length - 1).slot() + horizonSlots;
    for (int slot = referrals.get(0).slot(); slot < endSlot; slot++) {
      stepForward(slot);
      for (int site : destinations) {
        long arrived = pendingBySite[site] & getCentreBits(site);
        pendingBySite[site] &= ~arrived;
        for (; arrived != 0; arrived &= arrived - 1) {
          int index = Long.numberOfTrailingZeros(arrived);
          waits[index] = Math.min(horizonSlots, slot - referrals.get(index).slot());
        }
      }
    }
    return waits;
  }

  void stepForward(int slot) {
    for (;
        startedCount < referrals.size() && referrals.get(startedCount).slot() <= slot;
        startedCount++) {
      deviceBits[referrals.get(startedCount).sender()] |= 1L << startedCount;
    }
    // A visit moves only its own referral, since the sample has more referrals than a real day.
    for (firstVisitor = endVisitor;
        endVisitor < visitors.length && referrals.get(visitors[endVisitor]).visitSlot() <= slot;
        endVisitor++) {
      int village = referrals.get(visitors[endVisitor]).village();
      hubBits[hubs[village]] |= topology.retentionMasks()[village] & (1L << visitors[endVisitor]);
    }
    exchangeBits(slot);
  }

  void stepBackward(int slot) {
    for (int index = referrals.size() - 1 - startedCount;
        index >= 0 && slot < referrals.get(index).slot() + Slots.PER_DAY;
        index--) {
      hubBits[hubs[referrals.get(index).destination()]] |= 1L << index;
      startedCount++;
    }
    exchangeBits(slot);
  }

  boolean hasStarted() {
    return startedCount > 0;
  }

  /** Returns the bits of the devices at the centre of {@code site} in the last slot. */
  private long getCentreBits(int site) {
    return hubBits[hubs[site]];
  }

  /** Returns the bits that a new fixed device at {@code site} would have met in the last slot. */
  long getEquipmentBits(int site) {
    long bits = getCentreBits(site);
    for (int index = firstVisitor; index < endVisitor; index++) {
      if (referrals.get(visitors[index]).village() == site) {
        bits |= 1L << visitors[index];
      }
    }
    return bits;
  }

  /** Returns the bits of all whom a courier would have met in {@code slot}, the last one. */
  long getStopBits(int site, int slot) {
    long bits = getCentreBits(site);
    for (int host : topology.movements().getHosts(site, slot)) {
      if (deviceBits[host] != 0 && !topology.movements().isBusy(host, slot)) {
        bits |= deviceBits[host];
      }
    }
    return bits;
  }

  private void exchangeBits(int slot) {
    if (!hasStarted()) {
      return;
    }
    long[] retentionMasks = topology.retentionMasks();
    for (int index = 0; index < present.length; index += 2) {
      hubBits[hubs[present[index]]] &= retentionMasks[present[index]];
    }
    int[] pairs = topology.movements().getPairs(slot);
    for (int index = 0; index < pairs.length; index += 2) {
      deviceBits[pairs[index]] |= deviceBits[pairs[index + 1]];
      deviceBits[pairs[index + 1]] = deviceBits[pairs[index]];
    }
    present = topology.presences()[slot];
    for (int index = 0; index < present.length; index += 2) {
      hubBits[hubs[present[index]]] |= deviceBits[present[index + 1]];
    }
    for (int index = 0; index < present.length; index += 2) {
      deviceBits[present[index + 1]] = hubBits[hubs[present[index]]];
    }
  }
}
