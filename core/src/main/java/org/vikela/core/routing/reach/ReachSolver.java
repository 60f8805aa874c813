package org.vikela.core.routing.reach;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Computes reach from the meeting history by backward induction over the hours of a day: in each
 * hour the device meets each peer with its learned probability, and hands the copy over if that
 * peer's reach is then higher. Costs about {@code 48 * peers * targets} multiplications.
 */
final class ReachSolver {

  private static final float MIN_MEETING_PROBABILITY = 0.001f;
  private static final float MAX_MEETING_PROBABILITY = 0.95f;

  /** The days solved; the last one starts from nearly the right boundary values. */
  private static final int SOLVED_DAY_COUNT = 3;

  private final int[] keys;
  private final List<Carrier> carriers = new ArrayList<>();
  private final ContactRate contactRate;

  ReachSolver(Collection<PeerHabit> habits, long nowMicros, boolean timeOfDay) {
    int[] union = {};
    for (PeerHabit habit : habits) {
      union = mergeKeys(union, habit.getAdvert().keys());
    }
    keys = union;
    MeetingModel model = new MeetingModel(habits, nowMicros);
    contactRate =
        new ContactRate(
            model.getContactsPerDay(),
            model.getForeignContactsPerDay(),
            model.isMostlyForeign(),
            PeerStatistics.computeStatistics(habits, nowMicros),
            new HourlyRate(),
            new HourlyRate(),
            new HourlyRate(),
            new HourlyRate());
    for (PeerHabit habit : habits) {
      float[] meetings = model.predictMeetings(habit, nowMicros);
      if (!timeOfDay) {
        flattenHours(meetings);
      }
      contactRate.addPeer(
          habit, meetings, model.estimateHabitShare(habit, habit.getWeight(nowMicros)));
      carriers.add(new Carrier(habit, meetings, keys));
    }
  }

  ReachTable solve(double discountHours) {
    float hourlyDiscount = (float) StrictMath.exp(-1 / discountHours);
    float[][] reachByHour = new float[Reach.HOURS_PER_DAY][keys.length];
    float[] reach = new float[keys.length];
    for (int step = SOLVED_DAY_COUNT * Reach.HOURS_PER_DAY - 1; step >= 0; step--) {
      int hour = step % Reach.HOURS_PER_DAY;
      for (Carrier carrier : carriers) {
        carrier.applyMeeting(reach, hour);
      }
      for (int index = 0; index < reach.length; index++) {
        reach[index] *= hourlyDiscount;
      }
      System.arraycopy(reach, 0, reachByHour[hour], 0, reach.length);
    }
    return new ReachTable(keys, reachByHour, contactRate);
  }

  private static void flattenHours(float[] meetings) {
    float sum = 0;
    for (float value : meetings) {
      sum += value;
    }
    Arrays.fill(meetings, sum / meetings.length);
  }

  private static int[] mergeKeys(int[] first, int[] second) {
    if (Arrays.equals(first, second)) {
      return first;
    }
    int[] merged = new int[first.length + second.length];
    int count = 0;
    int left = 0;
    int right = 0;
    while (left < first.length || right < second.length) {
      int leftKey = left < first.length ? first[left] : Integer.MAX_VALUE;
      int rightKey = right < second.length ? second[right] : Integer.MAX_VALUE;
      merged[count++] = Math.min(leftKey, rightKey);
      left += leftKey <= rightKey ? 1 : 0;
      right += rightKey <= leftKey ? 1 : 0;
    }
    return Arrays.copyOf(merged, count);
  }

  /** A peer's advertised reach, aligned with the solver's keys. */
  private static final class Carrier {
    private final int advertHour;
    private final float[] meetingsByHour;
    private final float[] peerReach;
    private final List<Advert.Forecast> forecasts;
    private final int[] forecastIndexes;

    Carrier(PeerHabit habit, float[] meetingsByHour, int[] keys) {
      this.meetingsByHour = meetingsByHour;
      advertHour = (int) habit.getAdvertHour();
      Advert advert = habit.getAdvert();
      peerReach = new float[keys.length];
      int next = 0;
      for (int index = 0; next < advert.keys().length; index++) {
        if (keys[index] == advert.keys()[next]) {
          peerReach[index] = Reach.fromCost(advert.costs()[next++]);
        }
      }
      forecasts = advert.forecasts();
      forecastIndexes = new int[forecasts.size()];
      Arrays.setAll(
          forecastIndexes, index -> Arrays.binarySearch(keys, forecasts.get(index).key()));
    }

    void applyMeeting(float[] reach, int hour) {
      float probability = Math.min(MAX_MEETING_PROBABILITY, meetingsByHour[hour]);
      if (probability < MIN_MEETING_PROBABILITY) {
        return;
      }
      int offset = Math.floorMod(hour - advertHour, Reach.HOURS_PER_DAY);
      for (int index = 0; index < forecastIndexes.length; index++) {
        peerReach[forecastIndexes[index]] =
            Reach.fromCost(forecasts.get(index).hourlyCosts()[offset]);
      }
      for (int index = 0; index < reach.length; index++) {
        // (x + |x|) / 2 is max(x, 0) in a form that the compiler vectorizes.
        float gain = peerReach[index] - reach[index];
        reach[index] += probability / 2 * (gain + Math.abs(gain));
      }
    }
  }
}
