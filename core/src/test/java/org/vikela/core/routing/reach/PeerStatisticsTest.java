package org.vikela.core.routing.reach;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class PeerStatisticsTest {
  private static final Advert FOREIGN =
      new Advert(5, new int[] {Targets.BACKBONE_KEY}, new byte[1], List.of());

  @Test
  void strangersInOneHourAreATripAndVisitorsOnSeparateDaysAreNot() {
    long nowMicros = 5 * Micros.DAY;

    assertThat(
            PeerStatistics.computeStatistics(meetStrangers(3, 20 * Micros.MINUTE), nowMicros)
                .tripsPerDay())
        .isBetween(0.05f, 0.15f);
    assertThat(
            PeerStatistics.computeStatistics(meetStrangers(3, Micros.DAY), nowMicros).tripsPerDay())
        .isZero();
  }

  @Test
  void onlyManyStrangersInADayCountAsMixing() {
    assertThat(isMixing(meetStrangers(20, 20 * Micros.MINUTE), Micros.DAY)).isTrue();
    assertThat(isMixing(meetStrangers(20, 6 * Micros.HOUR), 5 * Micros.DAY)).isFalse();
  }

  private static boolean isMixing(List<PeerHabit> habits, long nowMicros) {
    return new ReachSolver(habits, nowMicros, true).solve(16).getContactRate().isMixing();
  }

  private static List<PeerHabit> meetStrangers(int peerCount, long intervalMicros) {
    List<PeerHabit> habits = new ArrayList<>();
    for (int peer = 0; peer < peerCount; peer++) {
      habits.add(new PeerHabit(peer, FOREIGN, 0));
      habits.get(peer).recordMeeting(FOREIGN, peer * intervalMicros);
    }
    return habits;
  }
}
