package org.vikela.core.routing.estimate;

import static org.vikela.core.routing.estimate.Timetable.DAY_HOURS;
import static org.vikela.core.routing.estimate.Timetable.HOUR_MINUTES;
import static org.vikela.core.routing.estimate.Timetable.WEEK_HOURS;
import static org.vikela.core.routing.estimate.WeeklyActivity.WEEK_DAYS;

/**
 * The expected meetings with one peer in each hour of the coming week. The days come from two
 * hypotheses, weighted by how well each predicted the past: the peer is met on any day alike, or on
 * certain weekdays. The hours are those of past meetings, blurred.
 */
record MeetingRate(PeerHistory peer, float[] byHour, float perHour) {
  /** A peer is known because it was met, so its first meeting counts for less. */
  private static final float SELECTION_DISCOUNT = 0.3f;

  private static final float MAX_DAILY_PROBABILITY = 0.95f;
  private static final float WEEKLY_PRIOR_ODDS = 0.5f;

  /** A weekday's probability starts from the daily one, as if from this many weeks. */
  private static final float PRIOR_WEEK_COUNT = 1.5f;

  /** Half the width of the triangular kernel around a past meeting's time of day. */
  private static final int KERNEL_HOURS = 2;

  static MeetingRate predictMeetings(
      PeerHistory peer, WeeklyActivity activity, int nowMinutes, int observedHours) {
    int nowHour = nowMinutes / HOUR_MINUTES;
    int[] times = peer.meetingMinutes();
    int firstIndex = peer.findFirstRemembered(nowMinutes);
    int knownHours = Math.max(0, nowHour - times[firstIndex] / HOUR_MINUTES);
    int meetingCount = times.length - firstIndex;
    if (meetingCount < PeerHistory.MAX_MEETING_COUNT) {
      knownHours = Math.max(knownHours, Math.min(observedHours, countPeerHours(peer, nowMinutes)));
    }
    boolean[] metByAge = new boolean[1 - activity.getDay(-knownHours)];
    float[] hourWeights = new float[DAY_HOURS];
    int dayCount = 0;
    for (int index = firstIndex; index < times.length; index++) {
      int age = Math.max(0, -activity.getDay(times[index] / HOUR_MINUTES - nowHour));
      dayCount += metByAge[age] ? 0 : 1;
      metByAge[age] = true;
      addKernel(hourWeights, times[index] - nowHour * HOUR_MINUTES);
    }
    float[] dailyRates = predictDays(metByAge, dayCount, activity);
    float scale = (float) Math.sqrt((double) meetingCount / dayCount) / (meetingCount + 1);
    float[] byHour = new float[WEEK_HOURS];
    float total = 0;
    for (int hour = 0; hour < WEEK_HOURS; hour++) {
      float weight = hourWeights[hour % DAY_HOURS] + activity.getHourShare(hour % DAY_HOURS);
      byHour[hour] = scale * weight * dailyRates[activity.getDay(hour) % WEEK_DAYS];
      total += byHour[hour];
    }
    return new MeetingRate(peer, byHour, total / WEEK_HOURS);
  }

  /** Returns for how long the peer has been in use; it could not be met before it was enrolled. */
  private static int countPeerHours(PeerHistory peer, int nowMinutes) {
    Timetable timetable = peer.routes().timetable();
    return timetable == null
        ? Integer.MAX_VALUE
        : timetable.observedHours() + (nowMinutes - peer.routeStartMinutes()) / HOUR_MINUTES;
  }

  private static void addKernel(float[] hourWeights, int minutes) {
    float center =
        (float) Math.floorMod(minutes - HOUR_MINUTES / 2, DAY_HOURS * HOUR_MINUTES) / HOUR_MINUTES;
    for (int hour = (int) center + 1 - KERNEL_HOURS; hour <= (int) center + KERNEL_HOURS; hour++) {
      hourWeights[(hour + DAY_HOURS) % DAY_HOURS] +=
          (KERNEL_HOURS - Math.abs(hour - center)) / (KERNEL_HOURS * KERNEL_HOURS);
    }
  }

  /** Returns the Poisson rate of each of seven days from today. */
  private static float[] predictDays(boolean[] metByAge, int dayCount, WeeklyActivity activity) {
    float meanProbability = (dayCount - SELECTION_DISCOUNT) / (metByAge.length + 0.5f);
    float[] daily = new float[WEEK_DAYS];
    float[] hits = new float[WEEK_DAYS];
    float[] trials = new float[WEEK_DAYS];
    for (int day = 0; day < WEEK_DAYS; day++) {
      daily[day] =
          Math.min(MAX_DAILY_PROBABILITY, meanProbability * activity.getWeekdayFactor(day));
      hits[day] = PRIOR_WEEK_COUNT * daily[day];
      trials[day] = PRIOR_WEEK_COUNT;
    }
    double weeklyOdds = WEEKLY_PRIOR_ODDS;
    // Today is not over, so it counts only if the peer was met.
    for (int age = metByAge[0] ? 0 : 1; age < metByAge.length; age++) {
      int day = Math.floorMod(-age, WEEK_DAYS);
      float weekly = hits[day] / trials[day];
      weeklyOdds *= metByAge[age] ? weekly / daily[day] : (1 - weekly) / (1 - daily[day]);
      hits[day] += metByAge[age] ? 1 : 0;
      trials[day]++;
    }
    float[] rates = new float[WEEK_DAYS];
    for (int day = 0; day < WEEK_DAYS; day++) {
      double probability = (daily[day] + weeklyOdds * hits[day] / trials[day]) / (1 + weeklyOdds);
      rates[day] = (float) -StrictMath.log(1 - probability);
    }
    return rates;
  }
}
