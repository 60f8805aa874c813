package org.vikela.core.cache;

import java.util.function.IntSupplier;

/** The peers of a device's last sessions outside crowds. A restart forgets them. */
public final class SessionHistory {
  private static final int CAPACITY = 128;

  /** The sessions a day of a device whose rank counts at face value. */
  private static final double REFERENCE_SESSIONS_PER_DAY = 5;

  /** A peer that is met this often a day is certain to be met again before its request expires. */
  private static final double FREQUENT_SESSIONS_PER_DAY = 0.35;

  private final IntSupplier minuteClock;
  private final int[] peerIndexes = new int[CAPACITY];
  private final int[] minutes = new int[CAPACITY];
  private int count;
  private int nextIndex;

  SessionHistory(IntSupplier minuteClock) {
    this.minuteClock = minuteClock;
  }

  /** Consecutive sessions with one peer count once. */
  public void recordSession(int peerIndex) {
    if (count == 0 || peerIndexes[Math.floorMod(nextIndex - 1, CAPACITY)] != peerIndex) {
      peerIndexes[nextIndex] = peerIndex;
      minutes[nextIndex] = minuteClock.getAsInt();
      nextIndex = (nextIndex + 1) % CAPACITY;
      count = Math.min(CAPACITY, count + 1);
    }
  }

  /** Returns the session rate over the reference rate; 1 without any history. */
  double getRelativeRate() {
    return (count + REFERENCE_SESSIONS_PER_DAY) / (REFERENCE_SESSIONS_PER_DAY * (1 + getDays()));
  }

  /** Returns from 0 to 1 how surely a peer with {@code requesterTag} for the title is met again. */
  double estimateMeeting(long titleKey, int requesterTag) {
    int repeatCount = 0;
    for (int index = 0; index < count; index++) {
      if (Demand.computeTag(titleKey, peerIndexes[index]) == requesterTag) {
        repeatCount = Math.max(repeatCount, countRepeatsAfter(index));
      }
    }
    return Math.min(1, repeatCount / (1 + FREQUENT_SESSIONS_PER_DAY * getDays()));
  }

  private int countRepeatsAfter(int firstIndex) {
    int repeatCount = 0;
    for (int index = firstIndex + 1; index < count; index++) {
      repeatCount += peerIndexes[index] == peerIndexes[firstIndex] ? 1 : 0;
    }
    return repeatCount;
  }

  private double getDays() {
    return count == 0
        ? 0
        : (minuteClock.getAsInt() - minutes[nextIndex % count]) / (double) MinuteClock.DAY;
  }
}
