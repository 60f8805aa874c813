package org.vikela.core.message.api;

import java.util.concurrent.TimeUnit;

/** Numbers the months of UTC as 12 times the year, plus 0 for January. */
public final class Months {
  private static final int DAYS_PER_ERA = 146_097;

  /** From 0000-03-01, where an era of 400 years starts, to 1970-01-01. */
  private static final int EPOCH_OFFSET_DAYS = 719_468;

  private Months() {}

  /** Returns the month of a date that is not before 1970. It has no calendar to read. */
  public static int getMonth(long wallMillis) {
    long days = TimeUnit.MILLISECONDS.toDays(Math.max(0, wallMillis)) + EPOCH_OFFSET_DAYS;
    long dayOfEra = days % DAYS_PER_ERA;
    long yearOfEra = (dayOfEra - dayOfEra / 1_460 + dayOfEra / 36_524 - dayOfEra / 146_096) / 365;
    long daysSinceMarch = dayOfEra - (365 * yearOfEra + yearOfEra / 4 - yearOfEra / 100);
    return (int)
        (12 * (400 * (days / DAYS_PER_ERA) + yearOfEra) + 2 + (5 * daysSinceMarch + 2) / 153);
  }
}
