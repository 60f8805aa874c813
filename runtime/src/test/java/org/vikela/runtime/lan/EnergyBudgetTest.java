package org.vikela.runtime.lan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.ScanMode;

class EnergyBudgetTest {
  private final AtomicLong clock = new AtomicLong();
  private final EnergyBudget budget =
      new EnergyBudget(LanRadio.createBatteryProfile(6000), clock::get);

  @Test
  void chargesSleepAdvertsScanDialAndTransfer() {
    budget.setDiscoveryMode(AdvertInterval.MILLIS_1000, ScanMode.BALANCED);
    clock.set(1005 * Micros.SECOND);
    budget.chargeDial();
    budget.chargeTransfer(50_000_000);

    assertThat(budget.getRemainingJoules())
        .isCloseTo(6000 - 3.015 - 0.75 - 13.81875 - 0.2 - 1, within(1e-9));
  }

  @Test
  void exhaustedBudgetIsRefilledAtTheNextCharge() {
    budget.setDiscoveryMode(AdvertInterval.OFF, ScanMode.CONTINUOUS);
    clock.set(2 * Micros.DAY);
    assertThat(budget.isExhausted()).isTrue();

    clock.set(3 * Micros.DAY);

    assertThat(budget.getRemainingJoules()).isEqualTo(6000);
  }
}
