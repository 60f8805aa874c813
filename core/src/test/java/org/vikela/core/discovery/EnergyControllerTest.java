package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Store;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestProgram;

class EnergyControllerTest {
  private static final RadioProfile RADIO = RadioProfile.DEFAULT;
  private static final long STEP_MICROS = Micros.MINUTE;

  private final Store store = new MemoryStore();
  private final DeviceClock clock =
      Kernel.resumeClock(store, createReading(0, RADIO.budget().joules()));
  private final Kernel kernel =
      new Kernel(
          new Platform(store, new MemoryCounter(), new SplittableRandom(1)::nextBytes),
          DeviceSettings.DEFAULT,
          clock,
          1);
  private final EnergyController energy = new EnergyController(clock, new RadioCosts(RADIO));

  @Test
  void lessValuableUsesHaveLessToSpend() {
    energy.reservePlan(new ListeningPolicy.Plan(List.of(), 0.006, Micros.HOUR, 0.007, 0.007));

    List<Double> spareJoules =
        Arrays.stream(EnergyUse.values()).map(energy::getSpareJoules).toList();

    assertThat(spareJoules).isSortedAccordingTo(Comparator.reverseOrder()).doesNotHaveDuplicates();
    assertThat(energy.getSpareJoules(EnergyUse.PREFETCH)).isPositive();
  }

  @Test
  void notesKeepAReserveAfterFilesSpendAllTheyMay() {
    energy.reservePlan(createOwnPolicy().createPlan());

    clock.advance(
        createReading(
            0, RADIO.budget().joules() - energy.getSpareJoules(EnergyUse.REQUESTED_FILES)));

    assertThat(energy.getSpareJoules(EnergyUse.CUSTODY)).isZero();
    assertThat(energy.getSpareJoules(EnergyUse.ROUTINE_NOTES)).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource(EnergyUse.class)
  void batteryLastsWhenOneUseAlwaysSpendsAllItMay(EnergyUse use) {
    assertThat(runPeriod(createOwnPolicy(), () -> energy.getSpareJoules(use))).isPositive();
  }

  @Test
  void periodicBaselineSpendsNearlyTheWholeBudget() {
    assertThat(runPeriod(new PeriodicPolicy(kernel, new RadioCosts(RADIO), energy), () -> 0.0))
        .isBetween(1.0, 200.0);
  }

  @Test
  void linearBaselineSpendsNearlyTheWholeBudget() {
    assertThat(runPeriod(new LinearPolicy(kernel, new RadioCosts(RADIO), energy), () -> 0.0))
        .isBetween(1.0, 200.0);
  }

  @Test
  void learningAndPlanningCauseNoCommit() {
    ListeningPolicy policy = createOwnPolicy();

    policy.recordContact();
    policy.createPlan();

    assertThat(kernel.getTransaction().isCommitRequired()).isFalse();
  }

  /** Returns the joules left at the next charge. */
  private double runPeriod(ListeningPolicy policy, Supplier<Double> otherJoules) {
    double joules = RADIO.budget().joules();
    long planEndMicros = 0;
    for (long nowMicros = 0; nowMicros < RADIO.budget().periodMicros(); nowMicros += STEP_MICROS) {
      clock.advance(createReading(nowMicros, joules));
      if (nowMicros >= planEndMicros) {
        planEndMicros = energy.reservePlan(policy.createPlan());
      }
      joules -= otherJoules.get();
      joules -=
          (energy.getPlannedWatts() + RADIO.power().sleepWatts()) * STEP_MICROS / Micros.SECOND;
    }
    return joules;
  }

  private ListeningPolicy createOwnPolicy() {
    Identity identity = new TestProgram(1, List.of(TestNetwork.createEnrolment(0))).getIdentity(0);
    return new RendezvousPolicy(kernel, new Membership(identity, kernel.getTransaction()), energy);
  }

  private static Reading createReading(long nowMicros, double joules) {
    return new Reading(
        nowMicros,
        nowMicros / Micros.MILLISECOND,
        joules,
        RADIO.budget().periodMicros() - nowMicros);
  }
}
