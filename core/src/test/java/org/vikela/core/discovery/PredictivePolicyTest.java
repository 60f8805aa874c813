package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.testing.TestSettings;

class PredictivePolicyTest {
  private static final double CONNECTED_PER_DAY = 30;

  static List<RadioProfile> listHandsetRadios() {
    return List.of(RadioProfile.ANDROID, RadioProfile.ANDROID_SLOW);
  }

  @ParameterizedTest
  @MethodSource("listHandsetRadios")
  void isolatedDeviceFindsAVisitorWhenNeitherExpectsAContact(RadioProfile radio) {
    ListeningMode visitor = selectMode(radio, 0, CONNECTED_PER_DAY, 0);
    ListeningPolicy.Conditions isolated = new ListeningPolicy.Conditions(0, 0, 0.25, 0.6, false, 0);
    Reading charged = new Reading(0, 0, radio.budget().joules(), radio.budget().periodMicros());
    ListeningMode host =
        new EnergyGovernor(Kernel.resumeClock(new MemoryStore(), charged), radio)
            .planListening(
                new PredictivePolicy(TestSettings.create(radio)),
                isolated,
                Micros.HOUR,
                Collections.nCopies(24, isolated));
    assertThat(visitor.isProbing()).isTrue();
    assertThat(new ModeModel(radio).computeMissRatio(host, visitor, 20)).isLessThan(0.02);
  }

  @ParameterizedTest
  @MethodSource("listHandsetRadios")
  void powerRisesWithThePredictedRate(RadioProfile radio) {
    List<Double> watts =
        Stream.of(0.001, 0.08, 1.0)
            .map(
                rate ->
                    new ModeModel(radio)
                        .computeWatts(selectMode(radio, rate, CONNECTED_PER_DAY, 0), 0))
            .toList();
    assertThat(watts).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @MethodSource("listHandsetRadios")
  void permanentNeighborCostsNoPowerAndVisitorsStillFindTheDevice(RadioProfile radio) {
    ModeModel model = new ModeModel(radio);
    ListeningMode alone = selectMode(radio, 0.3, CONNECTED_PER_DAY, 0);
    ListeningMode accompanied = selectMode(radio, 0.3, CONNECTED_PER_DAY, 2);
    assertThat(model.computeWatts(accompanied, 2))
        .isLessThanOrEqualTo(model.computeWatts(alone, 0));
    assertThat(model.computeMissRatio(accompanied, alone, 20)).isLessThan(0.02);
  }

  @Test
  void busiestDeviceStaysWithinItsMeanBudget() {
    RadioProfile radio = RadioProfile.ANDROID_SLOW;
    assertThat(selectMode(radio, 1_000, CONNECTED_PER_DAY, 0))
        .isEqualTo(ListeningMode.createScanning(AdvertInterval.MILLIS_250, ScanMode.LOW_POWER));
  }

  @Test
  void mainsPoweredNodeAlwaysScans() {
    assertThat(selectMode(RadioProfile.LAN, 1e-5, CONNECTED_PER_DAY, 29).isProbing()).isFalse();
  }

  private static ListeningMode selectMode(
      RadioProfile radio, double contactsPerHour, double outsidePerDay, int neighborCount) {
    return new PredictivePolicy(TestSettings.create(radio))
        .selectMode(
            new ListeningPolicy.Conditions(
                0, contactsPerHour, 0.25, outsidePerDay, false, neighborCount),
            1);
  }
}
