package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

class ModeModelTest {
  private static final ListeningMode SLOW_ADVERT =
      ListeningMode.createScanning(AdvertInterval.MILLIS_1000, ScanMode.LOW_POWER);

  private final ModeModel model = new ModeModel(RadioProfile.ANDROID);

  @Test
  void neighborCostsAWakeInEachWindowThatHearsIt() {
    double aloneWatts = 0.00075 / 1.005 + 0.055 * 0.05;
    assertThat(model.computeWatts(SLOW_ADVERT, 0)).isCloseTo(aloneWatts, within(1e-9));
    assertThat(model.computeWatts(SLOW_ADVERT, 1))
        .isCloseTo(aloneWatts + 0.512 / 1.005 * 0.8 * 0.1 / 10.24, within(1e-9));
  }

  @Test
  void probeCostsTheSameAmongAnyNeighbors() {
    ListeningMode probing = ListeningMode.createProbing(AdvertInterval.OFF, Micros.MINUTE);
    assertThat(model.computeWatts(probing, 400))
        .isEqualTo(model.computeWatts(probing, 0))
        .isCloseTo((0.1 + 0.95 * 0.055) / 60, within(1e-9));
  }

  @Test
  void contactIsMissedOnlyIfEveryWindowAtBothEndsMissesIt() {
    assertThat(model.computeMissRatio(SLOW_ADVERT, SLOW_ADVERT, 2 * 10.24))
        .isCloseTo(Math.pow(1 - 0.512 / 1.005 * 0.8, 4), within(1e-9));
  }
}
