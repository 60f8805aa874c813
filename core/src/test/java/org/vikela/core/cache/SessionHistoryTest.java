package org.vikela.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionHistoryTest {
  private static final long TITLE_KEY = 42;

  private int minute;
  private final SessionHistory history = new SessionHistory(() -> minute);

  @Test
  void onlyAPeerThatWasMetRepeatedlyIsExpectedAgain() {
    for (int peerIndex : new int[] {1, 2, 2, 2, 1, 3, 1}) {
      history.recordSession(peerIndex);
      minute += MinuteClock.HOUR;
    }

    assertThat(history.estimateMeeting(TITLE_KEY, Demand.computeTag(TITLE_KEY, 1))).isOne();
    assertThat(history.estimateMeeting(TITLE_KEY, Demand.computeTag(TITLE_KEY, 2))).isZero();
  }

  @Test
  void rateStartsAtOneAndFollowsTheLatestSessions() {
    assertThat(history.getRelativeRate()).isOne();

    for (int peerIndex = 0; peerIndex < 300; peerIndex++) {
      history.recordSession(peerIndex);
      minute += peerIndex < 100 ? MinuteClock.DAY : MinuteClock.HOUR;
    }

    assertThat(history.getRelativeRate()).isBetween(4.0, 24 / 5.0);
  }
}
