package org.vikela.core.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;

/**
 * A few other custodians of each title, by roster index, and when each was last known to be one. A
 * recorded time is never later than the true one. A restart forgets all of it, since the device may
 * have been off for any length of time.
 */
public final class CustodyEvidence {
  /** One more than an eviction needs, so that the expiry of one entry blocks nothing. */
  private static final int MAX_CUSTODIANS = 3;

  /** A device that was a custodian at most {@code ageHours} ago. */
  public record Custodian(int memberIndex, int ageHours) {
    /** Returns false once it is time to ask peers for newer evidence. */
    public boolean isFresh() {
      return ageHours <= MinuteClock.FRESH_HOURS;
    }
  }

  private final MinuteClock clock;
  private final IntPredicate isRevoked;
  private final Map<Integer, Long> incarnationsByMember = new HashMap<>();

  /** When each member last contradicted the evidence. Relayed evidence from before is void. */
  private final Map<Integer, Integer> contradictionMinutes = new HashMap<>();

  private long[] newestMicros = new long[0];
  private int[] memberIndexes = new int[0];
  private int[] minutes = new int[0];

  CustodyEvidence(MinuteClock clock, IntPredicate isRevoked) {
    this.isRevoked = isRevoked;
    this.clock = clock;
  }

  /** Records {@code custodian}. A full table keeps fresh entries, and of those the lowest ranks. */
  public void recordCustodian(int slot, Custodian custodian, IntToDoubleFunction rankByMember) {
    int minute = clock.toMinute(custodian.ageHours());
    if (isRevoked.test(custodian.memberIndex())
        || minute < contradictionMinutes.getOrDefault(custodian.memberIndex(), MinuteClock.NEVER)) {
      return;
    }
    newestMicros[slot] =
        Math.max(newestMicros[slot], clock.getAgeMicros() - custodian.ageHours() * Micros.HOUR);
    int first = slot * MAX_CUSTODIANS;
    for (int entry = first; entry < first + MAX_CUSTODIANS; entry++) {
      if (memberIndexes[entry] == custodian.memberIndex() && minutes[entry] != MinuteClock.NEVER) {
        minutes[entry] = Math.max(minutes[entry], minute);
        return;
      }
    }
    int worstEntry = -1;
    double worstCost = computeCost(rankByMember.applyAsDouble(custodian.memberIndex()), minute);
    for (int entry = first; entry < first + MAX_CUSTODIANS; entry++) {
      double cost = computeCost(rankByMember.applyAsDouble(memberIndexes[entry]), minutes[entry]);
      if (cost > worstCost) {
        worstEntry = entry;
        worstCost = cost;
      }
    }
    if (worstEntry >= 0) {
      memberIndexes[worstEntry] = custodian.memberIndex();
      minutes[worstEntry] = minute;
    }
  }

  /** Returns the distinct custodians whose evidence is still valid. */
  public List<Custodian> listCustodians(int slot) {
    List<Custodian> custodians = new ArrayList<>(MAX_CUSTODIANS + 1);
    for (int entry = slot * MAX_CUSTODIANS; entry < (slot + 1) * MAX_CUSTODIANS; entry++) {
      int ageHours = clock.toAgeHours(minutes[entry]);
      if (ageHours <= MinuteClock.VALID_HOURS) {
        custodians.add(new Custodian(memberIndexes[entry], ageHours));
      }
    }
    return custodians;
  }

  /** Returns when, on the age clock, another custodian last had the title. */
  public long getNewestMicros(int slot) {
    return newestMicros[slot];
  }

  /**
   * Records the {@code incarnation} that a peer states. One that this device has not seen, other
   * than a handset's first, follows a wipe or restore, which may have ended any of its copies.
   */
  public void recordIncarnation(Member peer, long incarnation) {
    if (incarnation != peer.getFirstIncarnation()
        && !Long.valueOf(incarnation).equals(incarnationsByMember.put(peer.index(), incarnation))) {
      removeCustodian(peer.index());
    }
  }

  /** Deletes the evidence of a peer for each slot that {@code isAbsent} at that peer. */
  public void removeAbsentCopies(int memberIndex, IntPredicate isAbsent) {
    for (int entry = 0; entry < minutes.length; entry++) {
      if (memberIndexes[entry] == memberIndex
          && minutes[entry] != MinuteClock.NEVER
          && isAbsent.test(entry / MAX_CUSTODIANS)) {
        minutes[entry] = MinuteClock.NEVER;
        contradictionMinutes.put(memberIndex, clock.getMinute());
      }
    }
  }

  /** Deletes the evidence of a handset that may have been wiped, revoked or replaced. */
  void removeCustodian(int memberIndex) {
    removeAbsentCopies(memberIndex, slot -> true);
    contradictionMinutes.put(memberIndex, clock.getMinute());
  }

  void clearCustodians(int slot) {
    Arrays.fill(minutes, slot * MAX_CUSTODIANS, (slot + 1) * MAX_CUSTODIANS, MinuteClock.NEVER);
  }

  void growTo(int capacity) {
    int previousCapacity = newestMicros.length;
    newestMicros = Arrays.copyOf(newestMicros, capacity);
    Arrays.fill(newestMicros, previousCapacity, capacity, Long.MIN_VALUE);
    memberIndexes = Arrays.copyOf(memberIndexes, capacity * MAX_CUSTODIANS);
    minutes = MinuteClock.growTimes(minutes, capacity * MAX_CUSTODIANS);
  }

  /** Orders fresh entries before stale and expired ones, and then by {@code rank}, in [0, 1). */
  private double computeCost(double rank, int minute) {
    int ageHours = clock.toAgeHours(minute);
    return rank
        + (ageHours > MinuteClock.FRESH_HOURS ? 1 : 0)
        + (ageHours > MinuteClock.VALID_HOURS ? 1 : 0);
  }
}
