package org.vikela.runtime.lan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

class EnergyMeterTest {
  private final AtomicLong clock = new AtomicLong();
  private final EnergyMeter meter = new EnergyMeter(RadioProfile.DEFAULT, clock::get);

  @Test
  void chargesSleepWakeListeningAndTransfer() {
    clock.addAndGet(1000 * Micros.SECOND);
    meter.setAwake(true);
    meter.setLinked(true);
    clock.addAndGet(10 * Micros.SECOND);
    meter.chargeTransmit(2_000_000);
    meter.chargeReceive(4_000_000);

    assertThat(meter.takeReading().remainingJoules())
        .isCloseTo(6000 - 3 - 0.03 - 1.5 - 0.9 - 1, within(1e-9));
  }

  @Test
  void exhaustedBudgetIsRefilledAtTheNextCharge() {
    meter.setAwake(true);
    clock.set(Micros.DAY);
    assertThat(meter.isExhausted()).isTrue();

    clock.set(3 * Micros.DAY);
    assertThat(meter.takeReading().remainingJoules()).isEqualTo(6000);
  }
}
