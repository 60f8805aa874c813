package org.vikela.core.discovery.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class SlotClockTest {
  private static final double REFERENCE_RATE = 8e-6;
  private static final long VISIT_INTERVAL_MICROS = 2 * Micros.DAY;

  @Test
  void followerCopiesThePhaseAndLearnsTheRateOfTheReference() {
    SlotClock follower = new SlotClock(new ClockOptions(true, true, true, true, true), 0, 0);
    ClockAuthority authority =
        new ClockAuthority(ClockAuthority.Source.PEER, VISIT_INTERVAL_MICROS);

    for (int visitIndex = 1; visitIndex <= 4; visitIndex++) {
      long nowMicros = visitIndex * VISIT_INTERVAL_MICROS;
      long slotMicros = Micros.DAY + Math.round(nowMicros * (1 + REFERENCE_RATE));
      follower.advanceTo(nowMicros);
      ClockState own = follower.getState();
      follower.mergeState(
          new ClockState(slotMicros, 1, true, (double) Micros.DAY, own.rate(), own.election()),
          null,
          1,
          authority);
      assertThat(follower.getState().slotMicros()).isEqualTo(slotMicros);
    }

    assertThat(follower.getState().rate().rate()).isCloseTo(REFERENCE_RATE, within(1e-6));
  }
}
