package org.vikela.core.cache;

/**
 * The latest news of a request for one title.
 *
 * @param minute when the requester stated it
 * @param local whether it came from this device's village; only such news is relayed
 * @param firstHand whether this device met the requester
 */
record OpenDemand(
    int requesterTag, int deadlineDays, int minute, boolean local, boolean firstHand) {
  /** Urgency rises from 0 to 1 while the time until the deadline falls between these two. */
  private static final double NO_URGENCY_DAYS = 6.2;

  private static final double FULL_URGENCY_DAYS = 2.6;

  /** Assumes the middle of the deadline's day, so the result is at least -0.5 until it expires. */
  double estimateRemainingDays(int nowMinute) {
    return deadlineDays + 0.5 - (nowMinute - minute) / (double) MinuteClock.DAY;
  }

  double getAgeHours(int nowMinute) {
    return (nowMinute - minute) / (double) MinuteClock.HOUR;
  }

  boolean isPastDeadline(int nowMinute) {
    return nowMinute - minute > (deadlineDays + 1) * MinuteClock.DAY;
  }

  /** Returns a value from 0 to 1. */
  double computeUrgency(int nowMinute) {
    double urgency =
        (NO_URGENCY_DAYS - estimateRemainingDays(nowMinute))
            / (NO_URGENCY_DAYS - FULL_URGENCY_DAYS);
    return Math.max(0, Math.min(1, urgency));
  }
}
