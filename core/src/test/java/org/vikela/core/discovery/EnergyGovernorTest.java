package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.TestSettings;

class EnergyGovernorTest {
  private static final RadioProfile RADIO = RadioProfile.ANDROID_SLOW;

  private final DeviceClock clock = Kernel.resumeClock(new MemoryStore(), new Reading(0, 0, 0, 0));
  private final EnergyGovernor governor = new EnergyGovernor(clock, RADIO);
  private final ListeningPolicy policy = new PredictivePolicy(TestSettings.create(RADIO));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void hubWithSessionsAndGreedyFilesReachesItsChargeAndStaysFindable(int neighborCount) {
    double joules = RADIO.budget().joules();
    for (long nowMicros = 0; nowMicros < RADIO.budget().periodMicros(); nowMicros += Micros.HOUR) {
      clock.advance(new Reading(nowMicros, 0, joules, RADIO.budget().periodMicros() - nowMicros));
      assertThat(planHour(20, neighborCount))
          .isNotIn(ListeningMode.MINIMUM, ListeningMode.UNCONNECTABLE);
      joules -= governor.getSpareJoules(EnergyUse.REQUESTED_FILES);
      governor.recordLink(Micros.MINUTE);
      joules -=
          60 * governor.getLinkWatts()
              + 3_600 * (governor.getPlannedWatts() + RADIO.cpu().sleepWatts());
    }
    assertThat(joules).isBetween(0.0, 0.05 * RADIO.budget().joules());
  }

  @Test
  void usesStopInReverseOrderOfValueAndTheAdvertLast() {
    Set<EnergyUse> stoppedUses = new LinkedHashSet<>();
    for (double joules = RADIO.budget().joules(); joules >= 0; joules -= 2) {
      clock.advance(new Reading(0, 0, joules, Micros.DAY));
      ListeningMode mode = planHour(0.3, 0);
      for (EnergyUse use : EnergyUse.values()) {
        if (governor.getSpareJoules(use) == 0) {
          stoppedUses.add(use);
        }
      }
      assertThat(mode.advert() == AdvertInterval.OFF)
          .isEqualTo(stoppedUses.contains(EnergyUse.URGENT_NOTES));
    }
    assertThat(stoppedUses)
        .containsExactly(
            EnergyUse.PREFETCH,
            EnergyUse.CUSTODY,
            EnergyUse.REQUESTED_FILES,
            EnergyUse.SOLE_COPY,
            EnergyUse.ROUTINE_NOTES,
            EnergyUse.URGENT_NOTES,
            EnergyUse.DELIVERIES);
  }

  @Test
  void noReserveExceedsWhatCanBeSpentBeforeTheCharge() {
    clock.advance(new Reading(0, 0, 0.02 * RADIO.budget().joules(), 30 * Micros.SECOND));

    assertThat(planHour(0.3, 0)).isNotIn(ListeningMode.MINIMUM, ListeningMode.UNCONNECTABLE);
    assertThat(governor.getSpareJoules(EnergyUse.REQUESTED_FILES)).isPositive();
  }

  private ListeningMode planHour(double contactsPerHour, int neighborCount) {
    ListeningPolicy.Conditions conditions =
        new ListeningPolicy.Conditions(
            0, contactsPerHour, contactsPerHour, 50, false, neighborCount);
    return governor.planListening(
        policy, conditions, Micros.HOUR, Collections.nCopies(24, conditions));
  }
}
