package org.vikela.core.cache;

/**
 * The label of this device's region: the villages that attend the same crowd in large numbers, and
 * so can pass titles to each other at its next meeting. Attendees learn it there and tell their
 * village. It only steers scheduling, so a restart may forget it.
 */
public final class HomeRegion {
  public static final int UNKNOWN_LABEL = 0;

  /** A label, and the time since a member of the village learned it in a crowd. */
  public record News(int label, int ageHours) {}

  private final MinuteClock clock;
  private int label = UNKNOWN_LABEL;
  private int learnedMinute = MinuteClock.NEVER;

  HomeRegion(MinuteClock clock) {
    this.clock = clock;
  }

  /** Adopts {@code news} if it has a label that was learned no earlier than the current one. */
  public void recordNews(News news) {
    int minute = clock.toMinute(news.ageHours());
    if (news.label() != UNKNOWN_LABEL && minute >= learnedMinute) {
      label = news.label();
      learnedMinute = minute;
    }
  }

  public News getNews() {
    return new News(label, clock.toAgeHours(learnedMinute));
  }
}
