package org.vikela.plan.mobility;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Stop;
import org.vikela.scenario.generate.Sampler;

/**
 * One sample of everything that a plan does not control. It is the same for every network, so two
 * networks are compared on common random numbers.
 *
 * <p>In a slot, a worker is in at most one pair or at one site's centre. Returned arrays are shared
 * and must not be modified.
 */
public final class Movements {
  /** The delay of a round that does not take place. */
  public static final int CANCELLED = -1;

  private final Programme programme;
  private final long courierSeed;
  private final int[][] pairs;
  private final int[][] presences;
  private final BitSet[] busyWorkers;
  private final int[][][] hosts;

  Movements(
      Programme programme,
      long courierSeed,
      int[][] pairs,
      int[][] presences,
      BitSet[] busyWorkers,
      int[][][] hosts) {
    this.programme = programme;
    this.courierSeed = courierSeed;
    this.pairs = pairs;
    this.presences = presences;
    this.busyWorkers = busyWorkers;
    this.hosts = hosts;
  }

  public int getSlotCount() {
    return pairs.length;
  }

  /** Returns the workers who meet in {@code slot}, as consecutive pairs. */
  public int[] getPairs(int slot) {
    return pairs[slot];
  }

  /** Returns the workers who meet a courier at {@code site} in {@code slot}, unless busy. */
  public int[] getHosts(int site, int slot) {
    return hosts[slot / Slots.PER_DAY][site];
  }

  public boolean isBusy(int worker, int slot) {
    return busyWorkers[slot].get(worker);
  }

  /** Returns the slots by which a courier's round of {@code day} is late, or {@link #CANCELLED}. */
  public int getDelay(int courierId, int day) {
    Sampler sampler = new Sampler(courierSeed + (long) courierId * hosts.length + day, "delay");
    Assumptions assumptions = programme.assumptions();
    return sampler.nextBoolean(assumptions.getValue(Assumption.COURIER_CANCEL_CHANCE))
        ? CANCELLED
        : sampler.nextInt(
            0, assumptions.getInteger(Assumption.COURIER_DELAY_MINUTES) / Slots.MINUTES);
  }

  /** Returns a stream that depends on this sample, and takes no draw from any other. */
  Sampler createSampler(String streamName) {
    return new Sampler(courierSeed, streamName);
  }

  /** Returns for each slot who is at a centre, as consecutive pairs of site and device. */
  public int[][] listPresences(List<Courier> couriers) {
    int[][] merged = presences.clone();
    int device = programme.countWorkers();
    for (Courier courier : couriers) {
      for (Round round : courier.rounds()) {
        for (int day = 0; day < hosts.length; day++) {
          int delay = round.weekdays().containsDay(day) ? getDelay(courier.id(), day) : CANCELLED;
          for (Stop stop : round.stops()) {
            int slot = day * Slots.PER_DAY + stop.slot() + delay;
            if (delay != CANCELLED && slot < merged.length) {
              merged[slot] = appendStop(merged[slot], device, stop.site(), slot);
            }
          }
        }
      }
      device++;
    }
    return merged;
  }

  private int[] appendStop(int[] present, int device, int site, int slot) {
    IntList extended = new IntArrayList(present);
    extended.add(site);
    extended.add(device);
    for (int host : getHosts(site, slot)) {
      if (!isBusy(host, slot)) {
        extended.add(site);
        extended.add(host);
      }
    }
    return extended.toIntArray();
  }
}
