package org.vikela.core.routing.reach;

/** How many peers a device meets outside crowds: in a day, of other villages, and in each hour. */
record ContactRate(float perDay, float foreignPerDay, boolean mostlyForeign, float[] byHour) {
  /** Each further hour counts this much of the one before, so about four hours matter. */
  private static final float HOURLY_DISCOUNT = 0.8f;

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
