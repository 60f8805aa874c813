package org.vikela.core.routing.estimate;

import static org.vikela.core.routing.estimate.Timetable.DAY_HOURS;
import static org.vikela.core.routing.estimate.Timetable.HOUR_MINUTES;
import static org.vikela.core.routing.estimate.Timetable.STEP_HOURS;
import static org.vikela.core.routing.estimate.Timetable.WEEK_HOURS;

import java.util.Collection;

/**
 * When in the day and the week people here meet. One device has too few meetings to tell, so it
 * pools its counts with those of its peers. Hours are counted from the present one, and a day
 * starts at the quietest hour, so nothing depends on a wall clock or a time zone.
 */
final class WeeklyActivity {
  static final int WEEK_DAYS = 7;

  /** Each factor starts from 1, as if this many meetings had shown that. */
  private static final float PRIOR_MEETING_COUNT = 3;

  private static final int QUIET_PERIOD_HOURS = 7;

  private final byte[] ownCounts = new byte[Timetable.STEP_COUNT];
  private final float[] meetingCounts = new float[WEEK_HOURS];
  private final float[] observationCounts = new float[WEEK_HOURS];
  private final float[] hourShares = new float[DAY_HOURS];
  private final float[] weekdayFactors = new float[WEEK_DAYS];
  private final int elapsedDayHours;

  WeeklyActivity(Collection<PeerHistory> peers, int nowMinutes, int observedHours) {
    int nowHour = nowMinutes / HOUR_MINUTES;
    for (PeerHistory peer : peers) {
      int[] times = peer.meetingMinutes();
      for (int index = peer.findFirstRemembered(nowMinutes); index < times.length; index++) {
        int step = Math.floorMod(times[index] / HOUR_MINUTES - nowHour, WEEK_HOURS) / STEP_HOURS;
        ownCounts[step] = (byte) Math.min(0xff, (ownCounts[step] & 0xff) + 1);
      }
      Timetable timetable = peer.routes().timetable();
      if (timetable != null) {
        addCounts(
            timetable.meetingCounts(), timetable.observedHours(), peer.toTimetableHour(nowHour));
      }
    }
    addCounts(ownCounts, observedHours, 0);
    float[] hourlyRates = fitHourShares();
    elapsedDayHours = (DAY_HOURS - findQuietestHour()) % DAY_HOURS;
    fitWeekdayFactors(hourlyRates);
  }

  /** Returns this device's own meetings by step, for its {@link Timetable}. */
  byte[] getOwnCounts() {
    return ownCounts;
  }

  /** Returns the share of a day's meetings that fall {@code hour} hours from now, below 24. */
  float getHourShare(int hour) {
    return hourShares[hour];
  }

  /** Returns the day, with today as 0, of the hour that is {@code hour} hours from now. */
  int getDay(int hour) {
    return Math.floorDiv(hour + elapsedDayHours, DAY_HOURS);
  }

  /** Returns the activity on {@code day} over that on a mean day. */
  float getWeekdayFactor(int day) {
    return weekdayFactors[Math.floorMod(day, WEEK_DAYS)];
  }

  private void addCounts(byte[] counts, int observedHours, int presentHour) {
    for (int hour = 0; hour < WEEK_HOURS; hour++) {
      int sourceHour = (presentHour + hour) % WEEK_HOURS;
      int count = counts[sourceHour / STEP_HOURS] & 0xff;
      int weekCount = (observedHours + sourceHour) / WEEK_HOURS;
      meetingCounts[hour] += (float) count / STEP_HOURS;
      observationCounts[hour] += Math.max(weekCount, Math.min(1, count));
    }
  }

  /** Sets {@link #hourShares}, and returns the meetings of a mean device in each hour of a day. */
  private float[] fitHourShares() {
    float meanRate = (1 + sumEvery(meetingCounts, 0, 1)) / (1 + sumEvery(observationCounts, 0, 1));
    float[] rates = new float[DAY_HOURS];
    for (int hour = 0; hour < DAY_HOURS; hour++) {
      rates[hour] =
          (PRIOR_MEETING_COUNT + sumEvery(meetingCounts, hour, DAY_HOURS))
              / (PRIOR_MEETING_COUNT / meanRate + sumEvery(observationCounts, hour, DAY_HOURS));
    }
    float dailyRate = sumEvery(rates, 0, 1);
    for (int hour = 0; hour < DAY_HOURS; hour++) {
      hourShares[hour] = rates[hour] / dailyRate;
    }
    return rates;
  }

  private int findQuietestHour() {
    int bestStart = 0;
    float bestShare = Float.MAX_VALUE;
    for (int start = 0; start < DAY_HOURS; start++) {
      float share = 0;
      for (int hour = start; hour < start + QUIET_PERIOD_HOURS; hour++) {
        share += hourShares[hour % DAY_HOURS];
      }
      if (share < bestShare) {
        bestShare = share;
        bestStart = start;
      }
    }
    return (bestStart + QUIET_PERIOD_HOURS / 2) % DAY_HOURS;
  }

  private void fitWeekdayFactors(float[] hourlyRates) {
    float[] actual = new float[WEEK_DAYS];
    float[] expected = new float[WEEK_DAYS];
    for (int hour = 0; hour < WEEK_HOURS; hour++) {
      int weekday = getDay(hour) % WEEK_DAYS;
      actual[weekday] += meetingCounts[hour];
      expected[weekday] += observationCounts[hour] * hourlyRates[hour % DAY_HOURS];
    }
    float priorCount = PRIOR_MEETING_COUNT * WEEK_DAYS;
    for (int weekday = 0; weekday < WEEK_DAYS; weekday++) {
      weekdayFactors[weekday] = (priorCount + actual[weekday]) / (priorCount + expected[weekday]);
    }
  }

  private static float sumEvery(float[] values, int startIndex, int stride) {
    float sum = 0;
    for (int index = startIndex; index < values.length; index += stride) {
      sum += values[index];
    }
    return sum;
  }
}
