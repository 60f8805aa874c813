package org.vikela.core.discovery.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;

class ScheduleTest {
  private static final long SLOT_MICROS = 17 * Micros.SECOND;
  private static final double SUSTAINABLE_WATTS = 0.0196;

  private final RadioCosts costs = new RadioCosts(RadioProfile.DEFAULT);
  private final PatternSelector selector =
      PatternSelector.getInstance(costs, 0.0001, SUSTAINABLE_WATTS);

  @Test
  void periodicSchedulesMeetAtEveryPhaseWithinTheirLatencyBound() {
    FixedSchedule first = FixedSchedule.createPeriodic(costs, 0, 0.024, 0.024);

    assertThat(first.watts()).isCloseTo(0.024, within(0.0001));
    for (long offsetMicros = 1_000; offsetMicros < SLOT_MICROS; offsetMicros += 37_000) {
      FixedSchedule second = FixedSchedule.createPeriodic(costs, -offsetMicros, 0.024, 0.024);
      assertThat(
              isHeard(first.cycles(), second.cycles(), SLOT_MICROS)
                  || isHeard(second.cycles(), first.cycles(), SLOT_MICROS))
          .as("offset %d us", offsetMicros)
          .isTrue();
    }
  }

  @Test
  void overlappingWindowsHearEachOtherInOneSlot() {
    WakePattern pattern = selectAligned(0.2, 0.05, 1).pattern();
    long windowMicros = RadioCosts.toMicros(pattern.getToleranceSeconds());
    List<WakeCycle> reference = createCycles(pattern, 0);

    for (long errorMicros = 1_000; errorMicros < windowMicros - 1_000; errorMicros += 7_000) {
      assertThat(isHeard(reference, createCycles(pattern, errorMicros), SLOT_MICROS)).isTrue();
      assertThat(isHeard(createCycles(pattern, errorMicros), reference, SLOT_MICROS)).isTrue();
    }
  }

  @Test
  void probesOfALostDeviceReachANarrowWindowAtEveryPhase() {
    WakePattern searching =
        selector.selectPattern(new Demand(0, 1, 0, 0, 0, 0.2, 0, 0), 1, 1).pattern();
    WakePattern narrow = selectAligned(0.05, 0.05, 1).pattern();

    for (long errorMicros = 0; errorMicros < SLOT_MICROS; errorMicros += 91_000) {
      List<WakeCycle> peer = createCycles(narrow, errorMicros);
      List<WakeCycle> own = createCycles(searching, 0);
      assertThat(isHeard(own, peer, 5 * Micros.MINUTE) || isHeard(peer, own, 5 * Micros.MINUTE))
          .isTrue();
    }
  }

  @Test
  void listeningHamletHearsABeaconingVisitorAtEveryPhaseInOneSlot() {
    WakePattern host = selector.selectPattern(new Demand(0, 1, 0, 0, 0, 0, 3, 0), 1, 1).pattern();
    WakePattern visitor =
        selector.selectPattern(new Demand(0, 1, 0, 0, 0, 0, 0, 3), 1, 1).pattern();

    for (long errorMicros = 0; errorMicros < SLOT_MICROS; errorMicros += 91_000) {
      assertThat(isHeard(createCycles(visitor, errorMicros), createCycles(host, 0), SLOT_MICROS))
          .as("error %d us", errorMicros)
          .isTrue();
    }
  }

  @Test
  void powerRisesWithDemandAndErrorAndFallsWithPrice() {
    double watts = selectAligned(0.2, 0.05, 1).watts();

    assertThat(selectAligned(2, 0.05, 1).watts()).isGreaterThan(watts);
    assertThat(selectAligned(0.2, 0.2, 1).watts()).isGreaterThan(watts);
    assertThat(selectAligned(0.2, 0.05, 10).watts()).isLessThan(watts);
  }

  @Test
  void hourWithNoPredictedContactStillWakesInEverySlot() {
    WakeCycle window = createCycles(selectAligned(1e-9, 0.05, 1).pattern(), 0).get(0);

    assertThat(window.intervalMicros()).isEqualTo((double) SLOT_MICROS);
  }

  @Test
  void emptyBatteryStillWakesEveryFiveMinutes() {
    Candidate selected = selector.selectPattern(new Demand(1, 0.05, 0, 0, 0, 0, 0, 0), 1, 0);

    assertThat(selected.watts()).isLessThan(0.0005);
    assertThat(createCycles(selected.pattern(), 0).get(0).intervalMicros())
        .isLessThanOrEqualTo(5.0 * Micros.MINUTE);
  }

  private Candidate selectAligned(double demandWatts, double errorSeconds, double price) {
    return selector.selectPattern(
        new Demand(demandWatts, errorSeconds, 0, 0, 0, 0, 0, 0), price, 1);
  }

  private List<WakeCycle> createCycles(WakePattern pattern, long errorMicros) {
    SlotPhase phase = new SlotPhase(0, Micros.DAY + errorMicros, 0);
    return pattern.createCycles(costs, phase, phase, 0.5);
  }

  /** Returns whether a beacon of {@code sender} lies in a window of {@code listener} in time. */
  private boolean isHeard(List<WakeCycle> sender, List<WakeCycle> listener, long timeoutMicros) {
    for (WakeCycle cycle : sender) {
      for (double opening = (double) cycle.startMicros();
          opening < timeoutMicros;
          opening += cycle.intervalMicros()) {
        for (int index = 0; index < cycle.beacons().count(); index++) {
          double timeMicros = opening + index * cycle.beacons().spacingMicros();
          if (timeMicros >= 0
              && listener.stream().anyMatch(window -> isListening(window, timeMicros))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean isListening(WakeCycle cycle, double timeMicros) {
    double elapsedMicros = (timeMicros - cycle.startMicros()) % cycle.intervalMicros();
    return elapsedMicros + costs.radio().channel().beaconMicros() <= cycle.listenMicros();
  }
}
