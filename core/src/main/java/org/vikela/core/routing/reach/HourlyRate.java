package org.vikela.core.routing.reach;

/** Expected meetings in each hour of the day, which may be weighted by a property of the peer. */
record HourlyRate(float[] byHour) {
  /** Each further hour counts this much of the one before, so about four hours matter. */
  private static final float HOURLY_DISCOUNT = 0.8f;

  HourlyRate() {
    this(new float[Reach.HOURS_PER_DAY]);
  }

  void addMeetings(float[] meetings, float weight) {
    for (int hour = 0; hour < byHour.length; hour++) {
      byHour[hour] += weight * meetings[hour];
    }
  }

  /** Returns the discounted number of meetings after {@code hourOfDay}. */
  float countUpcoming(float hourOfDay) {
    int hour = (int) hourOfDay;
    float upcoming = 0;
    for (int offset = Reach.HOURS_PER_DAY - 1; offset >= 0; offset--) {
      float remainingShare = offset == 0 ? 1 - (hourOfDay - hour) : 1;
      upcoming += remainingShare * byHour[(hour + offset) % Reach.HOURS_PER_DAY];
      upcoming *= HOURLY_DISCOUNT;
    }
    return upcoming;
  }

  float countInNextHour(float hourOfDay) {
    int hour = (int) hourOfDay;
    float present = byHour[hour % Reach.HOURS_PER_DAY];
    return present + (hourOfDay - hour) * (byHour[(hour + 1) % Reach.HOURS_PER_DAY] - present);
  }
}
