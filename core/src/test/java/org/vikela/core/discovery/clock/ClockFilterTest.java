package org.vikela.core.discovery.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class ClockFilterTest {
  private static final long INTERVAL_MICROS = 5 * Micros.HOUR;
  private static final int SAMPLE_COUNT = 100;

  @Test
  void driftAndDailyWanderArePredictedHalfADayAhead() {
    ClockFilter filter = new ClockFilter(RateEstimate.INITIAL);
    double phaseMicros = 0;
    for (int index = 1; index <= SAMPLE_COUNT; index++) {
      phaseMicros += filter.advanceTime(INTERVAL_MICROS);
      phaseMicros +=
          filter.observePhase(computeTruePhase(index * INTERVAL_MICROS) - phaseMicros, 1e6, 1);
    }

    for (long aheadMicros = 0; aheadMicros <= Micros.DAY / 2; aheadMicros += Micros.HOUR) {
      assertThat(phaseMicros + filter.predictPhase(aheadMicros).gainMicros())
          .isCloseTo(
              computeTruePhase(SAMPLE_COUNT * INTERVAL_MICROS + aheadMicros), within(3_000.0));
    }
  }

  @Test
  void bothEndsStepToTheSamePhaseAndTheStalerMovesFurther() {
    for (double differenceMicros : new double[] {50_000, 3_900_000}) {
      ClockFilter recent = createFilter(Micros.HOUR);
      ClockFilter stale = createFilter(5 * Micros.HOUR);
      double recentVariance = recent.getPhaseVariance();

      double recentStep = recent.observePhase(differenceMicros, stale.getPhaseVariance(), 1);
      double staleStep = stale.observePhase(-differenceMicros, recentVariance, 1);

      assertThat(recentStep - staleStep).isCloseTo(differenceMicros, within(1.0));
      assertThat(-staleStep).isGreaterThan(10 * recentStep);
    }
  }

  @Test
  void repeatMeetingAddsLessCertaintyThanANewPeer() {
    ClockFilter repeated = createFilter(INTERVAL_MICROS);
    ClockFilter independent = createFilter(INTERVAL_MICROS);

    repeated.observePhase(0, 1e6, 0);
    independent.observePhase(0, 1e6, 1);

    assertThat(repeated.getRate().variance()).isGreaterThan(5 * independent.getRate().variance());
  }

  private static ClockFilter createFilter(long ageMicros) {
    ClockFilter filter = new ClockFilter(RateEstimate.INITIAL);
    filter.advanceTime(ageMicros);
    return filter;
  }

  private static double computeTruePhase(long timeMicros) {
    return 20e-6 * timeMicros + 30_000 * Math.sin(2 * Math.PI * timeMicros / Micros.DAY);
  }
}
