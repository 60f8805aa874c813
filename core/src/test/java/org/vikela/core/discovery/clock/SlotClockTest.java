package org.vikela.core.discovery.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class SlotClockTest {
  private final SlotClock clock =
      new SlotClock(new ClockOptions(true, true, true, true, true), 0, 0);

  @BeforeEach
  void calibrateClock() {
    for (int day = 0; day <= 20; day++) {
      mergePeer(day, 0, 0, false);
    }
  }

  @Test
  void offsetFromTheRootIsRemovedOverDaysAndNotInOneStep() {
    mergePeer(21, 0, Micros.SECOND, false);

    assertThat(computeLeadMicros(21)).isCloseTo(0, within(Micros.MILLISECOND));
    assertThat(computeLeadMicros(22)).isBetween(200_000L, 600_000L);
    assertThat(computeLeadMicros(30)).isBetween(950_000L, Micros.SECOND);
  }

  @Test
  void meetingInACrowdMovesTheClockFarLessThanAnOrdinaryOne() {
    mergePeer(21, 400_000, 0, true);
    assertThat(computeLeadMicros(21)).isLessThan(100_000);

    mergePeer(21, 400_000, 0, false);
    assertThat(computeLeadMicros(21)).isGreaterThan(350_000);
  }

  @Test
  void higherRankDecidesBetweenOffsetsOfOneHeartbeat() {
    clock.setActivity(5);
    clock.advanceTo(22 * Micros.DAY);
    SlotClock.Meeting meeting = new SlotClock.Meeting(null, 1, false);

    clock.mergeState(clock.getState(), new RootOffset(500_000, 9), meeting);
    assertThat(clock.getRootOffset().micros()).isZero();

    clock.mergeState(clock.getState(), new RootOffset(500_000, 11), meeting);
    assertThat(clock.getRootOffset().micros()).isEqualTo(500_000);
  }

  private long computeLeadMicros(int day) {
    return clock.getPhase(day * Micros.DAY, Micros.HOUR).slotMicros() - day * Micros.DAY;
  }

  /** Meets a peer with an exact clock and a new heartbeat. */
  private void mergePeer(int day, long leadMicros, long rootOffsetMicros, boolean inCrowd) {
    clock.advanceTo(day * Micros.DAY);
    RootElection.View view = new RootElection.View(1, (short) day, 0, false, 0);
    clock.mergeState(
        new ClockState(day * Micros.DAY + leadMicros, 1, true, 0, RateEstimate.INITIAL, view),
        new RootOffset((double) rootOffsetMicros, 0),
        new SlotClock.Meeting(null, 1, inCrowd));
  }
}
