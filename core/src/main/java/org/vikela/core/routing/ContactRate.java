package org.vikela.core.routing;

import java.util.Collection;

/** How many peers this device meets, which is how fast it can hand out spare tokens. */
final class ContactRate {
  private static final float PRIOR_CONTACTS_PER_DAY = 3;

  /** Each further hour counts this much of the one before, so about four hours matter. */
  private static final float HOURLY_DISCOUNT = 0.8f;

  private static final float BASE_FACTOR = 0.3f;
  private static final float UPCOMING_SHARE_WEIGHT = 4;

  private final float[] contactsByHour = new float[Reach.HOURS_PER_DAY];
  private final float dailyMean;

  ContactRate(Collection<PeerHabit> habits, long nowMicros) {
    float observedDays = MeetingHistory.computeObservedDays(nowMicros);
    float totalWeight = 0;
    for (PeerHabit habit : habits) {
      float weight = habit.getWeight(nowMicros);
      totalWeight += weight;
      for (int hour = 0; hour < Reach.HOURS_PER_DAY; hour++) {
        contactsByHour[hour] += weight * habit.getHourShare(hour) / observedDays;
      }
    }
    dailyMean = (totalWeight + PRIOR_CONTACTS_PER_DAY) / (observedDays + 1);
  }

  /** Returns the daily mean, raised before busy hours and lowered before quiet ones. */
  float estimateContactsPerDay(float hourOfDay) {
    int hour = (int) hourOfDay;
    float upcoming = 0;
    for (int offset = Reach.HOURS_PER_DAY - 1; offset >= 0; offset--) {
      float remainingShare = offset == 0 ? 1 - (hourOfDay - hour) : 1;
      upcoming += remainingShare * contactsByHour[(hour + offset) % Reach.HOURS_PER_DAY];
      upcoming *= HOURLY_DISCOUNT;
    }
    return dailyMean
        * (float) Math.sqrt(BASE_FACTOR + UPCOMING_SHARE_WEIGHT * upcoming / dailyMean);
  }
}
