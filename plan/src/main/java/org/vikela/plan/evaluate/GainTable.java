package org.vikela.plan.evaluate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.vikela.plan.mobility.Movements;
import org.vikela.plan.mobility.Referral;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Weekdays;

/**
 * Gives the exact number of late referrals that one more carrier would deliver in time.
 *
 * <p>A carrier keeps every copy, so only its first pickup and last drop of a referral matter, and
 * the paths before and after those do not use it. For each site and slot, the table has the
 * referrals that can be picked up and those that would arrive if dropped. A visit then costs two
 * bitwise operations for each 64 referrals, whatever the number of devices.
 */
public final class GainTable {
  /** A day's referrals are due by the end of the next day. */
  private static final int WINDOW_SLOTS = 2 * Slots.PER_DAY;

  /** Up to 64 late referrals of one day. */
  record Batch(Topology topology, List<Referral> referrals) {}

  /** The carrier's range of slots in a day, and its id if it is a courier. */
  record Visitor(int courierId, int firstSlot, int lastSlot) {
    static final Visitor EQUIPMENT = new Visitor(-1, 0, Slots.PER_DAY - 1);

    boolean isCourier() {
      return courierId >= 0;
    }
  }

  private final int siteCount;
  private final Visitor visitor;
  private final int[] wordCounts;

  /** Indexed by the referrals' weekday, by site and slot of the window, and by batch. */
  private final long[][][] pickups = new long[Weekdays.COUNT][][];

  private final long[][][] drops = new long[Weekdays.COUNT][][];

  GainTable(int siteCount, Visitor visitor, List<List<Batch>> batchesByWeekday) {
    this.siteCount = siteCount;
    this.visitor = visitor;
    wordCounts = batchesByWeekday.stream().mapToInt(List::size).toArray();
    IntStream.range(0, 2 * Weekdays.COUNT)
        .parallel()
        .forEach(
            task -> {
              int weekday = task / 2;
              boolean forward = task % 2 == 0;
              (forward ? pickups : drops)[weekday] =
                  buildRows(weekday, batchesByWeekday.get(weekday), forward);
            });
  }

  /** Returns the gain of {@code equipment}, from a table that was built for equipment. */
  public int computeGain(Equipment equipment) {
    Accumulator accumulator = new Accumulator();
    int gain = 0;
    for (int weekday = 0; weekday < Weekdays.COUNT; weekday++) {
      accumulator.startWeekday(weekday);
      for (int slot = 0; slot < WINDOW_SLOTS; slot++) {
        accumulator.visitSite(equipment.site(), slot);
        if (equipment.isLink()) {
          accumulator.visitSite(equipment.otherSite(), slot);
          accumulator.visitSite(equipment.site(), slot);
        }
      }
      gain += accumulator.countDelivered();
    }
    return gain;
  }

  public Accumulator createAccumulator() {
    return new Accumulator();
  }

  private long[][] buildRows(int weekday, List<Batch> batches, boolean forward) {
    long[][] rows = new long[siteCount * WINDOW_SLOTS][];
    Flood[] floods =
        batches.stream()
            .map(batch -> new Flood(batch.topology, batch.referrals))
            .toArray(Flood[]::new);
    int firstSlot = weekday * Slots.PER_DAY;
    int direction = forward ? 1 : -1;
    int firstOffset = forward ? 0 : WINDOW_SLOTS - 1;
    int[] nextOffsets = new int[floods.length];
    Arrays.fill(nextOffsets, firstOffset);
    int[][] delays = {listDelays(batches, weekday), listDelays(batches, weekday + 1)};
    long[][] current = new long[siteCount][floods.length];
    long[][] previous = new long[siteCount][floods.length];
    for (int offset = firstOffset; offset >= 0 && offset < WINDOW_SLOTS; offset += direction) {
      if (offset % Slots.PER_DAY < visitor.firstSlot || offset % Slots.PER_DAY > visitor.lastSlot) {
        continue;
      }
      for (int word = 0; word < floods.length; word++) {
        Flood flood = floods[word];
        int delay = delays[offset / Slots.PER_DAY][word];
        int actualOffset = offset + delay;
        boolean visits = delay != Movements.CANCELLED && actualOffset < WINDOW_SLOTS;
        for (;
            visits && direction * (actualOffset - nextOffsets[word]) >= 0;
            nextOffsets[word] += direction) {
          if (forward) {
            flood.stepForward(firstSlot + nextOffsets[word]);
          } else {
            flood.stepBackward(firstSlot + nextOffsets[word]);
          }
        }
        for (int site = 0; site < siteCount; site++) {
          current[site][word] =
              visits && flood.hasStarted() ? readBits(flood, site, firstSlot + actualOffset) : 0;
        }
      }
      for (int site = 0; site < siteCount; site++) {
        // Equal consecutive rows, as at night, share one array.
        if (!Arrays.equals(previous[site], current[site])) {
          previous[site] = current[site].clone();
        }
        rows[site * WINDOW_SLOTS + offset] = previous[site];
      }
    }
    return rows;
  }

  private long readBits(Flood flood, int site, int slot) {
    return visitor.isCourier() ? flood.getStopBits(site, slot) : flood.getEquipmentBits(site);
  }

  private int[] listDelays(List<Batch> batches, int day) {
    return batches.stream()
        .mapToInt(
            batch ->
                visitor.isCourier()
                    ? batch.topology.movements().getDelay(visitor.courierId, day)
                    : 0)
        .toArray();
  }

  /** Follows one weekday's referrals through a carrier's visits. Not thread-safe. */
  public final class Accumulator {
    private final long[] carried = new long[Arrays.stream(wordCounts).max().orElseThrow()];
    private final long[] delivered = new long[carried.length];
    private int weekday;

    private Accumulator() {}

    public void startWeekday(int newWeekday) {
      weekday = newWeekday;
      Arrays.fill(carried, 0);
      Arrays.fill(delivered, 0);
    }

    /** Adds a visit. {@code slot} counts from the weekday's start, and must not decrease. */
    public void visitSite(int site, int slot) {
      long[] pickup = pickups[weekday][site * WINDOW_SLOTS + slot];
      long[] drop = drops[weekday][site * WINDOW_SLOTS + slot];
      for (int word = 0; word < pickup.length; word++) {
        long bits = carried[word] | pickup[word];
        carried[word] = bits;
        delivered[word] |= bits & drop[word];
      }
    }

    public int countDelivered() {
      int count = 0;
      for (long bits : delivered) {
        count += Long.bitCount(bits);
      }
      return count;
    }
  }
}
