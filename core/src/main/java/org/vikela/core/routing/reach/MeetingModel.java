package org.vikela.core.routing.reach;

import java.util.Collection;

/** The probability of meeting each known peer in each hour of a day. */
final class MeetingModel {
  /** A peer with this weight of meetings within three hours of the day is a habit. */
  private static final float HABIT_WEIGHT = 1.25f;

  /** A habit's rate is drawn towards this one, as if it had been seen for {@link #PRIOR_DAYS}. */
  private static final float PRIOR_MEETINGS_PER_DAY = 0.25f;

  private static final float PRIOR_DAYS = 15;

  /** That prior leaves at least this share of the observed rate, so more meetings predict more. */
  private static final float MIN_OBSERVED_SHARE = 0.7f;

  /** A first meeting counts as a habit as the ratio of the two contact rates passes this range. */
  private static final float MIN_HUB_RATIO = 1.5f;

  private static final float FULL_HUB_RATIO = 2.5f;

  private static final float PRIOR_CONTACTS_PER_DAY = 3;
  private static final float PRIOR_FOREIGN_CONTACTS = 0.5f;
  private static final float PRIOR_FOREIGN_DAYS = 5;

  /** Chance meetings follow the hours of all meetings, smoothed over this many to each side. */
  private static final int SMOOTHING_HOURS = 4;

  private final float observedDays;
  private final float contactsPerDay;
  private final float foreignContactsPerDay;
  private final boolean mostlyForeign;
  private final float[] chanceShares = new float[Reach.HOURS_PER_DAY];

  MeetingModel(Collection<PeerHabit> habits, long nowMicros) {
    observedDays = MeetingHistory.computeObservedDays(nowMicros);
    float totalWeight = 0;
    float foreignWeight = 0;
    float[] hourlyWeights = new float[Reach.HOURS_PER_DAY];
    for (PeerHabit habit : habits) {
      float weight = habit.getWeight(nowMicros);
      totalWeight += weight;
      foreignWeight += habit.isForeign() ? weight : 0;
      for (int hour = 0; hour < Reach.HOURS_PER_DAY; hour++) {
        hourlyWeights[hour] += weight * habit.getHourShare(hour);
      }
    }
    contactsPerDay = (totalWeight + PRIOR_CONTACTS_PER_DAY) / (observedDays + 1);
    foreignContactsPerDay =
        (foreignWeight + PRIOR_FOREIGN_CONTACTS) / (observedDays + PRIOR_FOREIGN_DAYS);
    mostlyForeign = 2 * foreignWeight > totalWeight + 1;
    for (int hour = 0; totalWeight > 0 && hour < Reach.HOURS_PER_DAY; hour++) {
      float share = hourlyWeights[hour] / totalWeight / (SMOOTHING_HOURS * SMOOTHING_HOURS);
      for (int offset = 1 - SMOOTHING_HOURS; offset < SMOOTHING_HOURS; offset++) {
        chanceShares[Math.floorMod(hour + offset, Reach.HOURS_PER_DAY)] +=
            share * (SMOOTHING_HOURS - Math.abs(offset));
      }
    }
  }

  float getContactsPerDay() {
    return contactsPerDay;
  }

  boolean isMostlyForeign() {
    return mostlyForeign;
  }

  float getForeignContactsPerDay() {
    return foreignContactsPerDay;
  }

  /**
   * Returns the expected meetings in each hour. A habit repeats at its hour. A chance meeting
   * stands for others like it, at any hour at which this device meets peers.
   */
  float[] predictMeetings(PeerHabit habit, long nowMicros) {
    float weight = habit.getWeight(nowMicros);
    float habitShare = estimateHabitShare(habit, weight);
    float recentShare = PeerHabit.computeRetention(habit.getOverdueMicros(nowMicros));
    float observedRate = weight / observedDays;
    float priorRate =
        (weight + recentShare * PRIOR_DAYS * PRIOR_MEETINGS_PER_DAY) / (observedDays + PRIOR_DAYS);
    float habitRate = habitShare * Math.max(priorRate, MIN_OBSERVED_SHARE * observedRate);
    float chanceRate = (1 - habitShare) * observedRate;
    float[] meetings = new float[Reach.HOURS_PER_DAY];
    for (int hour = 0; hour < meetings.length; hour++) {
      meetings[hour] = habitRate * habit.getHourShare(hour) + chanceRate * chanceShares[hour];
    }
    return meetings;
  }

  /** Returns from 0 to 1 how surely {@code habit}, with {@code weight}, repeats at its hour. */
  float estimateHabitShare(PeerHabit habit, float weight) {
    if (weight * habit.getPeakShare() >= HABIT_WEIGHT) {
      return 1;
    }
    if (habit.isForeign()) {
      return 0;
    }
    float ratio = contactsPerDay / habit.getAdvert().contactsPerDay();
    float share = (Math.max(ratio, 1 / ratio) - MIN_HUB_RATIO) / (FULL_HUB_RATIO - MIN_HUB_RATIO);
    return Math.max(0, Math.min(1, share));
  }
}
