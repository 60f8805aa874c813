package org.vikela.core.routing.estimate;

import static org.vikela.core.routing.estimate.Timetable.DAY_HOURS;
import static org.vikela.core.routing.estimate.Timetable.HOUR_MINUTES;
import static org.vikela.core.routing.estimate.Timetable.WEEK_HOURS;
import static org.vikela.core.routing.estimate.WeeklyActivity.WEEK_DAYS;

/**
 * The expected meetings with one peer in each hour of the coming week. The days come from two
 * hypotheses, weighted by how well each predicted the past: the peer is met on any day alike, or on
 * certain weekdays. So do the hours: the peer is met at about the hours of past meetings, or
 * whenever people here meet.
 */
record MeetingRate(PeerHistory peer, float[] byHour, float perHour) {
  /** A peer is known because it was met, so its first meeting counts for less. */
  private static final float SELECTION_DISCOUNT = 0.3f;

  private static final float MAX_DAILY_PROBABILITY = 0.95f;
  private static final float WEEKLY_PRIOR_ODDS = 0.5f;

  /** A weekday's probability starts from the daily one, as if from this many weeks. */
  private static final float PRIOR_WEEK_COUNT = 1.5f;

  private static final float HABIT_PRIOR_ODDS = 0.3f;

  /** A peer that has a usual hour is still met at another in this share of the meetings. */
  private static final float OFF_HABIT_SHARE = 0.2f;

  /** A past meeting's time of day is blurred by triangular kernels with half widths up to this. */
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
    double habitOdds = HABIT_PRIOR_ODDS;
    for (int index = firstIndex; index < times.length; index++) {
      int age = Math.max(0, -activity.getDay(times[index] / HOUR_MINUTES - nowHour));
      dayCount += metByAge[age] ? 0 : 1;
      metByAge[age] = true;
      int hour = Math.floorMod(times[index] / HOUR_MINUTES - nowHour, DAY_HOURS);
      if (index > firstIndex) {
        float ratio = hourWeights[hour] / (index - firstIndex) / activity.getHourShare(hour);
        habitOdds *= OFF_HABIT_SHARE + (1 - OFF_HABIT_SHARE) * ratio;
      }
      addKernel(hourWeights, times[index] - nowHour * HOUR_MINUTES);
    }
    float[] dailyRates = predictDays(metByAge, dayCount, activity);
    float scale = (float) Math.sqrt((double) meetingCount / dayCount);
    float chanceShare = computeChanceShare(habitOdds, meetingCount);
    float[] byHour = new float[WEEK_HOURS];
    float total = 0;
    for (int hour = 0; hour < WEEK_HOURS; hour++) {
      float weight =
          (1 - chanceShare) / meetingCount * hourWeights[hour % DAY_HOURS]
              + chanceShare * activity.getHourShare(hour % DAY_HOURS);
      byHour[hour] = scale * weight * dailyRates[activity.getDay(hour) % WEEK_DAYS];
      total += byHour[hour];
    }
    return new MeetingRate(peer, byHour, total / WEEK_HOURS);
  }

  /** Returns the share of future meetings that ignore the hours of the past ones. */
  private static float computeChanceShare(double habitOdds, int meetingCount) {
    double withHabit = OFF_HABIT_SHARE / meetingCount;
    double withoutHabit = 3.0 / (meetingCount + 2);
    return (float) ((withoutHabit + habitOdds * withHabit) / (1 + habitOdds));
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
    for (int width = 1; width <= KERNEL_HOURS; width++) {
      for (int hour = (int) center + 1 - width; hour <= (int) center + width; hour++) {
        hourWeights[(hour + DAY_HOURS) % DAY_HOURS] +=
            (width - Math.abs(hour - center)) / (width * width * KERNEL_HOURS);
      }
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
