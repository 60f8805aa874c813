package org.vikela.core.routing.reach;

import java.util.Arrays;
import java.util.Collection;
import org.vikela.core.kernel.Micros;

/**
 * What kinds of peers a device meets, as rates a day.
 *
 * @param strangersPerDay different peers of other villages
 * @param busyPerDay meetings with devices that have a target of their own
 */
record PeerStatistics(float strangersPerDay, float tripsPerDay, float busyPerDay) {
  /** Meeting two peers of other villages within this time is a trip; a host meets one visitor. */
  private static final long TRIP_MICROS = 2 * Micros.HOUR;

  /** Rare events are averaged over this many days more than were observed. */
  private static final float PRIOR_DAYS = 5;

  static PeerStatistics computeStatistics(Collection<PeerHabit> habits, long nowMicros) {
    long[] foreignMicros = new long[habits.size()];
    int foreignCount = 0;
    float busyWeight = 0;
    for (PeerHabit habit : habits) {
      if (habit.isForeign()) {
        foreignMicros[foreignCount++] = habit.getLastMeetingMicros();
      }
      busyWeight += habit.getAdvert().hasOwnTarget() ? habit.getWeight(nowMicros) : 0;
    }
    Arrays.sort(foreignMicros, 0, foreignCount);
    float tripWeight = 0;
    int runLength = 1;
    for (int index = 1; index < foreignCount; index++) {
      runLength = foreignMicros[index] - foreignMicros[index - 1] < TRIP_MICROS ? runLength + 1 : 1;
      tripWeight +=
          runLength == 2 ? PeerHabit.computeRetention(nowMicros - foreignMicros[index]) : 0;
    }
    float days = MeetingHistory.computeObservedDays(nowMicros);
    return new PeerStatistics(
        foreignCount / days, tripWeight / (days + PRIOR_DAYS), busyWeight / (days + PRIOR_DAYS));
  }
}
